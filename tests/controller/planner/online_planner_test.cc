#include "controller/planner/online_planner.h"

#include <gtest/gtest.h>

#include "controller/planner/failure_analysis.h"
#include "tests/controller/planner/reference_evaluation.h"

namespace flowstitch::controller {
namespace {

// Allows about one sweep over the slices.
DeadlineCheck start_short_stage() {
  return [check_count = 0]() mutable { return ++check_count > kSliceCount; };
}

struct ReplanCase {
  ReplanCase(TestNetwork test_network, double budget) : network(std::move(test_network)) {
    Planner planner;
    input = make_plan_input(planner, network, budget);
    input.demands = network.demands;
    forecast = make_steady_forecast(input);
    for (ContextForecast& context : forecast.contexts) {
      context.remaining_counts.open = context.remaining_counts.next / 2;
    }
  }

  RangeAssignment solve_offline() const {
    return Planner().solve(input, [](double) { return start_short_stage(); }).assignment;
  }

  PlanImprovement improve_plan(const RangeAssignment& current, const PlannerOptions& options = {},
                               const RangeAssignment* target = nullptr) const {
    OnlinePlanner planner(options, input.routers.size(), input.edge_routers, network.demands);
    planner.set_topology(network.topology);
    return planner.improve_plan({input, forecast, current, current, false, target},
                                start_short_stage);
  }

  TestNetwork network;
  PlanInput input;
  Forecast forecast;
};

RangeAssignment select_router_ranges(RangeAssignment assignment, RouterId router) {
  std::erase_if(assignment,
                [&](const ContextRanges& entry) { return entry.context.router != router; });
  return assignment;
}

// True if a context gains a hash that a frozen router owns on one of its paths.
bool gains_frozen_hash(const ReplanCase& replan, const RangeAssignment& before,
                       const RangeAssignment& after) {
  const auto find_ranges = [](const RangeAssignment& assignment, Context context) {
    const auto entry = std::ranges::find(assignment, context, &ContextRanges::context);
    return entry == assignment.end() ? HashRanges() : entry->ranges;
  };
  bool has_conflict = false;
  visit_paths(replan.network, [&](const std::vector<Context>& path, double /*flow_count*/) {
    HashRanges frozen;
    for (const Context& context : path) {
      if (replan.input.routers[context.router].mode != RouterMode::kFrozen) continue;
      frozen = unite_ranges(frozen, find_ranges(before, context));
    }
    if (frozen.empty()) return;
    for (const Context& context : path) {
      const HashRanges gained =
          subtract_ranges(find_ranges(after, context), find_ranges(before, context));
      has_conflict |= !intersect_ranges(gained, frozen).empty();
    }
  });
  return has_conflict;
}

TEST(OnlinePlanner, StaysValidThroughRandomEventsAndRouterModes) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestNetwork base = make_network(seed % 2 == 0 ? kHierarchy : kMesh, seed);
    base.demands.push_back({base.demands[0].source, base.demands[0].source, 500});
    const double budget = kTightBudget * (1 + seed % 3);
    RangeAssignment assignment = ReplanCase(base, budget).solve_offline();
    for (int event = 0; event < 5; ++event) {
      TestNetwork network = fail_link(fail_link(base, random()), event);
      network.demands[random() % network.demands.size()].flow_count *= 20;
      ReplanCase replan(network, budget);
      for (RouterCapacity& capacity : replan.input.routers) {
        if (random() % 12 == 0) capacity.mode = static_cast<RouterMode>(1 + random() % 2);
      }
      const AssessedPlan plan = replan.improve_plan(assignment).plan;
      EXPECT_FALSE(evaluate_by_enumeration(network, plan.assignment).has_overlap);
      EXPECT_FALSE(gains_frozen_hash(replan, assignment, plan.assignment));
      assignment = plan.assignment;
      const PlanEvaluation expected = evaluate_by_enumeration(network, assignment);
      const PlanEvaluation& actual = plan.assessment.evaluation;
      EXPECT_LE(actual.min_coverage, expected.min_coverage + 1e-9);
      EXPECT_LE(actual.total_coverage, expected.total_coverage + 1e-3);
      for (size_t router = 0; router < expected.router_loads.size(); ++router) {
        EXPECT_NEAR(actual.router_loads[router], expected.router_loads[router], 0.01);
      }
      for (const ContextRanges& entry : assignment) {
        ASSERT_NE(replan.input.routers[entry.context.router].mode, RouterMode::kExcluded);
      }
    }
  }
}

