#include <gtest/gtest.h>

#include "common/base/error.h"
#include "tests/controller/planner/reference_evaluation.h"

namespace flowstitch::controller {
namespace {

constexpr double kTolerance = 1e-5;
// Checks `plan` against path enumeration and the budgets.
void expect_valid_plan(const TestNetwork& network, const PlanInput& input, const Plan& plan) {
  const PlanEvaluation expected = evaluate_by_enumeration(network, plan.assignment);
  EXPECT_FALSE(expected.has_overlap);
  EXPECT_FALSE(plan.evaluation.has_overlap);
  EXPECT_NEAR(plan.evaluation.min_coverage, expected.min_coverage, kTolerance);
  EXPECT_NEAR(plan.evaluation.total_coverage, expected.total_coverage, kTolerance);
  for (size_t router = 0; router < input.routers.size(); ++router) {
    EXPECT_NEAR(plan.evaluation.router_loads[router], expected.router_loads[router], 0.01);
    EXPECT_LE(expected.router_loads[router],
              input.routers[router].record_budget * (1 + kTolerance));
  }
  EXPECT_TRUE(std::ranges::is_sorted(
      plan.assignment, {}, [](const ContextRanges& entry) { return entry.context.pack(); }));
  for (const ContextRanges& entry : plan.assignment) {
    EXPECT_EQ(entry.ranges, normalize_ranges(entry.ranges));
  }
}

TEST(Planner, SpreadsOnePathOverAllOfItsRouters) {
  Planner planner;
  const Plan plan = planner.solve(make_plan_input(planner, make_line({{0, 2, 240}}), 100));
  EXPECT_EQ(plan.evaluation.min_coverage, 1);
  EXPECT_NEAR(plan.evaluation.peak_utilization, 0.8, 0.005);
  EXPECT_TRUE(plan.limiting_routers.empty());
}

TEST(Planner, ReachesTheKnownOptimumOfAnOverloadedPathAndNamesItsRouters) {
  Planner planner;
  PlanInput input = make_plan_input(planner, make_line({{0, 2, 1000}}), 100);
  input.routers[1].record_budget = 300;
  const Plan plan = planner.solve(input);
  EXPECT_NEAR(plan.evaluation.min_coverage, 0.5, kTolerance);
  ASSERT_EQ(plan.limiting_routers.size(), 3);
  EXPECT_EQ(plan.limiting_routers[0].router, 1);
  EXPECT_NEAR(plan.limiting_routers[0].weight, 0.6, 0.01);
}

TEST(Planner, MinCoverageCapTradesMinimumForTotalCoverage) {
  double total_gain = 0;
  for (uint32_t seed = 0; seed < 5; ++seed) {
    Planner planner;
    const PlanInput input = make_plan_input(planner, make_network(kMesh, seed), kTightBudget);
    const PlanEvaluation uncapped = planner.solve(input).evaluation;
    const PlanEvaluation capped = Planner({.min_coverage_cap = 0.2}).solve(input).evaluation;
    EXPECT_GE(capped.min_coverage, 0.2 - kTolerance);
    EXPECT_GE(uncapped.min_coverage, capped.min_coverage);
    total_gain += capped.total_coverage - uncapped.total_coverage;
  }
  EXPECT_GT(total_gain, 0.02);
}

TEST(Planner, IsValidOnRandomNetworksWithExcludedRouters) {
  for (uint32_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    TestNetwork network = fail_link(make_network(seed % 2 == 0 ? kHierarchy : kMesh, seed), seed);
    network.demands.push_back({network.demands[0].source, network.demands[0].source, 500});
    Planner planner;
    PlanInput input = make_plan_input(planner, network, kTightBudget * (1 + seed % 3));
    input.routers[seed].mode = RouterMode::kExcluded;
    const Plan plan = planner.solve(input);
    expect_valid_plan(network, input, plan);
    for (const ContextRanges& entry : plan.assignment) ASSERT_NE(entry.context.router, seed);
  }
}

TEST(Planner, EveryDeadlineYieldsAValidPlan) {
  const TestNetwork network = make_network(kMesh, 1);
  for (int check_limit = 0; check_limit < 40; ++check_limit) {
    Planner planner;
    const PlanInput input = make_plan_input(planner, network, kTightBudget);
    int check_count = 0;
    const Plan plan = planner.solve(input, [&](double) -> DeadlineCheck {
      return [&] { return ++check_count > check_limit; };
    });
    expect_valid_plan(network, input, plan);
    EXPECT_GT(plan.evaluation.min_coverage, 0.2);
    EXPECT_FALSE(plan.is_converged);
  }
}

TEST(Planner, ResultDoesNotDependOnThreadCount) {
  Planner planner;
  const PlanInput input = make_plan_input(planner, make_network(kMesh, 2), kTightBudget);
  EXPECT_EQ(planner.solve(input).assignment, Planner({.thread_count = 3}).solve(input).assignment);
}

TEST(Planner, LevelPlanCoversEverySingleLinkFailureExactlyOnce) {
  Planner planner;
  const TestNetwork network = make_network(kHierarchy, 3);
  // The link that is down while planning comes back in each case.
  const Plan plan = planner.solve(make_plan_input(planner, fail_link(network, 5), kAmpleBudget));
  for (size_t link = 0; link < network.topology.links.size(); ++link) {
    const PlanEvaluation result =
        evaluate_by_enumeration(fail_link(network, link), plan.assignment);
    EXPECT_EQ(result.min_coverage, 1) << link;
    EXPECT_FALSE(result.has_overlap) << link;
  }
}

HashRanges find_owned_ranges(const Plan& plan, const Context& context) {
  const auto entry = std::ranges::find(plan.assignment, context, &ContextRanges::context);
  return entry == plan.assignment.end() ? HashRanges() : entry->ranges;
}

TEST(Planner, LevelPlanCoversEveryWalkWithReversalsDownLinksAndDiscards) {
  for (const NetworkShape& shape : {kHierarchy, kMesh}) {
    Planner planner;
    const TestNetwork network = fail_link(make_network(shape, 3), 5);
    const Plan plan = planner.solve(make_plan_input(planner, network, 2 * kAmpleBudget));
    std::mt19937 random(1);
    for (int walk = 0; walk < 200; ++walk) {
      Context context{.router =
                          static_cast<RouterId>(random() % network.topology.get_router_count())};
      HashRanges covered;
      for (int hop = 0; hop < walk % 7; ++hop) {
        const auto links =
            std::ranges::equal_range(network.topology.links, context.router, {}, &Link::source);
        context.next = links[static_cast<ptrdiff_t>(random() % links.size())].target;
        covered = unite_ranges(covered, find_owned_ranges(plan, context));
        context = {context.router, context.next};
      }
      context.next = walk % 2 == 0 ? kNoRouter : kDiscardHop;
      ASSERT_EQ(unite_ranges(covered, find_owned_ranges(plan, context)), get_all_hashes()) << walk;
    }
  }
}

TEST(Planner, DiscardContextOfPatternPlanOwnsWhatNoEarlierHopOwns) {
  Planner planner;
  const TestNetwork network = make_network(kMesh, 4);
  const Plan plan = planner.solve(make_plan_input(planner, network, kTightBudget));
  std::map<Context, HashRanges> earlier_ranges;
  visit_paths(network, [&](const std::vector<Context>& path, double) {
    HashRanges covered;
    for (const Context& context : path) {
      HashRanges& ranges = earlier_ranges[{context.previous, context.router, kDiscardHop}];
      ranges = unite_ranges(ranges, covered);
      covered = unite_ranges(covered, find_owned_ranges(plan, context));
    }
  });
  for (const auto& [context, ranges] : earlier_ranges) {
    EXPECT_EQ(find_owned_ranges(plan, context), subtract_ranges(get_all_hashes(), ranges));
  }
}

TEST(Planner, EvaluationMatchesEnumerationOnUnplannedRoutes) {
  Planner planner;
  const TestNetwork base = make_network(kMesh, 4);
  const Plan plan = planner.solve(make_plan_input(planner, base, kTightBudget));
  int overlap_count = 0;
  for (size_t link = 0; link < base.topology.links.size(); ++link) {
    const TestNetwork network = fail_link(base, link);
    PlanInput input = make_plan_input(planner, network, kTightBudget);
    input.demands = network.demands;
    const PlanEvaluation actual = planner.evaluate(input, plan.assignment);
    const PlanEvaluation expected = evaluate_by_enumeration(network, plan.assignment);
    EXPECT_EQ(actual.has_overlap, expected.has_overlap);
    EXPECT_LE(actual.min_coverage, expected.min_coverage + kTolerance);
    EXPECT_LE(actual.total_coverage, expected.total_coverage + kTolerance);
    EXPECT_GE(actual.total_coverage, expected.total_coverage - 0.1);
    overlap_count += expected.has_overlap;
  }
  EXPECT_GT(overlap_count, 0);
}

TEST(Planner, CoversEverythingBeforeAnyLoadIsKnown) {
  const TestNetwork network = make_network(kMesh, 8);
  const Plan plan =
      Planner().solve({.topology = network.topology,
                       .routers = std::vector<RouterCapacity>(kMesh.site_count, {kTightBudget})});
  EXPECT_EQ(evaluate_by_enumeration(network, plan.assignment).min_coverage, 1);
}

TEST(Planner, SuggestedBudgetsGiveFullCoverage) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    Planner planner;
    const TestNetwork network = make_network(seed % 2 == 0 ? kHierarchy : kMesh, seed);
    PlanInput input = make_plan_input(planner, network, kTightBudget);
    const std::vector<double> budgets = planner.compute_full_coverage_budgets(input);
    for (size_t router = 0; router < budgets.size(); ++router) {
      EXPECT_GE(budgets[router], kTightBudget);
      input.routers[router].record_budget = budgets[router];
    }
    EXPECT_EQ(planner.solve(input).evaluation.min_coverage, 1) << seed;
  }
}

