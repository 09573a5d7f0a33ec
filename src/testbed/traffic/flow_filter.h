#pragma once

#include <span>
#include <vector>

#include "testbed/traffic/ground_truth.h"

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
    return (uint8_t{has_flag(selector.source, selector.target, kReachesLocalRouter)} |
            uint8_t{has_detour(selector.ecmp_hash)}) != 0;
  }
  // For the flow's packets that enter the network in `span`.
  bool may_pass_local_router(RouteSelector selector, TimeSpan span) const;

  // Loads what may_pass_local_router reads first.
  void prefetch_pair(RouteSelector selector) const {
    __builtin_prefetch(&flags_[get_flag_index(selector.source, selector.target) / 8]);
    table_.prefetch_history(selector.source, selector.target);
  }

 private:
  enum Flag : uint8_t { kReachesLocalRouter = 1, kCanLoseRoute = 2 };
  static constexpr size_t kFlagBitCount = 2;

  void compute_flags(RouterId target, std::vector<std::vector<RouterId>>& previous_hops);
  size_t get_flag_index(RouterId router, RouterId target) const {
    return (router * local_flags_.size() + target) * kFlagBitCount;
  }
  bool has_flag(RouterId router, RouterId target, uint8_t flags) const {
    const size_t index = get_flag_index(router, target);
    return (flags_[index / 8] >> index % 8 & flags) != 0;
  }
  bool search_routes(RouteSelector selector, PeriodRange periods) const;

  const RouteTable& table_;
  const Forwarding& forwarding_;
  std::vector<uint8_t> local_flags_;  // By RouterId.
  std::vector<uint8_t> flags_;        // Packed by router and target, over all periods.
  // The periods whose routes a packet can take, by its ingress time >> time_shift_.
  std::vector<PeriodRange> periods_by_time_;
  int time_shift_;
};

}  // namespace flowstitch::testbed
