#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/history/routing_state.h"

namespace flowstitch::collector {

// The walks that packets can take while routers converge: each hop is on a shortest path to the
// packet's egress in some state, but successive hops may follow different states. Immutable.
class MixedRoutes {
 public:
  explicit MixedRoutes(std::span<const RoutingStatePointer> states);

  bool has_context(const Context& context) const;

  // Whether some walk has `first` and, at a later hop, `second`.
  bool has_contexts_in_order(const Context& first, const Context& second) const;

 private:
  // Egress routers are examined in blocks of 64 consecutive ids, with one bit for each.
  using EgressSet = uint64_t;

  struct NextHop {
    RouterId router = 0;
    std::vector<EgressSet> egresses;  // By block.
  };

  void add_next_hops(const RoutingState& state, size_t block);
  EgressSet find_link_egresses(RouterId source, RouterId target, size_t block) const;
  EgressSet find_context_egresses(const Context& context, size_t block) const;
  bool has_walk(RouterId source, RouterId target, EgressSet egresses, size_t block) const;

  size_t block_count_;
  std::vector<bool> is_edge_;
  std::vector<std::vector<NextHop>> next_hops_;  // Indexed by RouterId.
};

}  // namespace flowstitch::collector
