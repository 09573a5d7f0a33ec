#include "controller/planner/online_planner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/hash_ranges.h"
#include "common/base/invariant.h"
#include "common/protocol/range_table.h"
#include "controller/planner/input_checks.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/overlap.h"
#include "controller/planner/slice_search.h"

namespace flowstitch::controller {
namespace {

// A plan that saves this share of another one's missing flows is better even if a surge ends early.
constexpr double kDecisiveSaving = 0.5;
// In a new overload, a level plan that saves this share is published at once.
constexpr double kUrgentSaving = 0.05;
// The room that the linear program leaves in a table, in standard deviations of random arrivals.
constexpr double kBudgetMarginDeviationCount = 4;
constexpr double kMaxBudgetMargin = 0.1;  // As a share of the budget.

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
  explicit PlanSelection(const ControlObjective& objective, DeadlineCheck is_preempted = {})
      : objective_(&objective), is_preempted_(std::move(is_preempted)) {}

  // The selection is then incomplete.
  bool is_preempted() const { return is_preempted_ && is_preempted_(); }

  // Returns false if `ranges` are empty or not valid. They must save `min_saving`, as in
  // saves_share, to replace an earlier plan.
  bool add_ranges(RangesByContext ranges, double min_saving = 0) {
    if (ranges.empty()) return false;
    const PlanningProblem& problem = objective_->get_problem();
    restore_frozen_ranges(problem, ranges);
    IndexedRanges indexed(problem.graph, std::move(ranges));
    const bool is_overlapping = has_overlap(problem.graph, indexed);
    if (is_overlapping && !problem.options.allow_overlap) return false;
    PlanAssessment assessment = objective_->assess_ranges(indexed, is_overlapping);
    if (has_plan() &&
        assessment.cost >= assessment_.cost - min_saving * assessment_.get_flow_cost()) {
      return true;
    }
    ranges_ = indexed.take_ranges();
    assessment_ = std::move(assessment);
    return true;
  }

  void add_levels(OrderScope scope, const std::optional<VertexLevels>& current,
                  const DeadlineCheck& is_expired) {
    const PlanningProblem& problem = objective_->get_problem();
    const VertexLevels levels =
        solve_levels(problem, objective_->get_cost_model(), scope, current, is_expired);
    if (!is_preempted()) add_ranges(compute_level_ranges(problem, levels));
  }

  // Without allow_overlap, gives up protection against reroutes only while tables overflow.
  void add_level_plans(const std::optional<VertexLevels>& current, const StageTimer& start_stage) {
    add_levels(OrderScope::kAllTransit, current, start_stage());
    if (is_preempted()) return;
    if (objective_->get_problem().options.allow_overlap) {
      add_levels(OrderScope::kNone, current, start_stage());
    } else if (!has_lossless_plan()) {
      add_levels(OrderScope::kRouted, current, start_stage());
    }
  }

  AssessedPlan take_plan() {
    const ContextGraph& graph = objective_->get_problem().graph;
    CHECK_INVARIANT(has_plan(), "a level plan for {} routers has overlapping ranges",
                    graph.get_router_count());
    return {list_ranges(graph, std::exchange(ranges_, {})), assessment_};
  }

  bool has_plan() const { return !ranges_.empty(); }
  bool has_lossless_plan() const { return has_plan() && assessment_.is_lossless(); }
  double get_cost() const { return has_plan() ? assessment_.cost : HUGE_VAL; }
  // True if it saves at least `share` of the flows that `other` misses, or the equivalent.
  bool saves_share(const PlanAssessment& other, double share) const {
    return get_cost() < other.cost - share * other.get_flow_cost();
  }
  // True if it misses fewer flows than `other`, but lowers the worst path by more than that is
  // worth. The level solver ignores that path, so a slice search may then do better than both.
  bool loses_by_worst_path(const PlanAssessment& other) const {
    return assessment_.get_flow_cost() < other.get_flow_cost() && assessment_.cost >= other.cost;
  }
  const RangesByContext& get_ranges() const { return ranges_; }

