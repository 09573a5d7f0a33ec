#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/history/link_sets.h"
#include "collector/history/routing_state.h"

namespace flowstitch::collector {

// For each link, the edge routers towards which some state routes over it. It describes the walks
// that packets can take while routers converge, in which successive hops follow different states.
// A context that names an unknown router or link lies on no walk. Thread-safe while const.
class RouteIndex {
 public:
  RouteIndex(std::span<const RoutingStatePointer> states, const ThreadOptions& threads = {});

  // Keeps only the walks that start at an edge router.
  void remove_unreached_links();

  // Whether the link is up in some state.
  bool has_link(RouterId source, RouterId target) const {
    return egresses_.find_link(source, target).has_value();
  }
  // Whether some walk has the link. A `source` of kNoRouter stands for the outside.
  bool has_hop(RouterId source, RouterId target) const;
  bool has_context(const Context& context) const;
  // Whether some walk has `first` and, at a later hop, `second`.
  bool has_contexts_in_order(const Context& first, const Context& second) const;
  // The edge routers at which a walk with `context` starts, ascending. `context.previous` must be
  // a router.
  std::vector<RouterId> find_ingress_routers(const Context& context) const;

 private:
  using EgressSet = std::vector<uint64_t>;

  void add_routes(std::span<const RoutingStatePointer> states, size_t word);
  std::span<const uint64_t> get_arriving_set(RouterId source, RouterId target) const;
  EgressSet find_context_egresses(const Context& context) const;
  // Indexed by router: those of `egresses` towards which a walk leads from one of `starts` to it,
  // or from it to one of them if `is_backward`.
  std::vector<EgressSet> follow_walks(const std::vector<uint32_t>& starts,
                                      const EgressSet& egresses, bool is_backward) const;

  size_t router_count_;
  LinkSets egresses_;
  std::vector<std::vector<size_t>> incoming_links_;  // Indexed by router.
  EgressSet no_routers_;
  EgressSet edge_routers_;
};

}  // namespace flowstitch::collector
