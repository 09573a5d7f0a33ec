#include "controller/planner/online_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/invariant.h"
#include "controller/planner/input_checks.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/overlap.h"
#include "controller/planner/slice_search.h"

namespace flowstitch::controller {
namespace {

// Under a pattern plan, a level plan must be solved from scratch, and rarely wins.
constexpr uint32_t kSolvesPerLevelTrial = 4;
// A plan with less than this share of another one's cost is better even if a surge ends early.
constexpr double kDecisiveCostRatio = 0.5;
// In a new overload, a level plan with less than this share of the present cost is published at
// once.
constexpr double kUrgentCostRatio = 0.95;
// The traffic matrix values gaps, so a plan without any needs only one iteration per fit.
constexpr int kLossyFitIterationCount = 3;

// The unknown load of a transit router is a sum over its n edge neighbors, so its relative error is
// sqrt(n) times smaller than theirs, and it needs that much less headroom.
void scale_budgets_by_certainty(std::span<const RouterId> edge_routers, PlanInput& network) {
  std::vector<double> neighbor_counts(network.routers.size());
  for (const Link& link : network.topology.links) {
    if (std::ranges::binary_search(edge_routers, link.source) &&
        !std::ranges::binary_search(edge_routers, link.target)) {
      ++neighbor_counts[link.target];
    }
  }
  for (size_t router = 0; router < neighbor_counts.size(); ++router) {
    network.routers[router].record_budget *= std::sqrt(std::max(neighbor_counts[router], 1.0));
  }
}

}  // namespace

// Keeps the cheapest valid plan of those that it is given.
class OnlinePlanner::PlanSelection {
 public:
  explicit PlanSelection(const ControlObjective& objective) : objective_(&objective) {}

  // Returns true if `ranges` is the new cheapest plan.
  bool add_ranges(RangesByContext ranges) {
    const PlanningProblem& problem = objective_->get_problem();
    restore_frozen_ranges(problem, ranges);
    PlanAssessment assessment = objective_->assess_ranges(ranges);
    if (assessment.evaluation.has_overlap && !problem.options.allow_overlap) return false;
    if (has_plan() && assessment.cost >= assessment_.cost) return false;
    ranges_ = std::move(ranges);
    assessment_ = std::move(assessment);
    return true;
  }

  // Without allow_overlap, gives up protection against reroutes only while tables overflow.
  void add_level_plans(const std::optional<VertexLevels>& current, const StageTimer& start_stage) {
    const PlanningProblem& problem = objective_->get_problem();
    const auto add_scope = [&](OrderScope scope) {
      add_ranges(compute_level_ranges(problem, solve_levels(problem, objective_->get_cost_model(),
                                                            scope, current, start_stage())));
    };
    add_scope(OrderScope::kAllTransit);
    if (problem.options.allow_overlap) {
      add_scope(OrderScope::kNone);
    } else if (!has_lossless_plan()) {
      add_scope(OrderScope::kRouted);
    }
  }

  bool has_plan() const { return !ranges_.empty(); }
  bool has_lossless_plan() const {
    return has_plan() && !assessment_.has_overflow &&
           assessment_.evaluation.min_coverage >= kFullCoverage;
  }
  double get_cost() const { return has_plan() ? assessment_.cost : HUGE_VAL; }
  const ControlObjective& get_objective() const { return *objective_; }
  const RangesByContext& get_ranges() const { return ranges_; }
  const PlanAssessment& get_assessment() const { return assessment_; }

