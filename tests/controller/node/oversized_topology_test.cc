#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "controller/node/replanner.h"

namespace flowstitch::controller {
namespace {

// The feed makes all routers of one OSPF broadcast network adjacent.
TEST(OversizedTopologyTest, PlanningContinuesOnTheKnownLinks) {
  constexpr RouterId kRouterCount = 160;
  Topology mesh;
  ControllerConfig config{.record_budgets = std::vector<uint32_t>(kRouterCount, 1000),
                          .edge_routers = {0, 1}};
  for (RouterId source = 0; source < kRouterCount; ++source) {
    mesh.router_names.push_back(std::to_string(source));
    for (RouterId target = 0; target < kRouterCount; ++target) {
      if (source != target) mesh.set_link({source, target});
    }
  }
  config.topology = {mesh.router_names, {{0, 1}, {1, 0}}};
  Replanner replanner(config, {});
  ASSERT_NO_THROW(replanner.add_observations(0, std::make_shared<const Routes>(Routes{mesh}), {}));
  const PlanRequest request{.modes = std::vector(kRouterCount, RouterMode::kActive),
                            .needs_version = true};
  EXPECT_TRUE(replanner.update_plan(request).tables.has_value());
}

}  // namespace
}  // namespace flowstitch::controller