TEST(OnlinePlanner, FrozenRouterKeepsItsRangesInASurge) {
  for (const auto& [shape, budget] : {std::pair(kHierarchy, kAmpleBudget), {kMesh, kTightBudget}}) {
    TestNetwork network = make_network(shape, 6);
    const RangeAssignment first = ReplanCase(network, budget).solve_offline();
    const RouterId frozen = network.demands[0].source;
    network.demands[0].flow_count += 2 * budget;
    ReplanCase replan(network, budget);
    replan.input.routers[frozen].mode = RouterMode::kFrozen;
    const AssessedPlan second = replan.improve_plan(first).plan;
    EXPECT_FALSE(evaluate_by_enumeration(network, second.assignment).has_overlap);
    EXPECT_GT(second.assessment.moved_share, 0);
    EXPECT_EQ(select_router_ranges(second.assignment, frozen), select_router_ranges(first, frozen));
  }
}

TEST(OnlinePlanner, DrainingAnyOneRouterOfAHierarchyKeepsFullCoverage) {
  const ReplanCase base(make_network(kHierarchy, 7), 2 * kAmpleBudget);
  const RangeAssignment first = base.solve_offline();
  for (RouterId router = 0; router < base.input.routers.size(); ++router) {
    ReplanCase replan = base;
    replan.input.routers[router].mode = RouterMode::kExcluded;
    const RangeAssignment second = replan.improve_plan(first).plan.assignment;
    const PlanEvaluation result = evaluate_by_enumeration(base.network, second);
    EXPECT_FALSE(result.has_overlap);
    EXPECT_EQ(result.min_coverage, 1) << router;
    EXPECT_TRUE(select_router_ranges(second, router).empty());
  }
}