TEST(Planner, AllowOverlapClosesGapsWithinTheBudgets) {
  constexpr double kBudget = 90'000;
  double total_gain = 0;
  for (uint32_t seed = 0; seed < 4; ++seed) {
    Planner planner;
    TestNetwork network = make_network({.site_count = 30, .chord_count = 15}, seed);
    for (Demand& demand : network.demands) {
      if (demand.source == 0 || demand.target == 15) demand.flow_count += 12'000;
    }
    PlanInput input = make_plan_input(planner, network, kBudget);
    input.demands = network.demands;
    const PlanEvaluation overlapping =
        evaluate_by_enumeration(network, Planner({.allow_overlap = true}).solve(input).assignment);
    EXPECT_LE(std::ranges::max(overlapping.router_loads), kBudget * (1 + kTolerance));
    total_gain += overlapping.total_coverage - planner.solve(input).evaluation.total_coverage;
  }
  EXPECT_GT(total_gain, 0.01);
}

TEST(Planner, RejectsInvalidInput) {
  Planner planner;
  const PlanInput valid = make_plan_input(planner, make_line({{0, 2, 1}}), 100);
  PlanInput input = valid;
  input.routers.pop_back();
  EXPECT_THROW(planner.solve(input), InputError);
  input = valid;
  input.loads[0].flow_count = std::nan("");
  EXPECT_THROW(planner.solve(input), InputError);
  input = valid;
  input.edge_routers.push_back(3);
  EXPECT_THROW(planner.solve(input), InputError);
}

}  // namespace
}  // namespace flowstitch::controller
