#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "testbed/scenario/scenario.h"

namespace flowstitch::testbed {

// The egress routers whose paths the oracle lists and checks in one epoch.
class EgressSample {
 public:
  // Draws `egress_count` routers in proportion to their demands, anew for each epoch. The sample
  // has all routers if `egress_count` is 0, or not below the number of egress routers.
  EgressSample(const Scenario& scenario, size_t egress_count, size_t epoch_index);

  // Ascending. Empty if the sample has all routers.
  std::span<const RouterId> get_routers() const { return routers_; }
  bool contains(RouterId router) const {
    return routers_.empty() || std::ranges::binary_search(routers_, router);
  }

 private:
  std::vector<RouterId> routers_;
};

}  // namespace flowstitch::testbed
