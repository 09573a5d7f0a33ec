#include "testbed/traffic/flow_filter.h"

#include <algorithm>

namespace flowstitch::testbed {

FlowFilter::FlowFilter(const GroundTruth& truth, std::span<const RouterId> local_routers)
    : periods_(truth.get_routes().get_periods()),
      forwarding_(truth.get_forwarding()),
      local_flags_(truth.get_scenario().topology.get_router_count()),
      flags_(local_flags_.size() * local_flags_.size()) {
  for (const RouterId router : local_routers) local_flags_[router] = true;
  for (RouterId target = 0; target < local_flags_.size(); ++target) compute_flags(target);
}

void FlowFilter::compute_flags(RouterId target) {
  const size_t router_count = local_flags_.size();
  const std::span<uint8_t> flags = std::span(flags_).subspan(target * router_count, router_count);
  std::vector<std::vector<RouterId>> previous_hops(router_count);
  std::vector<RouterId> pending_routers;
  for (RouterId router = 0; router < router_count; ++router) {
    if (local_flags_[router]) flags[router] |= kReachesLocalRouter;
    for (size_t index = 0; index < periods_.size(); ++index) {
      const std::span<const RouterId> hops = periods_[index].get_next_hops(router, target);
      if (index > 0) {
        if (std::ranges::equal(hops, periods_[index - 1].get_next_hops(router, target))) continue;
        flags[router] |= kHasChangingHops | kHasChangingRoute;
      }
      if (hops.empty() && router != target) flags[router] |= kCanLoseRoute;
      for (const RouterId next : hops) previous_hops[next].push_back(router);
    }
    pending_routers.push_back(router);
  }
  while (!pending_routers.empty()) {
    const RouterId router = pending_routers.back();
    pending_routers.pop_back();
    const uint8_t inherited_flags = flags[router] & ~kHasChangingHops;
    for (const RouterId previous : previous_hops[router]) {
      if ((flags[previous] & inherited_flags) != inherited_flags)
        pending_routers.push_back(previous);
      flags[previous] |= inherited_flags;
    }
  }
}

bool FlowFilter::may_pass_local_router(RouteSelector selector) const {
  const RouterId waypoint = forwarding_.find_waypoint(selector);
  if (waypoint == kNoRouter) return search_routes(selector);
  // A detour ends early at a router without a route to the waypoint.
  return (get_flags(selector.source, waypoint) & kCanLoseRoute) != 0 ||
         search_routes({selector.source, waypoint, selector.ecmp_hash}) ||
         search_routes({waypoint, selector.target, selector.ecmp_hash});
}

bool FlowFilter::search_routes(RouteSelector selector) const {
  // Until the next hops change, there is one path and no loop.
  for (;; selector.source = periods_[0].select_next_hop(selector, selector.source)) {
    const uint8_t flags = get_flags(selector.source, selector.target);
    if ((flags & kReachesLocalRouter) == 0) return false;
    if (local_flags_[selector.source]) return true;
    if ((flags & kHasChangingHops) != 0) break;
  }
  thread_local std::vector<RouterId> routers;
  routers.assign(1, selector.source);
  for (size_t index = 0; index < routers.size(); ++index) {
    const RouterId router = routers[index];
    const uint8_t flags = get_flags(router, selector.target);
    if ((flags & kReachesLocalRouter) == 0) continue;
    if (local_flags_[router]) return true;
    for (const RoutePeriod& period :
         (flags & kHasChangingHops) != 0 ? periods_ : periods_.first(1)) {
      if (period.get_next_hops(router, selector.target).empty()) continue;
      const RouterId next = period.select_next_hop(selector, router);
      if (std::ranges::count(routers, next) == 0) routers.push_back(next);
    }
  }
  return false;
}

}  // namespace flowstitch::testbed
