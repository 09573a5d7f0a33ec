#include "collector/history/routing_state.h"

#include <algorithm>
#include <utility>

namespace flowstitch::collector {

RoutingState::RoutingState(std::vector<Link> links, std::vector<bool> is_edge,
                           const RoutingStatePointer& similar_state)
    : topology_{std::vector<std::string>(is_edge.size()), std::move(links)},
      is_edge_(std::move(is_edge)),
      routing_(similar_state ? Routing(topology_, similar_state->routing_) : Routing(topology_)),
      incoming_links_(is_edge_.size()),
      similar_state_(similar_state),
      columns_(is_edge_.size()) {
  for (const Link& link : topology_.links) incoming_links_[link.target].push_back(link);
  if (!similar_state) return;
  const std::vector<Link>& other_links = similar_state->get_links();
  std::ranges::set_difference(get_links(), other_links, std::back_inserter(added_links_));
  std::ranges::set_difference(other_links, get_links(), std::back_inserter(removed_links_));
}

std::span<const uint64_t> RoutingState::get_distances_to(RouterId target) const {
  Column& column = columns_[target];
  if (!column.is_ready) {
    std::call_once(column.once, [&] {
      column.distances = find_reusable_distances(target);
      if (!column.distances) {
        column.distances =
            std::make_shared<Distances>(find_shortest_paths(incoming_links_, target).distances);
      }
      column.is_ready = true;
    });
  }
  return *column.distances;
}

bool RoutingState::has_context(const Context& context) const {
  return has_segment(make_segment(context));
}

bool RoutingState::has_contexts_in_order(const Context& first, const Context& second) const {
  const Segment head = make_segment(first);
  const Segment tail = make_segment(second);
  if (head.is_end || tail.is_start || head.length + tail.length >= kUnreachableDistance)
    return false;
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
  if (segment.length >= kUnreachableDistance) return routers;
  if (segment.is_start) return {context.router};
  for (RouterId ingress = find_next_ingress(segment, 0); ingress != kNoRouter;
       ingress = find_next_ingress(segment, ingress + 1)) {
    routers.push_back(ingress);
  }
  return routers;
}

RouterId RoutingState::find_next_ingress(const Segment& segment, RouterId first_candidate) const {
  const auto to_first = get_distances_to(segment.first);
  const auto to_last = get_distances_to(segment.last);
  for (RouterId source = first_candidate; source < get_router_count(); ++source) {
    if (to_first[source] + segment.length == to_last[source] && is_edge_[source]) return source;
  }
  return kNoRouter;
}

// Distances still hold if no link shortens one and every router keeps a link that attains its own.
std::shared_ptr<const RoutingState::Distances> RoutingState::find_reusable_distances(
    RouterId target) const {
  const RoutingStatePointer similar_state = similar_state_.lock();
  if (!similar_state || !similar_state->columns_[target].is_ready) return nullptr;
  const Distances& distances = *similar_state->columns_[target].distances;
  const auto is_shortest = [&](const Link& link) {
    return distances[link.target] + link.weight == distances[link.source];
  };
  for (const Link& link : added_links_) {
    if (distances[link.target] + link.weight < distances[link.source]) return nullptr;
  }
  for (const Link& link : removed_links_) {
    const auto alternatives = std::ranges::equal_range(get_links(), link.source, {}, &Link::source);
    if (is_shortest(link) && std::ranges::none_of(alternatives, is_shortest)) return nullptr;
  }
  return similar_state->columns_[target].distances;
}

uint64_t RoutingState::get_hop_length(RouterId source, RouterId target) const {
  if (source == kNoRouter || target == kNoRouter) return 0;
  const Link* link = topology_.find_link(source, target);
  return link != nullptr ? link->weight : kUnreachableDistance;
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
  if (segment.length >= kUnreachableDistance || (segment.is_start && !is_edge_[segment.first]) ||
      get_distances_to(segment.last)[segment.first] != segment.length) {
    return false;
  }
  const auto continues_to = [&](RouterId egress) {
    if (!is_edge_[egress]) return false;
    const auto to_egress = get_distances_to(egress);
    if (to_egress[segment.first] != segment.length + to_egress[segment.last]) return false;
    return is_edge_[segment.first] ||
           find_next_ingress({segment.first, egress, to_egress[segment.first]}, 0) != kNoRouter;
  };
  if (continues_to(segment.last)) return true;
  for (RouterId egress = 0; !segment.is_end && egress < get_router_count(); ++egress) {
    if (continues_to(egress)) return true;
  }
  return false;
}

}  // namespace flowstitch::collector
