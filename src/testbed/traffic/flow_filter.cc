#include "testbed/traffic/flow_filter.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

namespace flowstitch::testbed {

FlowFilter::FlowFilter(const GroundTruth& truth, std::span<const RouterId> local_routers)
    : table_(truth.get_routes().get_table()),
      forwarding_(truth.get_forwarding()),
      local_flags_(table_.get_router_count()),
      flags_(local_flags_.size() * local_flags_.size() * kFlagBitCount / 8 + 1) {
  for (const RouterId router : local_routers) local_flags_[router] = 1;
  std::vector<std::vector<RouterId>> previous_hops(local_flags_.size());
  for (RouterId target = 0; target < local_flags_.size(); ++target) {
    compute_flags(target, previous_hops);
  }
  constexpr int kTimeIndexBits = 12;
  const int64_t duration_us = truth.get_scenario().get_duration_us();
  time_shift_ = static_cast<int>(std::bit_width<uint64_t>(duration_us >> kTimeIndexBits));
  const int64_t step_us = int64_t{1} << time_shift_;
  for (int64_t time_us = 0; time_us <= duration_us; time_us += step_us) {
    periods_by_time_.push_back(truth.get_routes().find_periods(
        {time_us, time_us + step_us + forwarding_.get_max_transit_us()}));
  }
}

// `previous_hops` is scratch memory with one element per router.
void FlowFilter::compute_flags(RouterId target, std::vector<std::vector<RouterId>>& previous_hops) {
  const size_t router_count = local_flags_.size();
  std::vector<uint8_t> flags(router_count);
  for (std::vector<RouterId>& routers : previous_hops) routers.clear();
  std::vector<RouterId> pending_routers;
  for (RouterId router = 0; router < router_count; ++router) {
    if (local_flags_[router] != 0) flags[router] |= kReachesLocalRouter;
    table_.visit_next_hops(router, target, table_.get_all_periods(), [&](auto hops) {
      if (hops.empty() && router != target) flags[router] |= kCanLoseRoute;
      for (const RouterId next : hops) {
        std::vector<RouterId>& routers = previous_hops[next];
        if (routers.empty() || routers.back() != router) routers.push_back(router);
      }
    });
    if (flags[router] != 0) pending_routers.push_back(router);
  }
  while (!pending_routers.empty()) {
    const RouterId router = pending_routers.back();
    pending_routers.pop_back();
    for (const RouterId previous : previous_hops[router]) {
      if ((flags[router] & ~flags[previous]) != 0) pending_routers.push_back(previous);
      flags[previous] |= flags[router];
    }
  }
  for (RouterId router = 0; router < router_count; ++router) {
    const size_t index = get_flag_index(router, target);
    flags_[index / 8] |= flags[router] << index % 8;
  }
}

FlowFilter::PairScope FlowFilter::get_pair_scope(RouterId source, RouterId target) const {
  if (has_flag(source, target, kReachesLocalRouter)) return PairScope::kAll;
  const RouterId waypoint = forwarding_.get_pair_waypoint(source, target);
  const bool has_local_detour =
      waypoint != kNoRouter && (has_flag(source, waypoint, kReachesLocalRouter | kCanLoseRoute) ||
                                has_flag(waypoint, target, kReachesLocalRouter));
  return has_local_detour ? PairScope::kDetours : PairScope::kNone;
}

bool FlowFilter::may_pass_local_router(RouteSelector selector, TimeSpan span) const {
  const PeriodRange periods = {periods_by_time_[span.begin_us >> time_shift_].first,
                               periods_by_time_[span.end_us >> time_shift_].last};
  const RouterId waypoint = forwarding_.find_waypoint(selector);
  if (waypoint == kNoRouter) return search_routes(selector, periods);
  // A detour ends early at a router without a route to the waypoint.
  return has_flag(selector.source, waypoint, kCanLoseRoute) ||
         search_routes({selector.source, waypoint, selector.ecmp_hash}, periods) ||
         search_routes({waypoint, selector.target, selector.ecmp_hash}, periods);
}

bool FlowFilter::search_routes(RouteSelector selector, PeriodRange periods) const {
  constexpr size_t kInlineRouterCount = 64;
  absl::InlinedVector<RouterId, kInlineRouterCount> routers = {selector.source};
  for (size_t index = 0; index < routers.size(); ++index) {
    const RouterId router = routers[index];
    if (!has_flag(router, selector.target, kReachesLocalRouter)) continue;
    if (local_flags_[router] != 0) return true;
    table_.visit_next_hops(router, selector.target, periods, [&](std::span<const RouterId> hops) {
      if (hops.empty()) return;
      const RouterId next = select_ecmp_hop(hops, selector.ecmp_hash, router);
      if (std::ranges::count(routers, next) == 0) routers.push_back(next);
    });
  }
  return false;
}

}  // namespace flowstitch::testbed
