#include <gtest/gtest.h>

#include "common/base/hash_ranges.h"
#include "controller/planner/online_planner.h"

namespace flowstitch::controller {
namespace {

constexpr uint64_t kStep = kHashSpaceSize / 16;

// One path of three routers carries 10,000 flows, of which 9,000 have passed. The middle router
// owns 6,250 of them under `current`, and has room for 5,000. Only the router `holder` has standby
// entries, in `standby_ranges`.
PlanImprovement improve_line_plan(const RangeAssignment& current, RouterId holder,
                                  const HashRanges& standby_ranges, double forecast_error = 0) {
  const std::vector<Demand> demands = {{0, 2, 10'000}};
  PlanInput input{{{"a", "b", "c"}, {}}, {0, 2}};
  for (const RouterId edge : {0, 2}) {
    input.topology.set_link({.source = edge, .target = 1});
    input.topology.set_link({.source = 1, .target = edge});
  }
  input.routers.assign(3, {5000});
  OnlinePlanner planner({}, 3, input.edge_routers, demands);
  planner.set_topology(input.topology);
  input.loads = planner.list_model_loads();
  Forecast forecast = make_steady_forecast(input);
  forecast.relative_error = forecast_error;
  for (const ContextLoad& load : input.loads) {
    const auto own = std::ranges::find(current, load.context, &ContextRanges::context);
    HashRanges held = own == current.end() ? HashRanges() : own->ranges;
    if (load.context.router == holder) held = unite_ranges(held, standby_ranges);
    forecast.holdings.push_back({round_to_slices({&held, 1}, {})[0], 0.9 * load.flow_count});
  }
  return planner.improve_plan({input, forecast, current, current}, [] { return DeadlineCheck(); });
}

// Returns the share of the hash space that each router owns after the repair.
std::array<double, 3> repair_overflow(const RangeAssignment& current, RouterId holder) {
  const PlanImprovement result = improve_line_plan(current, holder, get_all_hashes());
  std::array<double, 3> shares{};
  for (const auto& [context, ranges] : result.plan.assignment) {
    if (std::ranges::count(current, context, &ContextRanges::context) > 0)
      shares[context.router] += compute_hash_share(ranges);
  }
  return shares;
}

TEST(StandbyRepair, MovesRangesToTheRouterThatHoldsThem) {
  const HashRanges middle = {{3 * kStep, 13 * kStep}};
  const HashRanges lower = {{0, 3 * kStep}};
  const HashRanges upper = {{13 * kStep, 16 * kStep}};
  // The first is a level plan, and the second a pattern plan.
  for (const auto& [first, last] : {std::pair(lower, upper), std::pair(upper, lower)}) {
    const RangeAssignment current = {
        {{kNoRouter, 0, 1}, first}, {{0, 1, 2}, middle}, {{1, 2, kNoRouter}, last}};
    for (const RouterId holder : {0, 2}) {
      const std::array<double, 3> shares = repair_overflow(current, holder);
      EXPECT_LE(shares[1], 0.5);
      EXPECT_GE(shares[holder], 0.3);
      EXPECT_LE(shares[2 - holder], 3.0 / 16 + 0.01);
    }
  }
}

// It covers every path. Only the one from router 0 to router 2 has traffic.
RangeAssignment make_complete_level_plan() {
  const HashRanges lower = {{0, 3 * kStep}};
  const HashRanges middle = {{3 * kStep, 13 * kStep}};
  const HashRanges upper = {{13 * kStep, 16 * kStep}};
  RangeAssignment plan = {{{kNoRouter, 0, 1}, lower},
                          {{0, 1, 2}, middle},
                          {{1, 2, kNoRouter}, upper},
                          {{kNoRouter, 2, 1}, lower},
                          {{2, 1, 0}, middle},
                          {{1, 0, kNoRouter}, upper},
                          {{kNoRouter, 0, kNoRouter}, get_all_hashes()},
                          {{kNoRouter, 2, kNoRouter}, get_all_hashes()}};
  std::ranges::sort(plan, {}, [](const ContextRanges& entry) { return entry.context.pack(); });
  return plan;
}

TEST(StandbyRepair, APathWithoutTrafficDoesNotHideTheWorstPath) {
  const PlanImprovement result = improve_line_plan(make_complete_level_plan(), 0, get_all_hashes());
  // The middle router sheds a fifth of its ten sixteenths.
  EXPECT_NEAR(result.current.worst_path_cost, kWorstPathWeight * 0.125, 0.01);
  EXPECT_NEAR(result.plan.assessment.worst_path_cost, 0, 0.01);
}

TEST(StandbyRepair, SearchesSlicesIfALevelPlanFitsButLowersTheWorstPath) {
  // A level plan can move only the ends of the middle router's range, which nobody holds. The
  // forecast error makes it move more than that router would shed.
  const PlanImprovement result = improve_line_plan(
      make_complete_level_plan(), 0, {{6 * kStep, 10 * kStep}}, /*forecast_error=*/0.2);
  EXPECT_LT(result.plan.assessment.worst_path_cost, result.current.worst_path_cost / 2);
}

}  // namespace
}  // namespace flowstitch::controller
