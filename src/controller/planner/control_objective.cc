#include "controller/planner/control_objective.h"

#include <algorithm>
#include <bit>

#include "common/base/hash_ranges.h"
#include "controller/planner/evaluation.h"
#include "controller/planner/overlap.h"
#include "controller/planner/path_coverage.h"

namespace flowstitch::controller {
namespace {

double compute_retained_share(const PlanningProblem& problem, std::span<const double> router_loads,
                              ContextId id) {
  const RouterId router = problem.graph.get_router(id);
  const double budget = problem.input.routers[router].record_budget;
  return router_loads[router] > budget ? budget / router_loads[router] : 1;
}

// Routers shed in the same order, so a hash is as safe as its least loaded owner.
void estimate_overlapping_coverage(const PlanningProblem& problem,
                                   const std::vector<ContextPath>& paths, const SliceMasks& masks,
                                   PlanEvaluation& evaluation) {
  const auto get_retained_share = [&](ContextId id) {
    return compute_retained_share(problem, evaluation.router_loads, id);
  };
  evaluation.total_coverage = 1;
  for (ContextPath path : paths) {
    std::ranges::sort(path, std::greater{}, get_retained_share);
    uint64_t covered_mask = 0;
    double coverage = 0;
    for (const ContextId id : path) {
      coverage += get_retained_share(id) * std::popcount(masks[id] & ~covered_mask) / kSliceCount;
      covered_mask |= masks[id];
    }
    evaluation.min_coverage = std::min(evaluation.min_coverage, coverage);
    evaluation.total_coverage -= (1 - coverage) / static_cast<double>(paths.size());
  }
}

}  // namespace

std::vector<double> deduct_shedding(const PlanningProblem& problem, std::vector<double> widths,
                                    std::span<const double> router_loads) {
  for (ContextId id = 0; id < widths.size(); ++id) {
    const Context& context = problem.graph.get_context(id);
    const bool is_local = context.previous == kNoRouter && context.next == kNoRouter;
    widths[id] = is_local && problem.get_mode(id) == RouterMode::kExcluded
                     ? 1
                     : widths[id] * compute_retained_share(problem, router_loads, id);
  }
  return widths;
}

ControlObjective::ControlObjective(const PlanningProblem& problem, const Forecast& forecast,
                                   const RangeAssignment& held,
                                   std::span<const double> model_counts, const PathSample& paths)
    : problem_(problem),
      forecast_(forecast),
      model_counts_(model_counts),
      paths_(paths),
      costs_(make_forecast_cost_model(problem, forecast)),
      held_ranges_(index_ranges(problem.graph, held)),
      unplanned_flow_share_(forecast.rerouted_flow_share) {
  for (const auto& [context, flow_count] : problem.input.loads) {
    if (context.previous == kNoRouter || problem.graph.find_context(context) < model_counts.size())
      continue;
    unplanned_flow_share_ += flow_count / std::max(problem.total_flow_count, 1.0);
  }
  for (ContextId id = 0; id < model_counts.size(); ++id) {
    if (problem.graph.get_context(id).previous != kNoRouter) continue;
    flow_count_ += model_counts[id];
    remaining_shares_ +=
        costs_.contexts[id].remaining_counts * (1 / std::max(problem.total_flow_count, 1.0));
  }
}

TableLoad ControlObjective::compute_context_load(ContextId id, double width,
                                                 double moved_width) const {
  const ContextForecast& forecast = costs_.contexts[id];
  return {forecast.remaining_counts * width + forecast.move_counts * moved_width,
          remaining_shares_ * (id < model_counts_.size() ? model_counts_[id] * width : 0)};
}

double ControlObjective::compute_retained_count(RouterId router, const TableLoad& load) const {
  const EpochCounts shed = costs_.routers[router].compute_shed_counts(load.record_counts);
  const EpochCounts offered = forecast_.committed_counts[router] + load.record_counts;
  const EpochCounts flows =
      forecast_.committed_counts[router] * forecast_.distinct_share + load.flow_counts;
  return weigh_epochs({flows.open * (1 - shed.open / (offered.open + 1)),
                       flows.next * (1 - shed.next / (offered.next + 1))});
}

double ControlObjective::compute_unowned_share(const RangesByContext& ranges) const {
  double unowned_count = flow_count_;
  for (ContextId id = 0; id < model_counts_.size(); ++id) {
    unowned_count -= model_counts_[id] * compute_hash_share(ranges[id]);
  }
  return unowned_count / std::max(flow_count_, 1.0);
}

PlanEvaluation ControlObjective::evaluate_steady_epoch(const RangesByContext& ranges,
                                                       const SliceMasks& masks) const {
  const ContextGraph& graph = problem_.graph;
  PlanEvaluation evaluation{.has_overlap = has_overlap(graph, ranges),
                            .router_loads = std::vector<double>(graph.get_router_count())};
  for (const auto& [context, flow_count] : problem_.input.loads) {
    const ContextId id = graph.find_context(context);
    if (id == kNoContext) continue;
    evaluation.router_loads[context.router] += flow_count * compute_hash_share(ranges[id]);
  }
  evaluation.peak_utilization = compute_peak_utilization(problem_.input, evaluation.router_loads);
  std::vector<double> widths =
      deduct_shedding(problem_, compute_widths(graph, ranges), evaluation.router_loads);
  double recorded_count = 0;
  for (ContextId id = 0; id < widths.size(); ++id) {
    if (ranges[id].empty() && problem_.flow_counts[id] > 0) widths[id] = 0;
    recorded_count += widths[id] * model_counts_[id];
  }
  evaluation.min_coverage = compute_min_coverage(graph, widths);
  evaluation.total_coverage =
      std::clamp(recorded_count / std::max(flow_count_, 1.0), evaluation.min_coverage, 1.0);
  // Sums of widths overstate the coverage of paths with overlap.
  if (evaluation.has_overlap) {
    estimate_overlapping_coverage(problem_, paths_.planned_paths, masks, evaluation);
  }
  return evaluation;
}

PlanAssessment ControlObjective::assess_ranges(const RangesByContext& ranges) const {
  const SliceMasks masks = round_to_slices(ranges);
  PlanAssessment assessment{.evaluation = evaluate_steady_epoch(ranges, masks)};
  assessment.cost = kWorstPathWeight * std::max(0.0, problem_.options.min_coverage_cap -
                                                         assessment.evaluation.min_coverage);
  // However narrow a gap is, reports list it.
  const bool has_planned_gap =
      assessment.evaluation.min_coverage < 1 && assessment.evaluation.peak_utilization <= 1;
  if (has_planned_gap) assessment.cost += kUncoveredWalkCost;
  if (problem_.total_flow_count < 1) return assessment;
  const double flow_unit = 1 / std::max(flow_count_, 1.0);

  std::vector<TableLoad> loads(problem_.graph.get_router_count());
  for (ContextId id = 0; id < ranges.size(); ++id) {
    if (ranges[id].empty()) continue;
    const double moved_width =
        ranges[id] == held_ranges_[id]
            ? 0
            : compute_hash_share(subtract_ranges(ranges[id], held_ranges_[id]));
    loads[problem_.graph.get_router(id)].add_load(
        compute_context_load(id, compute_hash_share(ranges[id]), moved_width), 1);
    assessment.cost += flow_unit * compute_move_cost(id, moved_width);
    if (id < model_counts_.size())
      assessment.moved_share += flow_unit * moved_width * model_counts_[id];
  }

  for (RouterId router = 0; router < loads.size(); ++router) {
    const EpochCounts committed = forecast_.committed_counts[router];
    const EpochCounts offered = committed + loads[router].record_counts;
    assessment.has_overflow |=
        std::max(offered.open, offered.next) > problem_.input.routers[router].record_budget;
    assessment.cost +=
        flow_unit *
        (weigh_epochs(committed * forecast_.distinct_share + loads[router].flow_counts) -
         compute_retained_count(router, loads[router]));
  }

  const double planned_gap_share = assessment.evaluation.has_overlap
                                       ? compute_uncovered_share(paths_.planned_paths, masks)
                                       : compute_unowned_share(ranges);
  const double unplanned_path_gap = compute_uncovered_share(paths_.unplanned_paths, masks);
  const double unplanned_gap_share = std::min(unplanned_flow_share_, 1.0) * unplanned_path_gap;
  assessment.cost += weigh_epochs(remaining_shares_) * (planned_gap_share + unplanned_gap_share);
  if (unplanned_path_gap > 0 && !has_planned_gap) assessment.cost += kUncoveredWalkCost;
  return assessment;
}

}  // namespace flowstitch::controller
