#include <gtest/gtest.h>

#include "common/base/error.h"
#include "tests/controller/planner/reference_evaluation.h"

namespace flowstitch::controller {
namespace {

constexpr double kTolerance = 1e-5;
constexpr NetworkShape kHierarchy{
    .site_count = 4, .chord_count = 1, .plane_count = 3, .edge_router_count = 16};
constexpr NetworkShape kMesh{.site_count = 12, .chord_count = 4, .max_weight = 3};
constexpr double kAmpleBudget = 150'000;
constexpr double kTightBudget = 28'000;  // Below the mean flow count per router.

// Checks `plan` against path enumeration, and against the budgets unless the load is transient.
void expect_valid_plan(const TestNetwork& network, const PlanInput& input, const Plan& plan) {
  const PlanEvaluation expected = evaluate_by_enumeration(network, plan.assignment);
  EXPECT_FALSE(expected.has_overlap);
  EXPECT_FALSE(plan.evaluation.has_overlap);
  EXPECT_NEAR(plan.evaluation.min_coverage, expected.min_coverage, kTolerance);
  EXPECT_NEAR(plan.evaluation.total_coverage, expected.total_coverage, kTolerance);
  for (size_t router = 0; router < input.routers.size(); ++router) {
    EXPECT_NEAR(plan.evaluation.router_loads[router], expected.router_loads[router], 0.01);
    if (input.is_load_transient || input.routers[router].mode == RouterMode::kFrozen) continue;
    EXPECT_LE(expected.router_loads[router],
              input.routers[router].record_budget * (1 + kTolerance));
  }
  EXPECT_TRUE(std::ranges::is_sorted(
      plan.assignment, {}, [](const ContextRanges& entry) { return entry.context.pack(); }));
  for (const ContextRanges& entry : plan.assignment) {
    EXPECT_EQ(entry.ranges, normalize_ranges(entry.ranges));
  }
}

RangeAssignment select_router_ranges(RangeAssignment assignment, RouterId router) {
  std::erase_if(assignment,
                [&](const ContextRanges& entry) { return entry.context.router != router; });
  return assignment;
}

TestNetwork fail_link(TestNetwork network, size_t link_index) {
  const Link link = network.topology.links[link_index % network.topology.links.size()];
  connect_routers(network.topology, link.source, link.target, link.weight, false);
  return network;
}

// Routers 0 - 1 - 2.
TestNetwork make_line(std::vector<Demand> demands) {
  Topology topology = make_unlinked_routers(3);
  connect_routers(topology, 0, 1, 1);
  connect_routers(topology, 1, 2, 1);
  return {topology, std::move(demands)};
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

TEST(Planner, StaysValidThroughRandomEventsAndRouterModes) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestNetwork base = make_network(seed % 2 == 0 ? kHierarchy : kMesh, seed);
    base.demands.push_back({base.demands[0].source, base.demands[0].source, 500});
    const double budget = kTightBudget * (1 + seed % 3);
    Planner planner;
    Plan plan = planner.solve(make_plan_input(planner, base, budget));
    for (int event = 0; event < 5; ++event) {
      TestNetwork network = fail_link(fail_link(base, random()), event);
      network.demands[random() % network.demands.size()].flow_count *= 20;
      PlanInput input = make_plan_input(planner, network, budget);
      input.is_load_transient = random() % 2 == 0;
      input.remaining_epoch_share = 0.25 * event;
      input.rerecorded_flow_share = 0.3;
      for (RouterCapacity& capacity : input.routers) {
        capacity.used_record_count = budget * (1 - input.remaining_epoch_share);
        if (random() % 12 == 0) capacity.mode = static_cast<RouterMode>(1 + random() % 2);
      }
      int check_count = 0;
      plan = planner.solve(input, plan.assignment, [&] { return ++check_count > 100; });
      expect_valid_plan(network, input, plan);
      for (const ContextRanges& entry : plan.assignment) {
        ASSERT_NE(input.routers[entry.context.router].mode, RouterMode::kExcluded);
      }
    }
  }
}

TEST(Planner, EveryDeadlineYieldsAValidPlan) {
  const TestNetwork network = make_network(kMesh, 1);
  for (int check_limit = 0; check_limit < 40; ++check_limit) {
    Planner planner;
    const PlanInput input = make_plan_input(planner, network, kTightBudget);
    int check_count = 0;
    const Plan plan = planner.solve(input, {}, [&] { return ++check_count > check_limit; });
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

TEST(Planner, AnotherPlannerMovesAlmostNothingUnderUnchangedLoad) {
  for (const auto& [shape, budget] : {std::pair(kHierarchy, kAmpleBudget), {kMesh, kTightBudget}}) {
    Planner planner;
    const PlanInput input = make_plan_input(planner, make_network(shape, 5), budget);
    const Plan first = planner.solve(input);
    const Plan second = Planner().solve(input, first.assignment);
    EXPECT_LT(second.moved_share, 0.02);
    EXPECT_GT(second.evaluation.min_coverage, first.evaluation.min_coverage - 0.005);
  }
}

TEST(Planner, FrozenRouterKeepsItsRangesInASurge) {
  for (const auto& [shape, budget] : {std::pair(kHierarchy, kAmpleBudget), {kMesh, kTightBudget}}) {
    Planner planner;
    TestNetwork network = make_network(shape, 6);
    const Plan first = planner.solve(make_plan_input(planner, network, budget));
    const RouterId frozen = network.demands[0].source;
    network.demands[0].flow_count += 2 * budget;
    PlanInput input = make_plan_input(planner, network, budget);
    input.routers[frozen].mode = RouterMode::kFrozen;
    const Plan second = planner.solve(input, first.assignment);
    expect_valid_plan(network, input, second);
    EXPECT_GT(second.moved_share, 0);
    EXPECT_EQ(select_router_ranges(second.assignment, frozen),
              select_router_ranges(first.assignment, frozen));
  }
}

TEST(Planner, DrainingAnyOneRouterOfAHierarchyKeepsFullCoverage) {
  Planner planner;
  const TestNetwork network = make_network(kHierarchy, 7);
  const PlanInput base_input = make_plan_input(planner, network, 2 * kAmpleBudget);
  const Plan first = planner.solve(base_input);
  for (RouterId router = 0; router < base_input.routers.size(); ++router) {
    PlanInput input = base_input;
    input.routers[router].mode = RouterMode::kExcluded;
    const Plan plan = planner.solve(input, first.assignment);
    expect_valid_plan(network, input, plan);
    EXPECT_EQ(plan.evaluation.min_coverage, 1) << router;
    EXPECT_TRUE(select_router_ranges(plan.assignment, router).empty());
  }
}

TEST(Planner, MovesLoadAwayFromATableThatIsAlreadyFull) {
  Planner planner;
  PlanInput input = make_plan_input(planner, make_line({{0, 2, 150}}), 100);
  const Plan first = planner.solve(input);
  input.remaining_epoch_share = 0.5;
  input.routers[1].used_record_count = 95;
  ASSERT_GT(planner.evaluate(input, first.assignment).peak_open_epoch_utilization, 1.1);
  const Plan second = planner.solve(input, first.assignment);
  EXPECT_LE(second.evaluation.peak_open_epoch_utilization, 1);
  EXPECT_EQ(second.evaluation.min_coverage, 1);
}

TEST(Planner, TransientOverloadKeepsEveryHashAssigned) {
  Planner planner;
  const Plan first = planner.solve(make_plan_input(planner, make_line({{0, 2, 150}}), 100));
  PlanInput input = make_plan_input(planner, make_line({{0, 2, 450}}), 100);
  input.is_load_transient = true;
  const Plan second = planner.solve(input, first.assignment);
  EXPECT_EQ(second.evaluation.min_coverage, 1);
  EXPECT_NEAR(second.evaluation.peak_utilization, 1.5, 0.01);
  EXPECT_EQ(second.limiting_routers.size(), 3);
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
