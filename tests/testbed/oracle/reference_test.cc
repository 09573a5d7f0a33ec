#include <gtest/gtest.h>

#include "testbed/oracle/offline_plan.h"
#include "testbed/oracle/table_space.h"
#include "tests/testbed/scenario/test_scenario.h"

namespace flowstitch::testbed {
namespace {

// Tries every set of full routers. A flow that another router sees is held in addition.
uint64_t compute_minimum_cut(const FlowCountsByRouters& flow_counts,
                             std::span<const uint32_t> budgets) {
  uint64_t minimum = UINT64_MAX;
  for (size_t mask = 0; mask < size_t{1} << budgets.size(); ++mask) {
    const auto is_full = [&](size_t router) { return (mask >> router & 1) != 0; };
    uint64_t cut = 0;
    for (size_t router = 0; router < budgets.size(); ++router)
      cut += is_full(router) ? budgets[router] : 0;
    for (const auto& [routers, count] : flow_counts)
      cut += std::ranges::all_of(routers, is_full) ? 0 : count;
    minimum = std::min(minimum, cut);
  }
  return minimum;
}

TEST(TableSpace, EqualsTheMinimumCutOfRandomInstances) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    RandomSequence random(seed);
    std::vector<uint32_t> budgets(7);
    for (uint32_t& budget : budgets) budget = random.draw_index(60);
    FlowCountsByRouters flow_counts;
    for (int group = 0; group < 14; ++group) {
      std::vector<RouterId> routers;
      for (RouterId router = 0; router < budgets.size(); ++router) {
        if (random.draw_index(3) == 0) routers.push_back(router);
      }
      flow_counts[routers] += random.draw_index(30);
    }
    ASSERT_EQ(count_recordable_flows(flow_counts, budgets),
              compute_minimum_cut(flow_counts, budgets))
        << seed;
  }
}

// All flows enter and leave at router b, so every plan is trivial.
Scenario make_single_router_scenario(uint32_t record_budget) {
  Scenario scenario = make_square_scenario(record_budget);
  scenario.demands = {{1, 1, 1000}};
  return scenario;
}

TEST(OfflinePlan, KnowsTheSurgesOfItsEpoch) {
  Scenario scenario = make_single_router_scenario(2000);
  scenario.surges = {{{4 * kSecondUs, 8 * kSecondUs}, 1, kNoRouter, 8}};
  const GroundTruth truth(scenario);
  EXPECT_EQ(compute_offline_result(truth, 0).coverage, 1);
  EXPECT_NEAR(compute_offline_result(truth, 1).coverage, 0.25, 0.01);
  EXPECT_NEAR(compute_offline_result(truth, 1).planned_coverage, 0.25, 0.01);
  EXPECT_NEAR(compute_offline_result(truth, 1).best_total_coverage, 0.25, 0.01);
}

TEST(OfflinePlan, CountsWhatASurgeShedsBeforeTheMeanDeliveryTime) {
  Scenario scenario = make_single_router_scenario(2000);
  scenario.surges = {{{5 * kSecondUs, 8 * kSecondUs}, 1, kNoRouter, 11}};
  EXPECT_EQ(compute_offline_result(GroundTruth(scenario), 1).early_shed_flow_count, 0);
  scenario.assignment_delay = {0, 2 * kSecondUs};
  // By 6 s, the demands have offered 500 flows and the surge 2,500.
  EXPECT_NEAR(compute_offline_result(GroundTruth(scenario), 1).early_shed_flow_count, 1000, 1);
}

}  // namespace
}  // namespace flowstitch::testbed
