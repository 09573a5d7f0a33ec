#include "testbed/traffic/local_reachability.h"

namespace flowstitch::testbed {
namespace {

// Gives each router the flags of its next hops, as far as its mask has them.
void propagate_flags(const std::vector<std::vector<RouterId>>& previous_hops,
                     std::span<const uint8_t> masks, std::span<uint8_t> flags) {
  std::vector<RouterId> pending_routers;
  for (RouterId router = 0; router < flags.size(); ++router) {
    flags[router] &= masks[router];
    if (flags[router] != 0) pending_routers.push_back(router);
  }
  while (!pending_routers.empty()) {
    const RouterId router = pending_routers.back();
    pending_routers.pop_back();
    for (const RouterId previous : previous_hops[router]) {
      const uint8_t new_flags = flags[router] & masks[previous] & ~flags[previous];
      if (new_flags != 0) pending_routers.push_back(previous);
      flags[previous] |= new_flags;
    }
  }
}

}  // namespace

LocalReachability::LocalReachability(const RouteTable& table,
                                     std::span<const RouterId> local_routers, PeriodRange periods)
    : router_count_(table.get_router_count()), flags_(router_count_ * router_count_ / 2 + 1) {
  std::vector<uint8_t> initial_flags(router_count_);
  std::vector<uint8_t> masks(router_count_, UINT8_MAX);
  for (const RouterId router : local_routers) {
    initial_flags[router] = kCanPass;
    masks[router] = kCanPass | kCanLoseRoute;
  }
  std::vector<std::vector<RouterId>> previous_hops(router_count_);
  for (RouterId target = 0; target < router_count_; ++target) {
    std::vector<uint8_t> flags = initial_flags;
    for (std::vector<RouterId>& routers : previous_hops) routers.clear();
    for (RouterId router = 0; router < router_count_; ++router) {
      table.visit_next_hops(router, target, periods, [&](std::span<const RouterId> hops) {
        if (hops.empty()) flags[router] |= router == target ? kCanAvoid : kCanAvoid | kCanLoseRoute;
        for (const RouterId next : hops) {
          std::vector<RouterId>& routers = previous_hops[next];
          if (routers.empty() || routers.back() != router) routers.push_back(router);
        }
      });
    }
    propagate_flags(previous_hops, masks, flags);
    for (RouterId router = 0; router < router_count_; ++router) {
      const size_t index = router * router_count_ + target;
      flags_[index / 2] |= flags[router] << index % 2 * 4;
    }
  }
}

}  // namespace flowstitch::testbed
