#include <gtest/gtest.h>

#include "common/base/hash_ranges.h"
#include "controller/planner/online_planner.h"

namespace flowstitch::controller {
namespace {

// One path of three routers carries 10,000 flows, of which 9,000 have passed. The middle router
// owns 6,250 of them under `current`, and has room for 5,000. Only the router `holder` has standby
// entries. Returns the share of the hash space that each router owns after the repair.
std::array<double, 3> repair_overflow(const RangeAssignment& current, RouterId holder) {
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
  for (const ContextLoad& load : input.loads) {
    const auto own = std::ranges::find(current, load.context, &ContextRanges::context);
    const HashRanges held = load.context.router == holder ? get_all_hashes()
                            : own == current.end()        ? HashRanges()
                                                          : own->ranges;
    forecast.holdings.push_back({round_to_slices({&held, 1}, {})[0], 0.9 * load.flow_count});
  }
  const PlanImprovement result =
      planner.improve_plan({input, forecast, current, current}, [] { return DeadlineCheck(); });
  std::array<double, 3> shares{};
  for (const auto& [context, ranges] : result.plan.assignment) {
    if (std::ranges::count(current, context, &ContextRanges::context) > 0)
      shares[context.router] += compute_hash_share(ranges);
  }
  return shares;
}

TEST(StandbyRepair, MovesRangesToTheRouterThatHoldsThem) {
  constexpr uint64_t kStep = kHashSpaceSize / 16;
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

}  // namespace
}  // namespace flowstitch::controller
