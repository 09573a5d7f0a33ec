#include "testbed/traffic/flow_filter.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <bitset>

namespace flowstitch::testbed {
namespace {

constexpr int64_t kMaxWindowCount = 8;
constexpr int kTimeIndexBits = 12;

PeriodRange find_packet_periods(const GroundTruth& truth, int64_t begin_us, int64_t length_us) {
  return truth.get_routes().find_periods(
      {begin_us, begin_us + length_us + truth.get_forwarding().get_max_transit_us()});
}

}  // namespace

FlowFilter::FlowFilter(const GroundTruth& truth, std::span<const RouterId> local_routers)
    : table_(truth.get_routes().get_table()),
      forwarding_(truth.get_forwarding()),
      whole_run_(table_, local_routers, table_.get_all_periods()) {
  const Scenario& scenario = truth.get_scenario();
  const int64_t duration_us = scenario.get_duration_us();
  window_us_ = ((duration_us - 1) / scenario.epoch_us / kMaxWindowCount + 1) * scenario.epoch_us;
  for (int64_t time_us = 0; time_us < duration_us && !scenario.link_changes.empty();
       time_us += window_us_) {
    windows_.emplace_back(table_, local_routers, find_packet_periods(truth, time_us, window_us_));
  }
  time_shift_ = static_cast<int>(std::bit_width<uint64_t>(duration_us >> kTimeIndexBits));
  const int64_t step_us = int64_t{1} << time_shift_;
  for (int64_t time_us = 0; time_us <= duration_us; time_us += step_us) {
    periods_by_time_.push_back(find_packet_periods(truth, time_us, step_us));
  }
}

FlowFilter::PairScope FlowFilter::get_pair_scope(RouterId source, RouterId target) const {
  if (whole_run_.can_pass_local_router(source, target)) return PairScope::kAll;
  const RouterId waypoint = forwarding_.get_pair_waypoint(source, target);
  const bool has_local_detour =
      waypoint != kNoRouter && (whole_run_.can_pass_local_router(source, waypoint) ||
                                whole_run_.can_lose_route(source, waypoint) ||
                                whole_run_.can_pass_local_router(waypoint, target));
  return has_local_detour ? PairScope::kDetours : PairScope::kNone;
}

bool FlowFilter::may_pass_local_router(RouteSelector selector, TimeSpan span) const {
  const LocalReachability& reachability = get_reachability(span);
  const PeriodRange periods = {periods_by_time_[span.begin_us >> time_shift_].first,
                               periods_by_time_[span.end_us >> time_shift_].last};
  const RouterId waypoint = forwarding_.find_waypoint(selector);
  if (waypoint == kNoRouter) return search_routes(selector, periods, reachability);
  // A detour ends early at a router without a route to the waypoint.
  return reachability.can_lose_route(selector.source, waypoint) ||
         search_routes({selector.source, waypoint, selector.ecmp_hash}, periods, reachability) ||
         search_routes({waypoint, selector.target, selector.ecmp_hash}, periods, reachability);
}

bool FlowFilter::search_routes(RouteSelector selector, PeriodRange periods,
                               const LocalReachability& reachability) const {
  constexpr size_t kInlineRouterCount = 64;
  constexpr size_t kVisitedBitCount = 512;
  absl::InlinedVector<RouterId, kInlineRouterCount> routers = {selector.source};
  std::bitset<kVisitedBitCount> visited_bits;  // Spares most searches of `routers`.
  for (size_t index = 0; index < routers.size(); ++index) {
    const RouterId router = routers[index];
    if (!reachability.can_pass_local_router(router, selector.target)) continue;
    if (!reachability.can_avoid_local_routers(router, selector.target)) return true;
    table_.visit_next_hops(router, selector.target, periods, [&](std::span<const RouterId> hops) {
      if (hops.empty()) return;
      const RouterId next = select_ecmp_hop(hops, selector.ecmp_hash, router);
      if (visited_bits[next % kVisitedBitCount] && std::ranges::count(routers, next) > 0) return;
      visited_bits[next % kVisitedBitCount] = true;
      routers.push_back(next);
    });
  }
  return false;
}

}  // namespace flowstitch::testbed
