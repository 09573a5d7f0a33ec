#include "controller/planner/online_planner.h"

#include <algorithm>
#include <utility>

#include "common/base/invariant.h"
#include "common/base/log.h"
#include "common/base/time.h"
#include "controller/planner/input_checks.h"
#include "controller/planner/level_plan.h"
#include "controller/planner/overlap.h"
#include "controller/planner/slice_search.h"

namespace flowstitch::controller {
namespace {

// Under a pattern plan, a level plan must be solved from scratch, and rarely wins.
constexpr uint32_t kSolvesPerLevelTrial = 4;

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
    network.routers[router].record_budget *=
        std::sqrt(std::max(neighbor_counts[router] * TUNE("TRANSIT", 1), 1.0));
  }
}

// Keeps the cheapest of the plans that it is given.
class PlanSelection {
 public:
  explicit PlanSelection(const ControlObjective& objective) : objective_(objective) {}

  // Returns true if `ranges` is the new cheapest plan.
  bool add_ranges(RangesByContext ranges, const char* name) {
    restore_frozen_ranges(objective_.get_problem(), ranges);
    PlanAssessment assessment = objective_.assess_ranges(ranges);
    if (TUNE("TRACE", 0) != 0)
      log_info(
          "  {} cost {:.5f} total {:.4f} min {:.3f} peak {:.2f} moved {:.4f} overlap {} cpu {}",
          name, assessment.cost, assessment.evaluation.total_coverage,
          assessment.evaluation.min_coverage, assessment.evaluation.peak_utilization,
          assessment.moved_share, assessment.evaluation.has_overlap,
          read_clock_us(CLOCK_PROCESS_CPUTIME_ID) / 1000);
    if (assessment.evaluation.has_overlap && !objective_.get_problem().options.allow_overlap) {
      return false;
    }
    if (has_plan() && assessment.cost >= assessment_.cost) return false;
    ranges_ = std::move(ranges);
    assessment_ = std::move(assessment);
    return true;
  }

  bool has_plan() const { return !ranges_.empty(); }
  bool has_lossless_plan() const {
    return has_plan() && !assessment_.has_overflow &&
           assessment_.evaluation.min_coverage >= kFullCoverage;
  }
  const RangesByContext& get_ranges() const { return ranges_; }
  const PlanAssessment& get_assessment() const { return assessment_; }

 private:
  const ControlObjective& objective_;
  RangesByContext ranges_;
  PlanAssessment assessment_;
};

// Gives up protection against reroutes only while tables overflow.
void add_level_plans(const ControlObjective& objective, const std::optional<VertexLevels>& current,
                     const StageTimer& start_stage, PlanSelection& selection) {
  const PlanningProblem& problem = objective.get_problem();
  const OrderScope relaxed_scope =
      problem.options.allow_overlap ? OrderScope::kNone : OrderScope::kRouted;
  for (const OrderScope scope : {OrderScope::kAllTransit, relaxed_scope}) {
    if (selection.has_lossless_plan() && scope != OrderScope::kNone && TUNE("ROUTED", 1) != 2)
      return;
    if (scope == OrderScope::kRouted && TUNE("ROUTED", 1) == 0) return;
    selection.add_ranges(
        compute_level_ranges(problem, solve_levels(problem, objective.get_cost_model(), scope,
                                                   current, start_stage())),
        "level");
  }
}

}  // namespace

OnlinePlanner::OnlinePlanner(const PlannerOptions& options, size_t router_count,
                             std::vector<RouterId> edge_routers,
                             std::span<const Demand> prior_demands)
    : options_(options),
      edge_routers_(std::move(edge_routers)),
      matrix_(router_count, prior_demands) {}

void OnlinePlanner::set_topology(const Topology& topology) {
  routes_.get_graph(topology, {edge_routers_, edge_routers_});
  update_model();
}

void OnlinePlanner::fit_traffic(std::span<const ContextLoad> loads) {
  matrix_.fit_loads(get_graph(), index_routed_loads(get_graph(), loads));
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

PlanImprovement OnlinePlanner::improve_plan(const ControlInput& input,
                                            const StageTimer& start_stage) {
  check_plan_input(input.network);
  fit_traffic(input.network.loads);
  const PlanningProblem problem(get_graph(), input.network, input.current, options_, {});
  const ControlObjective objective(problem, input.forecast, input.held, model_counts_, paths_);
  PlanImprovement improvement{.current = objective.assess_ranges(problem.current_ranges)};

  PlanSelection selection(objective);
  const std::optional<VertexLevels> levels = infer_levels(problem);
  if (++solve_count_ % kSolvesPerLevelTrial == 0 || levels || options_.allow_overlap) {
    add_level_plans(objective, levels, start_stage, selection);
  }
  // In a surge every delay loses flows, so a level plan that removes most of the cost is not held
  // back for a search. The next solve can still refine it.
  const bool are_levels_sufficient =
      levels && selection.has_plan() &&
      (selection.has_lossless_plan() ||
       selection.get_assessment().cost < improvement.current.cost * TUNE("FAST", 0.5));
  if (!are_levels_sufficient && TUNE("SEARCH", 1) != 0) {
    PlanSelection level_selection = selection;
    bool has_earlier_plan = false;
    for (const RangeAssignment* earlier : {TUNE("FALLBACK", 1) != 0 ? input.fallback : nullptr,
                                           &std::as_const(last_search_result_)}) {
      if (earlier == nullptr || earlier->empty() || *earlier == input.current) continue;
      RangesByContext ranges = index_ranges(get_graph(), *earlier);
      clear_excluded_ranges(problem, ranges);
      has_earlier_plan |= selection.add_ranges(std::move(ranges), "earlier");
    }
    if (const ConflictGraph* conflicts = routes_.get_conflicts({})) {
      const bool is_current_best =
          !selection.has_plan() ||
          (improvement.current.cost <= selection.get_assessment().cost &&
           !(improvement.current.evaluation.has_overlap && has_earlier_plan));
      const PlanAssessment start =
          is_current_best ? improvement.current : selection.get_assessment();
      RangesByContext ranges = search_slices(
          objective, *conflicts, is_current_best ? problem.current_ranges : selection.get_ranges(),
          {solve_count_}, start_stage());
      if (TUNE("CONTINUE", 1) != 0) last_search_result_ = list_ranges(get_graph(), ranges);
      selection.add_ranges(std::move(ranges), "search");
      improvement.is_converged =
          !start.evaluation.has_overlap &&
          start.cost - selection.get_assessment().cost <= TUNE("PROGRESS", 1e-4);
      if (levels && input.is_overload_recent && level_selection.has_plan() &&
          selection.get_assessment().cost >
              TUNE("LEAVE", 0.5) * level_selection.get_assessment().cost) {
        improvement.plan = {list_ranges(get_graph(), level_selection.get_ranges()),
                            level_selection.get_assessment()};
        return improvement;
      }
    }
  }
  if (!selection.has_plan()) add_level_plans(objective, levels, start_stage, selection);
  CHECK_INVARIANT(selection.has_plan(), "a level plan for {} routers has overlapping ranges",
                  input.network.routers.size());
  improvement.plan = {list_ranges(get_graph(), selection.get_ranges()), selection.get_assessment()};
  return improvement;
}

}  // namespace flowstitch::controller
