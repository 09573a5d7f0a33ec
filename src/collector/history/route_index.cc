#include "collector/history/route_index.h"

#include <algorithm>
#include <iterator>

namespace flowstitch::collector {
namespace {

std::vector<LinkSets::Ends> unite_links(std::span<const RoutingStatePointer> states) {
  std::vector<LinkSets::Ends> united;
  for (const RoutingStatePointer& state : states) {
    std::vector<LinkSets::Ends> links;
    for (const Link& link : state->get_links()) links.emplace_back(link.source, link.target);
    std::ranges::set_union(std::exchange(united, {}), links, std::back_inserter(united));
  }
  return united;
}

bool has_any_router(std::span<const uint64_t> set) {
  return std::ranges::any_of(set, [](uint64_t word) { return word != 0; });
}

}  // namespace

RouteIndex::RouteIndex(std::span<const RoutingStatePointer> states, const ThreadOptions& threads)
    : router_count_(states.front()->get_router_count()),
      egresses_(router_count_, unite_links(states)),
      incoming_links_(router_count_),
      no_routers_(egresses_.get_word_count()),
      edge_routers_(no_routers_) {
  for (RouterId router = 0; router < router_count_; ++router) {
    if (states.front()->is_edge(router)) add_to_set(edge_routers_, router);
  }
  for (size_t link = 0; link < egresses_.get_link_count(); ++link) {
    incoming_links_[egresses_.get_ends(link).second].push_back(link);
  }
  run_tasks(no_routers_.size(), threads, [&](size_t word, size_t) { add_routes(states, word); });
}

// Fills one word of every link's set.
void RouteIndex::add_routes(std::span<const RoutingStatePointer> states, size_t word) {
  std::vector<uint64_t> column(egresses_.get_link_count());
  for (size_t egress = 64 * word; egress < std::min(64 * word + 64, router_count_); ++egress) {
    if (!is_in_set(edge_routers_, egress)) continue;
    const TargetRoutes* previous_routes = nullptr;
    for (const RoutingStatePointer& state : states) {
      const TargetRoutes& routes = state->get_routing().get_routes(egress);
      const auto add_router = [&](RouterId router) {
        size_t link = egresses_.get_first_link(router);
        for (const RouterId next : routes.get_next_hops(router)) {
          while (egresses_.get_ends(link).second != next) ++link;
          column[link] |= uint64_t{1} << egress % 64;
        }
      };
      if (previous_routes != nullptr) {
        std::ranges::for_each(routes.find_changed_routers(*previous_routes), add_router);
      } else {
        for (RouterId router = 0; router < router_count_; ++router) add_router(router);
      }
      previous_routes = &routes;
    }
  }
  for (size_t link = 0; link < column.size(); ++link) egresses_.get_set(link)[word] = column[link];
}

void RouteIndex::remove_unreached_links() {
  std::vector<uint32_t> starts;
  for (RouterId router = 0; router < router_count_; ++router) {
    if (is_in_set(edge_routers_, router)) starts.push_back(router);
  }
  const std::vector<EgressSet> reached = follow_walks(starts, edge_routers_, false);
  for (size_t link = 0; link < egresses_.get_link_count(); ++link) {
    const std::span<uint64_t> set = egresses_.get_set(link);
    std::ranges::transform(set, reached[egresses_.get_ends(link).first], set.begin(),
                           std::bit_and());
  }
}

std::span<const uint64_t> RouteIndex::get_arriving_set(RouterId source, RouterId target) const {
  if (const auto link = egresses_.find_link(source, target)) return egresses_.get_set(*link);
  const bool is_ingress =
      source == kNoRouter && target < router_count_ && is_in_set(edge_routers_, target);
  return is_ingress ? edge_routers_ : no_routers_;
}

RouteIndex::EgressSet RouteIndex::find_context_egresses(const Context& context) const {
  EgressSet egresses = no_routers_;
  const std::span<const uint64_t> arriving = get_arriving_set(context.previous, context.router);
  if (const auto link = egresses_.find_link(context.router, context.next)) {
    add_intersection(egresses, arriving, egresses_.get_set(*link));
  } else if (context.next == kNoRouter && context.router < router_count_ &&
             is_in_set(arriving, context.router)) {
    add_to_set(egresses, context.router);
  }
  return egresses;
}

bool RouteIndex::has_hop(RouterId source, RouterId target) const {
  return has_any_router(get_arriving_set(source, target));
}

bool RouteIndex::has_context(const Context& context) const {
  return has_any_router(find_context_egresses(context));
}

std::vector<RouteIndex::EgressSet> RouteIndex::follow_walks(const std::vector<uint32_t>& starts,
                                                            const EgressSet& egresses,
                                                            bool is_backward) const {
  std::vector<EgressSet> reached(router_count_, no_routers_);
  for (const uint32_t router : starts) reached[router] = egresses;
  run_worklist(router_count_, starts, [&](size_t router, const auto& enqueue) {
    const auto follow_link = [&](size_t link) {
      const auto [source, target] = egresses_.get_ends(link);
      const RouterId neighbor = is_backward ? source : target;
      if (add_intersection(reached[neighbor], reached[router], egresses_.get_set(link))) {
        enqueue(neighbor);
      }
    };
    if (is_backward) {
      std::ranges::for_each(incoming_links_[router], follow_link);
      return;
    }
    const size_t end = egresses_.get_first_link(router + 1);
    for (size_t link = egresses_.get_first_link(router); link < end; ++link) follow_link(link);
  });
  return reached;
}

bool RouteIndex::has_contexts_in_order(const Context& first, const Context& second) const {
  if (first.next == kNoRouter || second.previous == kNoRouter) return false;
  EgressSet egresses = no_routers_;
  if (!add_intersection(egresses, find_context_egresses(first), find_context_egresses(second))) {
    return false;
  }
  return (first.next == second.router && second.previous == first.router) ||
         has_any_router(follow_walks({first.next}, egresses, false)[second.previous]);
}

std::vector<RouterId> RouteIndex::find_ingress_routers(const Context& context) const {
  const EgressSet egresses = find_context_egresses(context);
  if (!has_any_router(egresses)) return {};
  const std::vector<EgressSet> reached = follow_walks({context.previous}, egresses, true);
  std::vector<RouterId> routers;
  for (RouterId router = 0; router < router_count_; ++router) {
    if (is_in_set(edge_routers_, router) && has_any_router(reached[router])) {
      routers.push_back(router);
    }
  }
  return routers;
}

}  // namespace flowstitch::collector
