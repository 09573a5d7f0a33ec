#include "controller/planner/planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/base/hash_ranges.h"
#include "controller/planner/evaluation.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/objective.h"
#include "controller/planner/overlap.h"
#include "controller/planner/pattern_plan.h"
#include "controller/planner/route_cache.h"
#include "controller/planner/slice_layout.h"
#include "controller/planner/slice_plan.h"
#include "controller/planner/upper_bound.h"

namespace flowstitch::controller {
namespace {

constexpr double kMinLimitingWeight = 0.001;
// What a plan must gain to give up protection against reroutes.
constexpr double kMinOverflowReduction = 0.2;
constexpr double kMinPatternGain = 1e-4;
// For continuing from the caller's start. The rest of the time is for a fresh search.
constexpr double kRefinementTimeShare = 0.4;
// Lets a later solve reach full coverage although it ends slightly short of the optimum.
constexpr double kSuggestedBudgetMargin = 1.02;

struct LevelPlan {
  VertexLevels levels;
  std::vector<double> router_loads;
  double overflow_count = 0;  // Records above the budgets.
};

struct Candidate {
  RangesByContext ranges;
  PlanEvaluation evaluation;
  std::vector<double> limiting_weights;  // By router.
};

Candidate make_candidate(const PlanningProblem& problem, RangesByContext ranges,
                         std::vector<double> limiting_weights) {
  restore_frozen_ranges(problem, ranges);
  PlanEvaluation evaluation = evaluate_ranges(problem, ranges);
  return {std::move(ranges), std::move(evaluation), std::move(limiting_weights)};
}

// Trimming the middle keeps both ends, from which infer_levels recovers the levels. Whole levels
// keep the number of distinct bounds small, to which the time of an evaluation is proportional.
HashRanges trim_ranges(const HashRanges& ranges, double kept_share) {
  HashRanges trimmed;
  for (const auto& [begin, end] : ranges) {
    const auto half_width =
        static_cast<uint64_t>(static_cast<double>(end - begin) * kept_share / 2) / kHashesPerLevel *
        kHashesPerLevel;
    trimmed.insert(trimmed.end(), {{begin, begin + half_width}, {end - half_width, end}});
  }
  return normalize_ranges(std::move(trimmed));
}

// Shrinks the ranges of each router whose load exceeds its budget.
Candidate make_trimmed_candidate(const PlanningProblem& problem, RangesByContext ranges,
                                 const std::vector<double>& router_loads) {
  std::vector<double> overloaded_budgets;
  for (size_t router = 0; router < router_loads.size(); ++router) {
    const double budget = problem.get_usable_budget(router);
    overloaded_budgets.push_back(router_loads[router] > budget ? std::max(budget, 1.0) : 0);
  }
  for (ContextId id = 0; id < ranges.size(); ++id) {
    const RouterId router = problem.graph.get_router(id);
    if (overloaded_budgets[router] == 0) continue;
    ranges[id] = trim_ranges(ranges[id], problem.get_usable_budget(router) / router_loads[router]);
  }
  return make_candidate(problem, std::move(ranges), overloaded_budgets);
}

LevelPlan solve_level_plan(const PlanningProblem& problem, const CostModel& costs,
                           OrderScope scope) {
  LevelPlan plan{solve_levels(problem, costs, scope, std::nullopt, problem.deadline_check)};
  plan.router_loads = compute_level_loads(problem, plan.levels);
  for (size_t router = 0; router < plan.router_loads.size(); ++router) {
    plan.overflow_count +=
        std::max(0.0, plan.router_loads[router] - problem.get_usable_budget(router));
  }
  return plan;
}

// Relaxes the order of the levels only as far as that reduces overflow.
LevelPlan solve_best_levels(const PlanningProblem& problem) {
  const CostModel costs = make_steady_cost_model(problem);
  LevelPlan best = solve_level_plan(problem, costs, OrderScope::kAllTransit);
  for (const OrderScope scope : {OrderScope::kRouted, OrderScope::kNone}) {
    if (best.overflow_count == 0 || problem.is_expired()) break;
    if (scope == OrderScope::kNone && !problem.options.allow_overlap) break;
    LevelPlan relaxed = solve_level_plan(problem, costs, scope);
    if (relaxed.overflow_count < (1 - kMinOverflowReduction) * best.overflow_count) {
      best = std::move(relaxed);
    }
  }
  return best;
}

std::vector<LimitingRouter> rank_limiting_routers(const Candidate& candidate) {
  const std::vector<double>& weights = candidate.limiting_weights;
  const double sum = std::reduce(weights.begin(), weights.end());
  std::vector<LimitingRouter> routers;
  if (candidate.evaluation.min_coverage >= kFullCoverage &&
      candidate.evaluation.peak_utilization * kFullCoverage <= 1) {
    return routers;
  }
  for (RouterId router = 0; router < weights.size(); ++router) {
    if (weights[router] > kMinLimitingWeight * sum) {
      routers.push_back({router, weights[router] / sum});
    }
  }
  std::ranges::stable_sort(routers, std::greater{}, &LimitingRouter::weight);
  return routers;
}

std::vector<double> suggest_budgets(const PlanInput& input, std::vector<double> loads) {
  for (size_t router = 0; router < loads.size(); ++router) {
    const double budget = input.routers[router].record_budget;
    loads[router] =
        loads[router] > budget ? std::ceil(kSuggestedBudgetMargin * loads[router]) : budget;
  }
  return loads;
}

// With overlap, the search begins with cuts, which are slow to improve and cannot become patterns.
Candidate solve_without_overlap(PlanningProblem problem, const SolveClock& clock,
                                RouteCache& routes) {
  problem.options.allow_overlap = false;
  const RangesByContext start = compute_level_ranges(problem, solve_best_levels(problem).levels);
  SlicePlan plan = solve_slices(problem, clock, routes, start, /*is_start_refined=*/false);
  assign_spare_ranges(problem, plan.ranges);
  return make_candidate(problem, std::move(plan.ranges), std::move(plan.budget_values));
}

Candidate find_best_candidate(const PlanningProblem& problem, const LevelPlan& level_plan,
                              const SolveClock& clock, RouteCache& routes) {
  const RangesByContext ranges = compute_level_ranges(problem, level_plan.levels);
  Candidate best = make_trimmed_candidate(problem, ranges, level_plan.router_loads);
  if (best.evaluation.min_coverage >= kFullCoverage) return best;
  const ConflictGraph* conflicts = routes.get_conflicts(problem.deadline_check);
  if (conflicts == nullptr) return best;
  const auto is_better = [&](const Candidate& candidate, const Candidate& other) {
    return compute_plan_score(candidate.evaluation, problem.options) >
           compute_plan_score(other.evaluation, problem.options) + kMinPatternGain;
  };
  const auto solve_slice_candidate = [&](const RangesByContext& start, bool is_start_refined) {
    const SolveClock stage = clock.start_stage(is_start_refined ? kRefinementTimeShare : 1);
    SlicePlan plan = solve_slices(problem, stage, routes, start, is_start_refined);
    assign_spare_ranges(problem, plan.ranges);
    return make_candidate(problem, std::move(plan.ranges), std::move(plan.budget_values));
  };
  const bool has_pattern_start = problem.has_current_ranges && !infer_levels(problem);
  if (problem.options.allow_overlap && !has_pattern_start) {
    Candidate disjoint = solve_without_overlap(problem, clock.start_stage(0.5), routes);
    if (is_better(disjoint, best)) best = std::move(disjoint);
  }
  Candidate slices =
      solve_slice_candidate(has_pattern_start ? problem.current_ranges : ranges, has_pattern_start);
  // Small steps cannot undo the structure of a start that was made for other loads.
  if (has_pattern_start && !problem.is_expired()) {
    Candidate fresh = solve_slice_candidate(ranges, false);
    if (is_better(fresh, slices)) slices = std::move(fresh);
  }
  const SliceMasks start = round_to_slices(std::span(slices.ranges).first(conflicts->size()),
                                           problem.graph.get_threads());
  if (is_better(slices, best)) best = std::move(slices);
  // The simplex solver lays out all slices anew, so it cannot keep the ranges of frozen routers.
  if (problem.is_expired() ||
      std::ranges::count(problem.input.routers, RouterMode::kFrozen, &RouterCapacity::mode) > 0) {
    return best;
  }
  if (std::optional<PatternPlan> plan = solve_patterns(problem, clock, *conflicts, start)) {
    Candidate exact =
        make_candidate(problem, std::move(plan->ranges), std::move(plan->budget_prices));
    if (is_better(exact, best)) best = std::move(exact);
  }
  return best;
}

}  // namespace

Planner::Planner(const PlannerOptions& options)
    : options_(options), routes_(std::make_shared<RouteCache>(options.thread_count)) {}

Planner Planner::make_variant(double min_coverage_cap, bool allow_overlap) const {
  Planner variant = *this;
  variant.options_.min_coverage_cap = min_coverage_cap;
  variant.options_.allow_overlap = allow_overlap;
  return variant;
}

Plan Planner::solve(const PlanInput& input, const SolveTimer& start_timer,
                    const RangeAssignment& start) {
  const SolveClock clock(start_timer);
  const PlanningProblem problem(routes_->get_graph(input), input, start, options_,
                                clock.get_deadline());
  const LevelPlan level_plan = solve_best_levels(problem);
  Candidate best = find_best_candidate(problem, level_plan, clock, *routes_);
  Plan plan{.evaluation = best.evaluation,
            .limiting_routers = rank_limiting_routers(best),
            .full_coverage_budgets = suggest_budgets(input, level_plan.router_loads),
            .is_converged = !problem.is_expired()};
  plan.assignment = list_ranges(problem.graph, std::move(best.ranges));
  return plan;
}

CoverageBound Planner::compute_upper_bound(const PlanInput& input, const SolveTimer& start_timer) {
  const SolveClock clock(start_timer);
  return bound_coverage({routes_->get_graph(input), input, {}, options_, {}}, clock);
}

PlanEvaluation Planner::evaluate(const PlanInput& input, const RangeAssignment& assignment) {
  const PlanningProblem problem(routes_->get_graph(input), input, assignment, options_, {});
  return evaluate_ranges(problem, problem.current_ranges);
}

std::vector<double> Planner::compute_full_coverage_budgets(const PlanInput& input,
                                                           const DeadlineCheck& is_expired) {
  const PlanningProblem problem(routes_->get_graph(input), input, {}, options_, is_expired);
  return suggest_budgets(input, solve_best_levels(problem).router_loads);
}

std::vector<ContextLoad> Planner::compute_context_loads(const Topology& topology,
                                                        std::span<const Demand> demands) {
  return routes_->compute_context_loads(topology, demands);
}

double compute_plan_score(const PlanEvaluation& evaluation, const PlannerOptions& options) {
  return kWorstPathWeight * std::min(evaluation.min_coverage, options.min_coverage_cap) +
         evaluation.total_coverage;
}

std::vector<Demand> make_uniform_demands(std::span<const RouterCapacity> routers,
                                         std::span<const RouterId> edge_routers) {
  double total_flow_count = 0;
  for (const RouterCapacity& capacity : routers) {
    total_flow_count += kAssumedUtilization * capacity.record_budget;
  }
  const auto pair_count = static_cast<double>(edge_routers.size() * (edge_routers.size() - 1));
  std::vector<Demand> demands;
  for (const RouterId source : edge_routers) {
    for (const RouterId target : edge_routers) {
      if (source != target) demands.push_back({source, target, total_flow_count / pair_count});
    }
  }
  return demands;
}

std::vector<RouterId> list_edge_routers(std::span<const Demand> demands) {
  std::vector<uint8_t> is_named;
  for (const Demand& demand : demands) {
    const size_t last_router = std::max(demand.source, demand.target);
    if (last_router >= is_named.size()) is_named.resize(last_router + 1);
    is_named[demand.source] = is_named[demand.target] = 1;
  }
  std::vector<RouterId> routers;
  for (size_t router = 0; router < is_named.size(); ++router) {
    if (is_named[router]) routers.push_back(router);
  }
  return routers;
}

}  // namespace flowstitch::controller
