#include "controller/node/replanner.h"

#include <gtest/gtest.h>

#include <memory>
#include <utility>
#include <vector>

#include "common/base/hash_ranges.h"
#include "controller/node/held_ranges.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {
namespace {

// The decision for the boundary has no time to search, so it leaves a plan that a repair improves.
bool is_boundary_plan_repaired(bool has_route_update) {
  const TestNetwork network = make_network({.site_count = 24, .chord_count = 4}, 2);
  const size_t router_count = network.topology.get_router_count();
  ControllerConfig config{.topology = network.topology,
                          .record_budgets = std::vector<uint32_t>(router_count, 50'000),
                          .edge_routers = list_edge_routers(network.demands)};
  config.demands = network.demands;
  int remaining_check_count = 0;
  Replanner replanner(
      config, [&](int64_t /*duration_us*/) { return [&] { return --remaining_check_count < 0; }; });
  const auto update_routes = [&] {
    replanner.add_observations(0, std::make_shared<const Routes>(Routes{config.topology}), {});
  };
  PlanRequest request{.current = encode_version({}, encode_assignment({}, router_count)),
                      .modes = std::vector(router_count, RouterMode::kActive),
                      .may_keep_ranges = true};
  const auto update_plan = [&](int64_t now_us) {
    request.now_us = now_us;
    request.versions = {request.current};
    return replanner.update_plan(request);
  };
  const int64_t decision_us = compute_decision_us(config.timing, config.timing.get_start_us(10), 0);
  update_routes();
  EXPECT_TRUE(update_plan(decision_us - 4 * kSecondUs).solve);
  if (has_route_update) update_routes();
  request.current = encode_version({}, update_plan(decision_us).tables.value());
  remaining_check_count = 100;
  // The first assessment with traffic starts no search.
  update_plan(decision_us + 4 * kSecondUs);
  return update_plan(decision_us + 8 * kSecondUs).tables.has_value();
}

TEST(Replanner, ContinuesTheSearchAfterABoundaryPlanOnlyIfItsTargetWasForOtherRoutes) {
  EXPECT_FALSE(is_boundary_plan_repaired(/*has_route_update=*/false));
  EXPECT_TRUE(is_boundary_plan_repaired(/*has_route_update=*/true));
}

TEST(Replanner, NewLeaderRepeatsNoDecisionForTheBoundary) {
  const TestNetwork network = make_network({.site_count = 6, .chord_count = 1}, 2);
  const size_t router_count = network.topology.get_router_count();
  const ControllerConfig config{.topology = network.topology,
                                .record_budgets = std::vector<uint32_t>(router_count, 1'000'000),
                                .edge_routers = list_edge_routers(network.demands),
                                .demands = network.demands};
  Replanner replanner(config, {});
  replanner.add_observations(0, std::make_shared<const Routes>(Routes{config.topology}), {});
  PlanRequest request{.modes = std::vector(router_count, RouterMode::kActive),
                      .may_keep_ranges = true};
  request.current = encode_version({}, replanner.update_plan(request).tables.value());
  request.versions = {request.current};
  request.term = 1;
  request.now_us = compute_decision_us(config.timing, config.timing.get_start_us(10), 0) + 1;
  EXPECT_FALSE(replanner.update_plan(request).is_for_boundary);
  request.now_us += config.timing.epoch_us;
  EXPECT_TRUE(replanner.update_plan(request).is_for_boundary);
}

// The events 1 to 3 arrive at once, and the replanner gets those from `first_known_event` on.
int64_t get_earliest_grant_after_burst(int64_t burst_us, uint64_t first_known_event) {
  TestNetwork network = make_network({.site_count = 6, .chord_count = 3}, 2);
  const size_t router_count = network.topology.get_router_count();
  const ControllerConfig config{.topology = network.topology,
                                .record_budgets = std::vector<uint32_t>(router_count, 1'000'000),
                                .edge_routers = list_edge_routers(network.demands)};
  Replanner replanner(config, {});
  replanner.add_observations(0, std::make_shared<const Routes>(Routes{config.topology}), {});
  Routes routes;
  for (uint64_t event = 1; event <= 3; ++event) {
    if (event > first_known_event) {
      routes.skipped_routes.push_back(
          std::make_shared<const Routes>(Routes{routes.topology, routes.update}));
    }
    routes.topology = fail_link(network, event).topology;
    routes.update.set_event_count(event);
  }
  replanner.add_observations(burst_us, std::make_shared<const Routes>(routes), {});
  return replanner
      .update_plan({.now_us = burst_us, .modes = std::vector(router_count, RouterMode::kActive)})
      .earliest_grant_us;
}

TEST(Replanner, GrantsAcrossABurstOfLinkEventsOnlyIfItKnowsAllRoutes) {
  constexpr int64_t kBurstUs = 630 * kSecondUs;
  EXPECT_LT(get_earliest_grant_after_burst(kBurstUs, /*first_known_event=*/1), 60 * kSecondUs);
  EXPECT_GE(get_earliest_grant_after_burst(kBurstUs, /*first_known_event=*/2), kBurstUs);
}

// Both plans are lossless and load the tables equally, so the level plan saves nothing by itself.
bool is_lossless_plan_replaced_at_boundary(bool is_pattern_plan) {
  const TestNetwork network = make_network({.site_count = 6, .chord_count = 1}, 2);
  const size_t router_count = network.topology.get_router_count();
  ControllerConfig config{.topology = network.topology,
                          .record_budgets = std::vector<uint32_t>(router_count, 100'000'000),
                          .edge_routers = list_edge_routers(network.demands)};
  config.demands = network.demands;
  Replanner replanner(config, {});
  replanner.add_observations(0, std::make_shared<const Routes>(Routes{config.topology}), {});
  PlanRequest request{
      .now_us = compute_decision_us(config.timing, config.timing.get_start_us(10), 0),
      .modes = std::vector(router_count, RouterMode::kActive),
      .may_keep_ranges = true};
  request.current = encode_version({}, replanner.update_plan(request).tables.value());
  if (is_pattern_plan) {
    RangeAssignment assignment = HeldRanges(router_count).get_assignment(request.current);
    for (ContextRanges& entry : assignment) {
      for (HashRange& range : entry.ranges)
        range = {kHashSpaceSize - range.end, kHashSpaceSize - range.begin};
      entry.ranges = normalize_ranges(entry.ranges);
    }
    request.current = encode_version({}, encode_assignment(assignment, router_count));
  }
  request.versions = {request.current};
  const PlanResult result = replanner.update_plan(request);
  EXPECT_TRUE(result.is_for_boundary);
  EXPECT_GE(result.evaluation.min_coverage, kFullCoverage);
  return result.tables.has_value();
}

TEST(Replanner, ReturnsToALosslessLevelPlanAtTheBoundary) {
  EXPECT_FALSE(is_lossless_plan_replaced_at_boundary(/*is_pattern_plan=*/false));
  EXPECT_TRUE(is_lossless_plan_replaced_at_boundary(/*is_pattern_plan=*/true));
}

}  // namespace
}  // namespace flowstitch::controller
