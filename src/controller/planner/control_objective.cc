#include "controller/planner/control_objective.h"

#include <algorithm>
#include <numeric>

#include "controller/planner/cuts.h"
#include "controller/planner/evaluation.h"
#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/path_coverage.h"

namespace flowstitch::controller {

ControlObjective::ControlObjective(const PlanningProblem& problem, const Forecast& forecast,
                                   const IndexedRanges& held, std::span<const double> model_counts,
                                   const PathSample& paths)
    : problem_(problem),
      forecast_(forecast),
      model_counts_(model_counts),
      paths_(paths),
      costs_(make_forecast_cost_model(problem, forecast)),
      held_(held),
      unplanned_flow_share_(forecast.rerouted_flow_share) {
  for (size_t index = 0; index < problem.load_ids.size(); ++index) {
    if (problem.load_ids[index] < model_counts.size()) continue;
    const auto& [context, flow_count] = problem.input.loads[index];
    if (context.previous == kNoRouter) continue;
    unplanned_flow_share_ += flow_count / std::max(problem.total_flow_count, 1.0);
  }
  for (ContextId id = 0; id < model_counts.size(); ++id) {
    if (problem.graph.get_context(id).previous != kNoRouter) continue;
    flow_count_ += model_counts[id];
    remaining_shares_ +=
        costs_.contexts[id].remaining_counts * (1 / std::max(problem.total_flow_count, 1.0));
  }
}

TableLoad ControlObjective::compute_context_load(ContextId id, double width, double moved_width,
                                                 double unheld_count) const {
  const ContextForecast& forecast = costs_.contexts[id];
  TableLoad load{forecast.remaining_counts * width + forecast.move_counts * moved_width};
  load.record_counts.open -= unheld_count;
  if (id < model_counts_.size()) {
    load.flow_counts = remaining_shares_ * (model_counts_[id] * width);
    load.flow_counts.open -= kUnheldFlowCost * unheld_count;
  }
  return load;
}

double ControlObjective::compute_retained_count(RouterId router, const TableLoad& load) const {
  const EpochCounts shed = costs_.routers[router].compute_shed_counts(load.record_counts);
  const EpochCounts offered = forecast_.committed_counts[router] + load.record_counts;
  const EpochCounts flows =
      forecast_.committed_counts[router] * forecast_.distinct_share + load.flow_counts;
  return weigh_epochs({flows.open * (1 - shed.open / (offered.open + 1)),
                       flows.next * (1 - shed.next / (offered.next + 1))});
}

double ControlObjective::compute_retained_share(RouterId router, const TableLoad& load) const {
  const double offered_count = forecast_.committed_counts[router].open + load.record_counts.open;
  const double budget = problem_.input.routers[router].record_budget;
  return offered_count > budget ? budget / offered_count : 1;
}

bool ControlObjective::is_exempt(ContextId id) const {
  const Context& context = problem_.graph.get_context(id);
  return context.previous == kNoRouter && context.next == kNoRouter &&
         problem_.get_mode(id) == RouterMode::kExcluded;
}

double ControlObjective::deduct_shedding(const Widths& widths, ContextId id,
                                         double offered_count) const {
  if (is_exempt(id)) return 1;
  const double budget = problem_.input.routers[problem_.graph.get_router(id)].record_budget;
  const double shed_share = offered_count > budget ? 1 - budget / offered_count : 0;
  return widths.additive[id] - widths.owned[id] * shed_share;
}

ControlObjective::Widths ControlObjective::measure_widths(const IndexedRanges& ranges,
                                                          bool is_overlapping) const {
  const std::span owned = ranges.get_widths().first(problem_.graph.get_routed_count());
  AdditiveWidths additive = is_overlapping
                                ? compute_additive_widths(problem_.graph, ranges.get_ranges())
                                : AdditiveWidths{{owned.begin(), owned.end()}};
  const double owned_count = std::transform_reduce(model_counts_.begin(), model_counts_.end(),
                                                   additive.widths.begin(), 0.0);
  double gap_share = (flow_count_ - owned_count) / std::max(flow_count_, 1.0);
  if (!additive.is_exact && !paths_.planned_paths.empty()) {
    gap_share =
        std::min(gap_share, compute_uncovered_share(paths_.planned_paths, ranges.get_masks()));
  }
  return {owned, std::move(additive.widths), gap_share};
}

std::vector<double> ControlObjective::sum_steady_loads(const IndexedRanges& ranges) const {
  std::vector<double> loads(problem_.graph.get_router_count());
  for (size_t index = 0; index < problem_.load_ids.size(); ++index) {
    const ContextId id = problem_.load_ids[index];
    const auto& [context, flow_count] = problem_.input.loads[index];
    if (id != kNoContext) loads[context.router] += flow_count * ranges.get_widths()[id];
  }
  return loads;
}

ControlObjective::RouterTerms ControlObjective::sum_router_terms(
    RouterId router, const IndexedRanges& ranges) const {
  RouterTerms terms;
  for (const auto& [first_id, end_id] :
       {problem_.graph.get_routed_interval(router), problem_.graph.get_spare_interval(router)}) {
    for (ContextId id = first_id; id < end_id; ++id) {
      const double width = ranges.get_widths()[id];
      if (width == 0) continue;
      const double moved_width = ranges.compute_added_width(id, held_);
      const double unheld_count = count_unheld_flows(id, ranges.get_masks()[id]);
      terms.load.add_load(compute_context_load(id, width, moved_width, unheld_count), 1);
      terms.cost += compute_move_cost(id, moved_width);
      if (id >= model_counts_.size()) continue;
      terms.cost += kUnheldFlowCost * unheld_count;
      terms.moved_count += moved_width * model_counts_[id];
    }
  }
  return terms;
}

double ControlObjective::evaluate_coverage(const Widths& widths,
                                           std::span<const double> open_counts,
                                           const SliceMasks& masks,
                                           PlanEvaluation& evaluation) const {
  std::vector<double> recorded(widths.additive.size());
  std::vector<double> open_widths(recorded.size());
  std::vector<double> shed_counts(open_counts.size());
  visit_routers(problem_.graph, [&](RouterId router) {
    double shed_count = 0;
    const auto [first_id, end_id] = problem_.graph.get_routed_interval(router);
    for (ContextId id = first_id; id < end_id; ++id) {
      recorded[id] = is_exempt(id) && problem_.flow_counts[id] > 0
                         ? 0
                         : deduct_shedding(widths, id, evaluation.router_loads[router]);
      shed_count += (widths.additive[id] - recorded[id]) * model_counts_[id];
      open_widths[id] =
          deduct_shedding(widths, id, open_counts[router]) - compute_uncounted_width(id, masks[id]);
    }
    shed_counts[router] = shed_count;
  });
  const double recorded_count =
      flow_count_ * (1 - widths.gap_share) - std::reduce(shed_counts.begin(), shed_counts.end());
  const auto [steady_minimum, open_minimum] =
      compute_min_coverages(problem_.graph, recorded, open_widths);
  evaluation.min_coverage = std::max(steady_minimum, 0.0);
  evaluation.total_coverage =
      std::clamp(recorded_count / std::max(flow_count_, 1.0), evaluation.min_coverage, 1.0);
  return std::max(open_minimum, 0.0);
}

PlanAssessment ControlObjective::assess_ranges(const IndexedRanges& ranges,
                                               bool is_overlapping) const {
  const Widths widths = measure_widths(ranges, is_overlapping);
  PlanAssessment assessment{
      .evaluation = {.has_overlap = is_overlapping, .router_loads = sum_steady_loads(ranges)}};
  assessment.evaluation.peak_utilization =
      compute_peak_utilization(problem_.input, assessment.evaluation.router_loads);
  assessment.needs_repair = is_overlapping && !problem_.options.allow_overlap;
  const double flow_unit = 1 / std::max(flow_count_, 1.0);

  const SliceMasks& masks = ranges.get_masks();
  std::vector<RouterTerms> terms(problem_.graph.get_router_count());
  visit_routers(problem_.graph,
                [&](RouterId router) { terms[router] = sum_router_terms(router, ranges); });
  std::vector<double> open_counts;
  for (RouterId router = 0; router < terms.size(); ++router) {
    const auto& [load, move_cost, moved_count] = terms[router];
    assessment.cost += flow_unit * move_cost;
    assessment.moved_share += flow_unit * moved_count;
    const EpochCounts committed = forecast_.committed_counts[router];
    const EpochCounts offered = committed + load.record_counts;
    open_counts.push_back(offered.open);
    assessment.has_overflow |=
        std::max(offered.open, offered.next) > problem_.input.routers[router].record_budget;
    assessment.cost +=
        flow_unit * (weigh_epochs(committed * forecast_.distinct_share + load.flow_counts) -
                     compute_retained_count(router, load));
  }

  const double open_min_coverage =
      evaluate_coverage(widths, open_counts, masks, assessment.evaluation);
  assessment.worst_path_cost = forecast_.worst_path_weight *
                               std::max(0.0, problem_.options.min_coverage_cap - open_min_coverage);
  assessment.cost += assessment.worst_path_cost;
  assessment.has_gap =
      assessment.evaluation.min_coverage < 1 && assessment.evaluation.peak_utilization <= 1;
  if (problem_.total_flow_count >= 1) {
    const double unplanned_path_gap = compute_uncovered_share(paths_.unplanned_paths, masks);
    const double unplanned_gap_share = std::min(unplanned_flow_share_, 1.0) * unplanned_path_gap;
    assessment.cost += weigh_epochs(remaining_shares_) * (widths.gap_share + unplanned_gap_share);
    assessment.has_gap |= unplanned_path_gap > 0;
  }
  // Reports list a gap however narrow it is, and even if no sampled path has it.
  assessment.has_gap =
      assessment.has_gap || has_uncovered_walk(problem_.graph, ranges.get_ranges());
  if (assessment.has_gap) assessment.cost += kUncoveredWalkCost;
  return assessment;
}

}  // namespace flowstitch::controller
