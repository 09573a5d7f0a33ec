#pragma once

#include <span>
#include <vector>

#include "testbed/traffic/route_table.h"

namespace flowstitch::testbed {

// What can happen to a packet between a router and its target, under any mixture of the routes of a
// range of periods. Local routers are those of one worker. Immutable.
class LocalReachability {
 public:
  LocalReachability(const RouteTable& table, std::span<const RouterId> local_routers,
                    PeriodRange periods);

  // `router` itself counts.
  bool can_pass_local_router(RouterId router, RouterId target) const {
    return has_flag(kCanPass, router, target);
  }
  // Whether the packet can end at its target or without a route, before any local router.
  bool can_avoid_local_routers(RouterId router, RouterId target) const {
    return has_flag(kCanAvoid, router, target);
  }
  bool can_lose_route(RouterId router, RouterId target) const {
    return has_flag(kCanLoseRoute, router, target);
  }

  void prefetch_flags(RouterId router, RouterId target) const {
    __builtin_prefetch(&flags_[(router * router_count_ + target) / 2]);
  }

 private:
  enum Flag : uint8_t { kCanPass = 1, kCanAvoid = 2, kCanLoseRoute = 4 };

  bool has_flag(Flag flag, RouterId router, RouterId target) const {
    const size_t index = router * router_count_ + target;
    return (flags_[index / 2] >> index % 2 * 4 & flag) != 0;
  }

  size_t router_count_;
  std::vector<uint8_t> flags_;  // Four bits by router and then target.
};

}  // namespace flowstitch::testbed
