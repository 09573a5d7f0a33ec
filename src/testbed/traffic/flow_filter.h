#pragma once

#include <span>
#include <vector>

#include "testbed/traffic/ground_truth.h"

namespace flowstitch::testbed {

// Lets a worker skip the flows that never pass its routers. Thread-safe.
class FlowFilter {
 public:
  // `truth` must outlive the filter.
  FlowFilter(const GroundTruth& truth, std::span<const RouterId> local_routers);

  // False only if no packet of the flow arrives at a local router, under any mixture of the routes
  // that the routers adopt during the run.
  bool may_pass_local_router(RouteSelector selector) const;

 private:
  enum Flag : uint8_t { kReachesLocalRouter = 1, kHasChangingHops = 2, kCanLoseRoute = 4 };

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
