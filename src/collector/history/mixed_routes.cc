#include "collector/history/mixed_routes.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

constexpr size_t kEgressesPerBlock = 64;

}  // namespace

MixedRoutes::MixedRoutes(std::span<const RoutingStatePointer> states)
    : block_count_(states.front()->get_router_count() / kEgressesPerBlock + 1),
      is_edge_(states.front()->get_router_count()),
      next_hops_(is_edge_.size()) {
  for (RouterId router = 0; router < is_edge_.size(); ++router) {
    is_edge_[router] = states.front()->is_edge(router);
  }
  for (const RoutingStatePointer& state : states) {
    for (size_t block = 0; block < block_count_; ++block) add_next_hops(*state, block);
  }
}

void MixedRoutes::add_next_hops(const RoutingState& state, size_t block) {
  const std::vector<Link>& links = state.get_links();
  std::vector<EgressSet> link_egresses(links.size());
  const size_t end = std::min((block + 1) * kEgressesPerBlock, is_edge_.size());
  for (size_t egress = block * kEgressesPerBlock; egress < end; ++egress) {
    if (!is_edge_[egress]) continue;
    const std::span<const uint64_t> distances = state.get_distances_to(egress);
    EgressSet* egresses = link_egresses.data();
    for (const Link& link : links) {
      const bool is_shortest = distances[link.target] + link.weight == distances[link.source];
      *egresses++ |= EgressSet{is_shortest} << egress % kEgressesPerBlock;
    }
  }
  for (size_t index = 0; index < links.size(); ++index) {
    std::vector<NextHop>& hops = next_hops_[links[index].source];
    auto hop = std::ranges::find(hops, links[index].target, &NextHop::router);
    if (hop == hops.end()) {
      hop = hops.insert(hop, {links[index].target, std::vector<EgressSet>(block_count_)});
    }
    hop->egresses[block] |= link_egresses[index];
  }
}

// A `source` of kNoRouter stands for the ingress, and a `target` for the egress.
MixedRoutes::EgressSet MixedRoutes::find_link_egresses(RouterId source, RouterId target,
                                                       size_t block) const {
  const auto is_edge = [&](RouterId id) { return id < is_edge_.size() && is_edge_[id]; };
  if (source >= is_edge_.size()) return source == kNoRouter && is_edge(target) ? UINT64_MAX : 0;
  if (target == kNoRouter) {
    const bool is_in_block = is_edge(source) && source / kEgressesPerBlock == block;
    return EgressSet{is_in_block} << source % kEgressesPerBlock;
  }
  const auto hop = std::ranges::find(next_hops_[source], target, &NextHop::router);
  return hop == next_hops_[source].end() ? 0 : hop->egresses[block];
}

MixedRoutes::EgressSet MixedRoutes::find_context_egresses(const Context& context,
                                                          size_t block) const {
  return find_link_egresses(context.previous, context.router, block) &
         find_link_egresses(context.router, context.next, block);
}

bool MixedRoutes::has_context(const Context& context) const {
  for (size_t block = 0; block < block_count_; ++block) {
    if (find_context_egresses(context, block) != 0) return true;
  }
  return false;
}

bool MixedRoutes::has_walk(RouterId source, RouterId target, EgressSet egresses,
                           size_t block) const {
  std::vector<EgressSet> arrivals(is_edge_.size());
  arrivals[source] = egresses;
  std::vector<RouterId> queue = {source};
  for (size_t index = 0; index < queue.size() && arrivals[target] == 0; ++index) {
    const RouterId router = queue[index];
    for (const NextHop& hop : next_hops_[router]) {
      const EgressSet added = arrivals[router] & hop.egresses[block] & ~arrivals[hop.router];
      if (added == 0) continue;
      arrivals[hop.router] |= added;
      queue.push_back(hop.router);
    }
  }
  return arrivals[target] != 0;
}

bool MixedRoutes::has_contexts_in_order(const Context& first, const Context& second) const {
  if (first.next == kNoRouter || second.previous == kNoRouter) return false;
  const bool is_adjacent = first.next == second.router && second.previous == first.router;
  for (size_t block = 0; block < block_count_; ++block) {
    const EgressSet egresses =
        find_context_egresses(first, block) & find_context_egresses(second, block);
    if (egresses != 0 && (is_adjacent || has_walk(first.next, second.previous, egresses, block))) {
      return true;
    }
  }
  return false;
}

}  // namespace flowstitch::collector