 private:
  const ControlObjective* objective_;
  RangesByContext ranges_;
  PlanAssessment assessment_;
};

OnlinePlanner::OnlinePlanner(const PlannerOptions& options, size_t router_count,
                             std::vector<RouterId> edge_routers,
                             std::span<const Demand> prior_demands)
    : options_(options),
      edge_routers_(std::move(edge_routers)),
      matrix_(router_count, prior_demands) {}

void OnlinePlanner::set_topology(const Topology& topology) {
  if (!model_counts_.empty() && topology.links == get_graph().get_links()) return;
  routes_.get_graph(topology, {edge_routers_, edge_routers_});
  update_model();
}

void OnlinePlanner::fit_traffic(std::span<const ContextLoad> loads) {
  matrix_.fit_loads(get_graph(), index_routed_loads(get_graph(), loads),
                    has_lossless_result_ ? 1 : kLossyFitIterationCount);
  update_model();
}

void OnlinePlanner::update_model() {
  model_counts_ = matrix_.route_flows(get_graph());
  paths_ = draw_path_sample(get_graph(), routes_.get_latest_routing(), matrix_);
}

std::vector<ContextLoad> OnlinePlanner::list_model_loads() const {
  return list_context_loads(get_graph(), model_counts_);
}

RangeAssignment OnlinePlanner::plan_unknown_traffic(PlanInput network) {
  const TrafficMatrix assumed(network.routers.size(),
                              make_uniform_demands(network.routers, edge_routers_));
  network.loads = list_context_loads(get_graph(), assumed.route_flows(get_graph()));
  scale_budgets_by_certainty(edge_routers_, network);
  const PlanningProblem problem(get_graph(), network, {}, options_, {});
  const VertexLevels levels = solve_levels(problem, make_steady_cost_model(problem),
                                           OrderScope::kAllTransit, std::nullopt, {});
  return list_ranges(get_graph(), compute_level_ranges(problem, levels));
}

PlanAssessment OnlinePlanner::assess_current_plan(const ControlInput& input) {
  check_plan_input(input.network);
  const PlanningProblem problem(get_graph(), input.network, input.current, options_, {});
  return ControlObjective(problem, input.forecast, input.held, model_counts_, paths_)
      .assess_ranges(problem.current_ranges);
}

bool OnlinePlanner::add_pattern_plans(const PlanAssessment& current, const StageTimer& start_stage,
                                      PlanSelection& selection) {
  const ConflictGraph* conflicts = routes_.get_conflicts({});
  if (conflicts == nullptr) return true;
  const PlanningProblem& problem = selection.get_objective().get_problem();
  bool has_earlier_repair = false;
  if (!last_search_result_.empty()) {
    RangesByContext earlier = index_ranges(get_graph(), last_search_result_);
    clear_excluded_ranges(problem, earlier);
    const bool is_cheapest =
        earlier != problem.current_ranges && selection.add_ranges(std::move(earlier));
    has_earlier_repair = is_cheapest && current.evaluation.has_overlap;
  }

  const bool starts_from_current = current.cost <= selection.get_cost() && !has_earlier_repair;
  const PlanAssessment start = starts_from_current ? current : selection.get_assessment();
  RangesByContext ranges =
      search_slices(selection.get_objective(), *conflicts,
                    starts_from_current ? problem.current_ranges : selection.get_ranges(),
                    solve_count_, start_stage());
  last_search_result_ = list_ranges(get_graph(), ranges);
  selection.add_ranges(std::move(ranges));
  const bool was_repair = start.evaluation.has_overlap && !options_.allow_overlap;
  return !was_repair && start.cost - selection.get_cost() <= kVersionCost;
}

PlanImprovement OnlinePlanner::improve_plan(const ControlInput& input,
                                            const StageTimer& start_stage) {
  check_plan_input(input.network);
  fit_traffic(input.network.loads);
  const PlanningProblem problem(get_graph(), input.network, input.current, options_, {});
  const ControlObjective objective(problem, input.forecast, input.held, model_counts_, paths_);
  PlanImprovement improvement{.current = objective.assess_ranges(problem.current_ranges)};

  PlanSelection selection(objective);
  const std::optional<VertexLevels> levels = infer_levels(problem);
  if (++solve_count_ % kSolvesPerLevelTrial == 0 || levels || options_.allow_overlap ||
      problem.total_flow_count < 1) {
    selection.add_level_plans(levels, start_stage);
  }
  // In a surge every delay loses flows, so a level plan that helps is not held back for a search.
  // The next solve can still refine it.
  const double sufficient_ratio = input.is_overload_recent ? kUrgentCostRatio : kDecisiveCostRatio;
  const bool are_levels_sufficient =
      levels && (selection.has_lossless_plan() ||
                 selection.get_cost() < sufficient_ratio * improvement.current.cost);
  improvement.is_converged = selection.has_lossless_plan();
  if (!are_levels_sufficient) {
    PlanSelection extended = selection;
    improvement.is_converged = add_pattern_plans(improvement.current, start_stage, extended);
    // A pattern plan spends every free slot on moves, which a short surge does not repay.
    const double max_ratio = levels && input.is_overload_recent ? kDecisiveCostRatio : 1;
    if (extended.get_cost() < max_ratio * selection.get_cost()) selection = std::move(extended);
  }
  if (!selection.has_plan()) selection.add_level_plans(levels, start_stage);
  CHECK_INVARIANT(selection.has_plan(), "a level plan for {} routers has overlapping ranges",
                  input.network.routers.size());
  has_lossless_result_ = selection.get_assessment().evaluation.min_coverage >= kFullCoverage;
  improvement.plan = {list_ranges(get_graph(), selection.get_ranges()), selection.get_assessment()};
  return improvement;
}

}  // namespace flowstitch::controller
