#include "history/routing_state.h"

#include <functional>
#include <queue>
#include <utility>

namespace flowstitch {

RoutingState::RoutingState(std::vector<Link> links, std::vector<bool> is_edge)
    : topology_{{}, std::move(links)},
      is_edge_(std::move(is_edge)),
      incoming_links_(is_edge_.size()),
      columns_(is_edge_.size()) {
  for (const Link& link : topology_.links) incoming_links_[link.target].push_back(link);
}

std::span<const uint64_t> RoutingState::get_distances_to(RouterId target) const {
  return get_column(target).distances;
}

bool RoutingState::has_context(const Context& context) const {
  return has_segment(make_segment(context));
}

bool RoutingState::has_contexts_in_order(const Context& first, const Context& second) const {
  const Segment head = make_segment(first);
  const Segment tail = make_segment(second);
  if (head.is_end || tail.is_start || head.length + tail.length >= kInfiniteDistance) return false;
  uint64_t length = head.length + tail.length;
  if (first.next == second.router && second.previous == first.router) {
    length -= get_hop_length(first.router, second.router);
  } else {
    length += get_distances_to(tail.first)[head.last];
  }
  return has_segment({head.first, tail.last, length, head.is_start, tail.is_end});
}

std::vector<RouterId> RoutingState::find_ingress_routers(const Context& context) const {
  const Segment segment = make_segment(context);
  std::vector<RouterId> routers;
  if (segment.length >= kInfiniteDistance) return routers;
  if (segment.is_start) return {context.router};
  const auto to_first = get_distances_to(segment.first);
  const auto to_last = get_distances_to(segment.last);
  for (RouterId source = 0; source < get_router_count(); ++source) {
    if (is_edge_[source] && to_first[source] + segment.length == to_last[source]) {
      routers.push_back(source);
    }
  }
  return routers;
}

const RoutingState::Column& RoutingState::get_column(RouterId target) const {
  Column& column = columns_[target];
  std::call_once(column.once, [&] { compute_column(target, column); });
  return column;
}

void RoutingState::compute_column(RouterId target, Column& column) const {
  std::vector<uint64_t>& distances = column.distances;
  distances.assign(get_router_count(), kInfiniteDistance);
  std::vector<RouterId> order;
  using Entry = std::pair<uint64_t, RouterId>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  queue.emplace(distances[target] = 0, target);
  while (!queue.empty()) {
    const auto [distance, router] = queue.top();
    queue.pop();
    if (distance != distances[router]) continue;
    order.push_back(router);
    for (const Link& link : incoming_links_[router]) {
      if (distance + link.weight < distances[link.source]) {
        queue.emplace(distances[link.source] = distance + link.weight, link.source);
      }
    }
  }
  column.is_on_path.assign(get_router_count(), false);
  for (auto router = order.rbegin(); router != order.rend(); ++router) {
    bool is_on_path = is_edge_[*router];
    for (const Link& link : incoming_links_[*router]) {
      if (is_on_path) break;
      is_on_path = column.is_on_path[link.source] &&
                   distances[*router] + link.weight == distances[link.source];
    }
    column.is_on_path[*router] = is_on_path;
  }
}

uint64_t RoutingState::get_hop_length(RouterId source, RouterId target) const {
  if (source == kNoRouter || target == kNoRouter) return 0;
  const Link* link = topology_.find_link(source, target);
  return link != nullptr ? link->weight : kInfiniteDistance;
}

RoutingState::Segment RoutingState::make_segment(const Context& context) const {
  if (context.router >= get_router_count()) return {};
  const bool is_start = context.previous == kNoRouter;
  const bool is_end = context.next == kNoRouter;
  return {is_start ? context.router : context.previous, is_end ? context.router : context.next,
          get_hop_length(context.previous, context.router) +
              get_hop_length(context.router, context.next),
          is_start, is_end};
}

bool RoutingState::has_segment(const Segment& segment) const {
  if (segment.length >= kInfiniteDistance || (segment.is_start && !is_edge_[segment.first]) ||
      get_distances_to(segment.last)[segment.first] != segment.length) {
    return false;
  }
  const auto continues_to = [&](RouterId egress) {
    if (!is_edge_[egress]) return false;
    const Column& column = get_column(egress);
    return column.is_on_path[segment.first] &&
           column.distances[segment.first] == segment.length + column.distances[segment.last];
  };
  if (continues_to(segment.last)) return true;
  for (RouterId egress = 0; !segment.is_end && egress < get_router_count(); ++egress) {
    if (continues_to(egress)) return true;
  }
  return false;
}

}  // namespace flowstitch