TEST(OnlinePlanner, TheLastFlowsOfAFailedLinkDoNotMoveItsRanges) {
  const TestNetwork intact = make_line({{0, 2, 150'000}});
  const RangeAssignment first = ReplanCase(intact, 100'000).solve_offline();
  TestNetwork failed = intact;
  connect_routers(failed.topology, 0, 1, 1, /*is_up=*/false);
  failed.demands.push_back({1, 2, 150'000});
  ReplanCase replan(failed, 100'000);
  replan.input.loads.insert(replan.input.loads.end(), {{{kNoRouter, 0, 1}, 500}, {{0, 1, 2}, 500}});
  replan.forecast = make_steady_forecast(replan.input);
  replan.forecast.relative_error = 0.2;
  const RangeAssignment second = replan.improve_plan(first).plan.assignment;
  EXPECT_EQ(select_router_ranges(second, 0), select_router_ranges(first, 0));
}

TEST(OnlinePlanner, MovesLoadAwayFromATableThatIsAlreadyFull) {
  ReplanCase replan(make_line({{0, 2, 150'000}}), 100'000);
  replan.forecast.committed_counts[1].open = 95'000;
  const PlanImprovement improvement = replan.improve_plan(replan.solve_offline());
  EXPECT_TRUE(improvement.current.has_overflow);
  EXPECT_FALSE(improvement.plan.assessment.has_overflow);
  EXPECT_EQ(improvement.plan.assessment.evaluation.min_coverage, 1);
}

TEST(OnlinePlanner, OverloadKeepsEveryHashAssignedAndLowersThePlannedCoverage) {
  const RangeAssignment first = ReplanCase(make_line({{0, 2, 150'000}}), 100'000).solve_offline();
  const ReplanCase replan(make_line({{0, 2, 450'000}}), 100'000);
  const AssessedPlan second = replan.improve_plan(first).plan;
  EXPECT_EQ(evaluate_by_enumeration(replan.network, second.assignment).min_coverage, 1);
  EXPECT_NEAR(second.assessment.evaluation.min_coverage, 2.0 / 3, 1e-3);
  EXPECT_NEAR(second.assessment.evaluation.total_coverage, 2.0 / 3, 1e-3);
}

TEST(OnlinePlanner, ClosingAGapOfOneHashIsWorthAVersion) {
  const ReplanCase replan(make_line({{0, 2, 15'000}}), 100'000);
  RangeAssignment current = replan.solve_offline();
  for (ContextRanges& entry : current) --entry.ranges.back().end;
  const PlanImprovement improvement = replan.improve_plan(current);
  EXPECT_EQ(improvement.plan.assessment.evaluation.min_coverage, 1);
  EXPECT_GT(improvement.current.cost, improvement.plan.assessment.cost + kVersionCost);
}

TEST(OnlinePlanner, FindsAGapOfOneHashOnAnUnplannedWalk) {
  const ReplanCase replan(make_line({{0, 2, 15'000}}), 100'000);
  RangeAssignment current = replan.solve_offline();
  --std::ranges::find(current, Context{0, 1, kDiscardHop}, &ContextRanges::context)->ranges[0].end;
  const PlanImprovement improvement = replan.improve_plan(current);
  EXPECT_EQ(improvement.current.evaluation.min_coverage, 1);
  EXPECT_TRUE(improvement.current.has_gap);
  EXPECT_FALSE(improvement.plan.assessment.has_gap);
}

TEST(OnlinePlanner, MakesRoomForDiscardedFlows) {
  ReplanCase replan(make_line({{0, 2, 150'000}}), 100'000);
  const RangeAssignment first = replan.solve_offline();
  replan.input.loads.push_back({{kNoRouter, 0, kDiscardHop}, 80'000});
  replan.forecast = make_steady_forecast(replan.input);
  replan.forecast.relative_error = 0.2;
  const PlanImprovement improvement = replan.improve_plan(first);
  EXPECT_NEAR(improvement.current.evaluation.peak_utilization, 1.3, 0.01);
  EXPECT_LT(improvement.plan.assessment.evaluation.peak_utilization, 0.9);
}

TEST(OnlinePlanner, LeavesAnOverloadedLevelPlanAndNearlyReachesTheOfflinePlan) {
  const ReplanCase replan(make_network({.site_count = 24, .chord_count = 4}, 2), 50'000);
  OnlinePlanner planner({}, replan.input.routers.size(), replan.input.edge_routers, {});
  planner.set_topology(replan.network.topology);
  const PlannerOptions options{.min_coverage_cap = 0};
  const PlanImprovement first =
      replan.improve_plan(planner.plan_unknown_traffic(replan.input), options);
  const PlanImprovement second = replan.improve_plan(first.plan.assignment, options);
  const double offline_coverage = Planner().solve(replan.input).evaluation.total_coverage;
  EXPECT_LT(first.current.evaluation.total_coverage, offline_coverage - 0.05);
  EXPECT_GT(second.plan.assessment.evaluation.total_coverage, offline_coverage - 0.01);
}

TEST(OnlinePlanner, ReachesBothFiguresOfTheOfflinePlanWithItAsTarget) {
  ReplanCase replan(make_network({.site_count = 24, .chord_count = 4}, 2), 50'000);
  replan.forecast = make_steady_forecast(replan.input);
  OnlinePlanner planner({}, replan.input.routers.size(), replan.input.edge_routers, {});
  planner.set_topology(replan.network.topology);
  const Plan offline = Planner().solve(replan.input);
  const PlanImprovement improvement =
      replan.improve_plan(planner.plan_unknown_traffic(replan.input), {}, &offline.assignment);
  const PlanEvaluation& actual = improvement.plan.assessment.evaluation;
  EXPECT_LT(improvement.current.evaluation.min_coverage, offline.evaluation.min_coverage - 0.1);
  EXPECT_GT(actual.min_coverage, offline.evaluation.min_coverage - 0.01);
  EXPECT_GT(actual.total_coverage, offline.evaluation.total_coverage - 0.01);
}

TEST(OnlinePlanner, ShortSearchIsNoWorseThanATargetForFormerRoutesWithoutItsOverlaps) {
  const TestNetwork network = make_network({.site_count = 24, .chord_count = 8}, 2);
  const Plan offline = Planner().solve(ReplanCase(network, 30'000).input);
  for (size_t link_index = 0; link_index < 8; ++link_index) {
    ReplanCase replan(fail_link(network, 7 * link_index), 30'000);
    replan.forecast = make_steady_forecast(replan.input);
    OnlinePlanner planner({}, replan.input.routers.size(), replan.input.edge_routers,
                          replan.network.demands);
    planner.set_topology(replan.network.topology);
    const RangeAssignment current = planner.plan_unknown_traffic(replan.input);
    const ControlInput input{replan.input, replan.forecast, current,
                             current,      false,           &offline.assignment};
    const auto start_stage = [] {
      return [check_count = 0]() mutable { return ++check_count > 1; };
    };
    const double cost = planner.improve_plan(input, start_stage).plan.assessment.cost;
    const double repaired_cost =
        planner.remove_overlaps({replan.input, replan.forecast, offline.assignment, current})
            .assessment.cost;
    EXPECT_LE(cost, repaired_cost + 0.01) << "link " << link_index;
  }
}

// A quarter of the routers is unreachable, and one of their neighbors has a surge.
TEST(OnlinePlanner, BoundaryPlanAroundFrozenRoutersLeavesLittleForLaterSearches) {
  for (uint32_t seed = 1; seed <= 4; ++seed) {
    TestNetwork network = make_network({.site_count = 16, .chord_count = 6}, seed);
    const RangeAssignment current = ReplanCase(network, 60'000).solve_offline();
    for (Demand& demand : network.demands)
      demand.flow_count *= demand.source == network.demands[0].source ? 14 : 1;
    ReplanCase replan(network, 60'000);
    replan.forecast = make_steady_forecast(replan.input);
    for (size_t router = 1; router < replan.input.routers.size(); router += 4)
      replan.input.routers[router].mode = RouterMode::kFrozen;
    OnlinePlanner planner({}, replan.input.routers.size(), replan.input.edge_routers, {});
    planner.set_topology(network.topology);
    const PlanInput steady =
        planner.make_steady_input({replan.input, replan.forecast, current, current});
    const RangeAssignment target = Planner().solve(steady, {}, current).assignment;
    // At full size, the decision has time for a small part of a sweep.
    const AssessedPlan decided =
        planner
            .improve_plan({replan.input, replan.forecast, current, current, false, &target},
                          [] { return [] { return true; }; })
            .plan;
    AssessedPlan later = decided;
    for (int search = 0; search < 3; ++search) later = replan.improve_plan(later.assignment).plan;
    EXPECT_GT(decided.assessment.evaluation.total_coverage,
              later.assessment.evaluation.total_coverage - 0.03)
        << "seed " << seed;
  }
}

TEST(OnlinePlanner, RepairWithOverlapClosesTheGapsThatDisjointRangesMustLeave) {
  const TestNetwork network = make_network({.site_count = 24, .chord_count = 4}, 2);
  const RangeAssignment disjoint = Planner().solve(ReplanCase(network, 50'000).input).assignment;
  const PlanImprovement improvement =
      ReplanCase(network, 80'000).improve_plan(disjoint, {.allow_overlap = true});
  const PlanEvaluation actual = evaluate_by_enumeration(network, improvement.plan.assignment);
  EXPECT_LT(improvement.current.evaluation.min_coverage, 0.9);
  EXPECT_GT(actual.min_coverage, 0.99);
  EXPECT_FALSE(improvement.plan.assessment.has_overflow);
}

TEST(OnlinePlanner, RemovesAnOverlapEvenIfItsOwnersAreUnreachable) {
  ReplanCase replan(make_line({{0, 2, 15'000}}), 100'000);
  const RangeAssignment current = {{{kNoRouter, 0, 1}, get_all_hashes()},
                                   {{0, 1, 2}, get_all_hashes()}};
  OnlinePlanner planner({}, 3, replan.input.edge_routers, replan.network.demands);
  planner.set_topology(replan.network.topology);
  const ControlInput reachable{replan.input, replan.forecast, current, current};
  EXPECT_TRUE(planner.assess_current_plan(reachable).needs_repair);
  const PlanEvaluation repaired =
      evaluate_by_enumeration(replan.network, planner.remove_overlaps(reachable).assignment);
  EXPECT_FALSE(repaired.has_overlap);
  EXPECT_EQ(repaired.min_coverage, 1);

  for (const RouterId router : {1, 0}) {
    replan.input.routers[router].mode = RouterMode::kFrozen;
    const ControlInput frozen{replan.input, replan.forecast, current, current};
    EXPECT_TRUE(planner.assess_current_plan(frozen).needs_repair);
    const RangeAssignment plan = planner.remove_overlaps(frozen).assignment;
    EXPECT_FALSE(evaluate_by_enumeration(replan.network, plan).has_overlap);
    EXPECT_EQ(evaluate_by_enumeration(replan.network, plan).min_coverage, 1);
    EXPECT_EQ(select_router_ranges(plan, router), select_router_ranges(current, router));
  }
}

TEST(TrafficMatrix, LearnsLocalTrafficThatAGravityModelMisses) {
  TestNetwork network = make_network(kHierarchy, 1);
  network.demands[3].flow_count += 200'000;
  const ReplanCase replan(network, kAmpleBudget);
  OnlinePlanner planner({}, replan.input.routers.size(), replan.input.edge_routers, {});
  planner.set_topology(network.topology);
  for (int fit = 0; fit < 10; ++fit) planner.fit_traffic(replan.input.loads);
  std::map<Context, double> errors;
  double total_count = 0;
  for (const auto& [context, flow_count] : replan.input.loads) {
    errors[context] = flow_count;
    total_count += flow_count;
  }
  for (const auto& [context, flow_count] : planner.list_model_loads())
    errors[context] -= flow_count;
  double total_error = 0;
  for (const auto& [context, error] : errors) total_error += std::abs(error);
  EXPECT_LT(total_error, 0.1 * total_count);
}

TEST(FailureAnalysis, RanksTheLinkWhoseFailureLosesMostFlowsFirst) {
  // Router 3 hangs on the triangle 0-1-2. Without 0-1 or 1-2, the main demand has two tables.
  TestNetwork network{make_unlinked_routers(4), {{0, 2, 270'000}, {3, 1, 10'000}}};
  connect_routers(network.topology, 0, 1, 1);
  connect_routers(network.topology, 1, 2, 1);
  connect_routers(network.topology, 0, 2, 5);
  connect_routers(network.topology, 1, 3, 1);
  const ReplanCase intact(network, 100'000);
  const std::vector<LinkFailure> failures =
      analyze_link_failures(intact.input, intact.solve_offline(), {}, start_short_stage);
  ASSERT_EQ(failures.size(), 4);
  EXPECT_NEAR(failures[0].after_repair.total_coverage, 210.0 / 280, 0.005);
  EXPECT_NEAR(failures[1].after_repair.total_coverage, 210.0 / 280, 0.005);
  EXPECT_EQ(failures[2].link.target, 3);
  EXPECT_EQ(failures[2].unroutable_flow_count, 10'000);
  EXPECT_EQ(failures[3].link.weight, 5);
  EXPECT_EQ(failures[3].before_repair.total_coverage, 1);
}

}  // namespace
}  // namespace flowstitch::controller
