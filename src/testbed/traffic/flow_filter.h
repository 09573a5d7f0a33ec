#pragma once

#include <span>
#include <vector>

#include "testbed/traffic/ground_truth.h"

namespace flowstitch::testbed {

// Finds the flows that a worker can skip, and those that no link change affects. Thread-safe.
class FlowFilter {
 public:
  // `truth` must outlive the filter.
  FlowFilter(const GroundTruth& truth, std::span<const RouterId> local_routers);

  // False only if no packet of the flow arrives at a local router, under any mixture of the routes
  // that the routers adopt during the run.
  bool may_pass_local_router(RouteSelector selector) const;
  // Whether the flow's pair has the same shortest paths throughout the run.
  bool has_constant_routes(RouteSelector selector) const {
    return (get_flags(selector.source, selector.target) & kHasChangingRoute) == 0;
  }

 private:
  enum Flag : uint8_t {
    kReachesLocalRouter = 1,
    kHasChangingHops = 2,
    kCanLoseRoute = 4,
    kHasChangingRoute = 8
  };

  void compute_flags(RouterId target);
  uint8_t get_flags(RouterId router, RouterId target) const {
    return flags_[target * local_flags_.size() + router];
  }
  bool search_routes(RouteSelector selector) const;

  std::span<const RoutePeriod> periods_;
  const Forwarding& forwarding_;
  std::vector<bool> local_flags_;  // By RouterId.
  std::vector<uint8_t> flags_;
};

}  // namespace flowstitch::testbed