 private:
  const ControlObjective* objective_;
  DeadlineCheck is_preempted_;
  RangesByContext ranges_;
  PlanAssessment assessment_;
};

OnlinePlanner::OnlinePlanner(const PlannerOptions& options, size_t router_count,
                             std::vector<RouterId> edge_routers,
                             std::span<const Demand> prior_demands)
    : options_(options),
      edge_routers_(std::move(edge_routers)),
      routes_(options.thread_count),
      matrix_(router_count, prior_demands) {}

void OnlinePlanner::set_topology(const Topology& topology) {
  if (!model_counts_.empty() && topology.links == get_graph().get_links()) return;
  routes_.get_graph(topology, {edge_routers_, edge_routers_});
  update_model();
}

void OnlinePlanner::fit_traffic(std::span<const ContextLoad> loads) {
  matrix_.fit_loads(get_graph(), index_routed_loads(get_graph(), loads), /*iteration_count=*/1);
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

PlanInput OnlinePlanner::make_steady_input(const ControlInput& input) const {
  PlanInput steady = input.network;
  for (RouterCapacity& capacity : steady.routers) {
    capacity.record_budget -=
        std::min(kBudgetMarginDeviationCount * std::sqrt(capacity.record_budget),
                 kMaxBudgetMargin * capacity.record_budget);
  }
  for (const auto& [context, flow_count] : steady.loads) {
    const ContextId id = get_graph().find_context(context);
    if (id < get_graph().get_routed_count() || id == kNoContext) continue;
    double& budget = steady.routers[context.router].record_budget;
    budget = std::max(
        budget - flow_count * compute_hash_share(find_context_ranges(input.current, context)), 0.0);
  }
  // No plan covers these flows, so they must not hold the minimum at 0.
  std::erase_if(steady.loads, [&](const ContextLoad& load) {
    return load.context.previous == kNoRouter && load.context.next == kNoRouter &&
           steady.routers[load.context.router].mode == RouterMode::kExcluded;
  });
  return steady;
}

const IndexedRanges& OnlinePlanner::index_plan(const RangeAssignment& assignment) {
  current_.assign_ranges(get_graph(), assignment);
  return current_;
}

PlanningProblem OnlinePlanner::make_problem(const ControlInput& input) {
  check_plan_input(input.network);
  held_.assign_ranges(get_graph(), input.held);
  return {get_graph(), input.network, index_plan(input.current).share_ranges(), options_};
}

PlanAssessment OnlinePlanner::assess_current_plan(const ControlInput& input) {
  const PlanningProblem problem = make_problem(input);
  return assess_current_ranges({problem, input.forecast, held_, model_counts_, paths_});
}

PlanAssessment OnlinePlanner::assess_current_ranges(const ControlObjective& objective) const {
  return objective.assess_ranges(current_, has_overlap(get_graph(), current_));
}

AssessedPlan OnlinePlanner::remove_overlaps(const ControlInput& input) {
  const PlanningProblem problem = make_problem(input);
  const ControlObjective objective(problem, input.forecast, held_, model_counts_, paths_);
  PlanSelection selection(objective);
  const std::optional<VertexLevels> levels = infer_levels(problem);
  selection.add_ranges(repair_slices(objective, routes_, problem.current_ranges));
  if (levels || !selection.has_plan()) {
    selection.add_levels(OrderScope::kRouted, levels, [] { return true; });
  }
  return selection.take_plan();
}

PlanImprovement OnlinePlanner::improve_plan(const ControlInput& input,
                                            const StageTimer& start_stage) {
  const PlanningProblem problem = make_problem(input);
  fit_traffic(input.network.loads);
  const ControlObjective objective(problem, input.forecast, held_, model_counts_, paths_);
  PlanImprovement improvement{.current = assess_current_ranges(objective)};
  PlanSelection selection(objective, input.is_preempted);
  if (selection.is_preempted()) return improvement;

  const std::optional<VertexLevels> levels = infer_levels(problem);
  // Under a pattern plan, a level plan moves most flows, which pays only at an epoch boundary.
  if (levels || input.target != nullptr || input.tries_level_plans ||
      problem.total_flow_count < 1) {
    selection.add_level_plans(levels, start_stage);
  }
  // In a surge every delay loses flows, so a level plan that helps is not held back for a search.
  // The next solve can still refine it.
  const double sufficient_saving = input.is_overload_recent ? kUrgentSaving : kDecisiveSaving;
  const bool are_levels_sufficient =
      (selection.has_lossless_plan() && !selection.loses_by_worst_path(improvement.current)) ||
      (input.target == nullptr && selection.saves_share(improvement.current, sufficient_saving));
  if (selection.is_preempted()) return improvement;
  const auto search_from = [&](const RangesByContext& start) {
    return search_slices(objective, routes_, start, ++solve_count_, start_stage,
                         input.is_preempted);
  };
  if (!are_levels_sufficient && input.target != nullptr) {
    RangesByContext target = index_ranges(get_graph(), *input.target);
    selection.add_ranges(search_from(target));
    clear_excluded_ranges(problem, target);
    // A short search fills the target's gaps and has no time left to undo the overflow of that.
    if (!selection.add_ranges(target))
      selection.add_ranges(repair_slices(objective, routes_, target));
  } else if (!are_levels_sufficient) {
    const bool is_current_cheapest = improvement.current.cost <= selection.get_cost();
    const RangesByContext& start =
        is_current_cheapest ? problem.current_ranges : selection.get_ranges();
    // A pattern plan spends every free slot on moves, which a short surge does not repay.
    selection.add_ranges(search_from(start),
                         levels && input.is_overload_recent ? kDecisiveSaving : 0);
  }
  if (!selection.has_plan() && !selection.is_preempted())
    selection.add_level_plans(levels, start_stage);
  if (selection.is_preempted()) return improvement;
  const bool is_lossless = selection.has_lossless_plan();
  improvement.plan = selection.take_plan();
  improvement.restores_levels =
      !levels && input.target != nullptr && is_lossless &&
      infer_levels(
          PlanningProblem(get_graph(), input.network, improvement.plan.assignment, options_, {}));
  improvement.is_converged = is_lossless || input.target != nullptr;
  return improvement;
}

}  // namespace flowstitch::controller
