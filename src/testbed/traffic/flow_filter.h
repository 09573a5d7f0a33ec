#pragma once

#include <span>
#include <vector>

#include "testbed/traffic/ground_truth.h"
#include "testbed/traffic/local_reachability.h"

namespace flowstitch::testbed {

// Finds the packets that a worker can skip, because they arrive at none of its routers under any
// mixture of the routes that the routers adopt. The tests are in the order of their cost, and each
// may pass a flow that a later one rejects. Thread-safe.
class FlowFilter {
 public:
  // Which of a pair's flows may pass a local router at some time of the run.
  enum class PairScope : uint8_t { kNone, kDetours, kAll };

  // `truth` must outlive the filter.
  FlowFilter(const GroundTruth& truth, std::span<const RouterId> local_routers);

  PairScope get_pair_scope(RouterId source, RouterId target) const;
  bool has_detour(uint32_t ecmp_hash) const { return forwarding_.has_detour(ecmp_hash); }
  bool may_pass_in_any_period(RouteSelector selector) const {
    const bool is_routed = whole_run_.can_pass_local_router(selector.source, selector.target);
    return (int{is_routed} | int{has_detour(selector.ecmp_hash)}) != 0;
  }
  // For the flow's packets that enter the network in `span`.
  bool may_pass_local_router(RouteSelector selector, TimeSpan span) const;

  // Holds for the packets that enter the network in all of `span`.
  const LocalReachability& get_reachability(TimeSpan span) const {
    size_t index = 0;  // A division would take longer.
    int64_t end_us = window_us_;
    for (; end_us <= span.begin_us; end_us += window_us_) ++index;
    return index < windows_.size() && span.end_us <= end_us ? windows_[index] : whole_run_;
  }

  // Loads what may_pass_local_router reads first.
  void prefetch_pair(RouteSelector selector, int64_t time_us) const {
    get_reachability({time_us, time_us}).prefetch_flags(selector.source, selector.target);
    table_.prefetch_history(selector.source, selector.target);
  }

 private:
  bool search_routes(RouteSelector selector, PeriodRange periods,
                     const LocalReachability& reachability) const;

  const RouteTable& table_;
  const Forwarding& forwarding_;
  LocalReachability whole_run_;
  int64_t window_us_;                       // A multiple of the epoch.
  std::vector<LocalReachability> windows_;  // Empty if the routes never change.
  // The periods whose routes a packet can take, by its ingress time >> time_shift_.
  std::vector<PeriodRange> periods_by_time_;
  int time_shift_;
};

}  // namespace flowstitch::testbed
