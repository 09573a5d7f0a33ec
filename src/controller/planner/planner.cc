#include "controller/planner/planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "controller/planner/evaluation.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/objective.h"
#include "controller/planner/overlap.h"
#include "controller/planner/pattern_plan.h"
#include "controller/planner/route_cache.h"

namespace flowstitch::controller {
namespace {

constexpr double kMinLimitingWeight = 0.001;
// What a plan must gain to give up protection against reroutes, or to move the whole hash space.
constexpr double kMinOverflowReduction = 0.2;
constexpr double kMinReplacementGain = 0.02;
constexpr double kMinFirstPlanGain = 1e-4;
// Lets a later solve reach full coverage although it ends slightly short of the optimum.
constexpr double kSuggestedBudgetMargin = 1.02;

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

Candidate make_level_candidate(const PlanningProblem& problem, const LevelPlan& plan) {
  std::vector<double> overloaded_budgets;
  for (size_t router = 0; router < plan.router_loads.size(); ++router) {
    const double budget = problem.get_usable_budget(router);
    overloaded_budgets.push_back(plan.router_loads[router] > budget ? std::max(budget, 1.0) : 0);
  }
  return make_candidate(problem, compute_level_ranges(problem, plan), overloaded_budgets);
}

double compute_score(const PlanningProblem& problem, const Candidate& candidate) {
  return kMinCoverageWeight *
             std::min(candidate.evaluation.min_coverage, problem.options.min_coverage_cap) +
         candidate.evaluation.total_coverage;
}

// Relaxes the order of the levels only as far as that reduces overflow.
LevelPlan solve_best_levels(const PlanningProblem& problem,
                            const std::optional<VertexLevels>& current) {
  const auto get_overflow = [&](const LevelPlan& plan) {
    return problem.is_load_transient() ? plan.open_epoch_overflow_count : plan.overflow_count;
  };
  LevelPlan best = solve_levels(problem, OrderScope::kAllTransit, current);
  for (const OrderScope scope : {OrderScope::kRouted, OrderScope::kNone}) {
    if (get_overflow(best) == 0 || problem.is_expired()) break;
    if (scope == OrderScope::kNone && !problem.options.allow_overlap) break;
    LevelPlan relaxed = solve_levels(problem, scope, current);
    if (get_overflow(relaxed) < (1 - kMinOverflowReduction) * get_overflow(best)) {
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

std::optional<Candidate> make_pattern_candidate(const PlanningProblem& problem,
                                                std::optional<PatternPlan> plan) {
  if (!plan) return std::nullopt;
  return make_candidate(problem, std::move(plan->ranges), std::move(plan->budget_prices));
}

// For a problem whose current ranges are a level plan, or absent.
Candidate plan_from_levels(const PlanningProblem& problem, RouteCache& routes,
                           const std::optional<VertexLevels>& current) {
  const LevelPlan level_plan = solve_best_levels(problem, current);
  Candidate levels = make_level_candidate(problem, level_plan);
  if (levels.evaluation.min_coverage >= kFullCoverage) return levels;
  const ConflictGraph* conflicts = routes.get_conflicts(problem.deadline_check);
  if (conflicts == nullptr) return levels;
  std::optional<Candidate> patterns =
      make_pattern_candidate(problem, solve_patterns(problem, *conflicts, level_plan.levels));
  const double min_score =
      compute_score(problem, levels) + (current ? kMinReplacementGain : kMinFirstPlanGain);
  return std::move(patterns && compute_score(problem, *patterns) > min_score ? *patterns : levels);
}

Candidate plan_from_patterns(const PlanningProblem& problem, RouteCache& routes) {
  const auto solve_level_candidate = [&] {
    return make_level_candidate(problem, solve_best_levels(problem, std::nullopt));
  };
  // A change to levels moves most hashes, which is not worthwhile for a transient load.
  std::optional<Candidate> levels;
  if (!problem.is_load_transient()) levels = solve_level_candidate();
  if (levels && levels->evaluation.min_coverage >= kFullCoverage) return std::move(*levels);
  // Patterns that are in force need their repair even after the deadline.
  const ConflictGraph* conflicts = routes.get_conflicts({});
  std::optional<Candidate> patterns;
  if (conflicts != nullptr) {
    patterns = make_pattern_candidate(problem, resolve_patterns(problem, *conflicts));
  }
  if (!patterns) return levels ? std::move(*levels) : solve_level_candidate();
  const double min_score = compute_score(problem, *patterns) + kMinReplacementGain;
  return std::move(levels && compute_score(problem, *levels) > min_score ? *levels : *patterns);
}

}  // namespace

class Planner::Implementation {
 public:
  PlannerOptions options;
  RouteCache routes;
};

Planner::Planner(const PlannerOptions& options)
    : implementation_(std::make_unique<Implementation>()) {
  implementation_->options = options;
}

Planner::~Planner() = default;

Plan Planner::solve(const PlanInput& input, const RangeAssignment& current,
                    const DeadlineCheck& is_expired, const DeadlineCheck& is_half_expired) {
  const PlanningProblem problem(implementation_->routes.get_graph(input), input, current,
                                implementation_->options, is_expired, is_half_expired);
  const std::optional<VertexLevels> levels = infer_levels(problem);
  Candidate best = levels || current.empty()
                       ? plan_from_levels(problem, implementation_->routes, levels)
                       : plan_from_patterns(problem, implementation_->routes);
  Plan plan{.evaluation = best.evaluation,
            .moved_share = compute_moved_share(problem, best.ranges),
            .limiting_routers = rank_limiting_routers(best),
            .is_converged = !problem.is_expired()};
  plan.assignment = list_ranges(problem.graph, std::move(best.ranges));
  return plan;
}

PlanEvaluation Planner::evaluate(const PlanInput& input, const RangeAssignment& assignment) {
  const PlanningProblem problem(implementation_->routes.get_graph(input), input, assignment,
                                implementation_->options, {});
  return evaluate_ranges(problem, problem.current_ranges);
}

std::vector<double> Planner::compute_full_coverage_budgets(const PlanInput& input,
                                                           const DeadlineCheck& is_expired) {
  PlanInput steady_input{input.topology, input.edge_routers, input.loads, input.routers};
  for (RouterCapacity& capacity : steady_input.routers) capacity.used_record_count = 0;
  const PlanningProblem problem(implementation_->routes.get_graph(input), steady_input, {},
                                implementation_->options, is_expired);
  std::vector<double> budgets = solve_best_levels(problem, std::nullopt).router_loads;
  for (size_t router = 0; router < budgets.size(); ++router) {
    const double budget = input.routers[router].record_budget;
    budgets[router] =
        budgets[router] > budget ? std::ceil(kSuggestedBudgetMargin * budgets[router]) : budget;
  }
  return budgets;
}

std::vector<ContextLoad> Planner::compute_context_loads(const Topology& topology,
                                                        std::span<const Demand> demands) {
  return implementation_->routes.compute_context_loads(topology, demands);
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
