#include "controller/planner/evaluation.h"

#include <algorithm>

#include "common/base/hash_ranges.h"
#include "controller/planner/overlap.h"
#include "controller/planner/path_coverage.h"
#include "controller/planner/union_coverage.h"

namespace flowstitch::controller {

std::vector<double> compute_widths(const ContextGraph& graph, const RangesByContext& ranges) {
  std::vector<double> widths(graph.get_routed_count());
  for (ContextId id = 0; id < widths.size(); ++id) widths[id] = compute_hash_share(ranges[id]);
  return widths;
}

std::vector<double> compute_router_loads(const PlanningProblem& problem,
                                         std::span<const double> widths) {
  std::vector<double> loads(problem.graph.get_router_count());
  for (ContextId id = 0; id < widths.size(); ++id) {
    loads[problem.graph.get_router(id)] += widths[id] * problem.flow_counts[id];
  }
  return loads;
}

PlanEvaluation evaluate_ranges(const PlanningProblem& problem, const RangesByContext& ranges) {
  const std::vector<double> widths = compute_widths(problem.graph, ranges);
  PlanEvaluation evaluation;
  evaluation.has_overlap = has_overlap(problem.graph, ranges);
  evaluation.router_loads = compute_router_loads(problem, widths);
  double record_count = 0;
  for (size_t router = 0; router < problem.input.routers.size(); ++router) {
    const RouterCapacity& capacity = problem.input.routers[router];
    const double load = evaluation.router_loads[router];
    const double open_load =
        capacity.used_record_count + problem.input.remaining_epoch_share * load;
    const double budget = std::max(capacity.record_budget, 1.0);
    record_count += load;
    evaluation.peak_utilization = std::max(evaluation.peak_utilization, load / budget);
    evaluation.peak_open_epoch_utilization =
        std::max(evaluation.peak_open_epoch_utilization, open_load / budget);
  }
  if (evaluation.has_overlap) {
    const UnionCoverage coverage = compute_union_coverage(problem, ranges);
    evaluation.min_coverage = coverage.minimum;
    evaluation.total_coverage = coverage.total;
    return evaluation;
  }
  evaluation.min_coverage = compute_min_coverage(problem.graph, widths);
  // Measured flow counts are not exactly conserved along a path, hence the limits.
  evaluation.total_coverage =
      std::clamp(problem.total_flow_count > 0 ? record_count / problem.total_flow_count : 0,
                 evaluation.min_coverage, 1.0);
  return evaluation;
}

double compute_moved_share(const PlanningProblem& problem, const RangesByContext& ranges) {
  if (!problem.has_current_ranges || problem.total_flow_count == 0) return 0;
  double moved_flow_count = 0;
  for (ContextId id = 0; id < problem.flow_counts.size(); ++id) {
    if (ranges[id] == problem.current_ranges[id]) continue;
    moved_flow_count += problem.flow_counts[id] *
                        compute_hash_share(subtract_ranges(ranges[id], problem.current_ranges[id]));
  }
  return moved_flow_count / problem.total_flow_count;
}

}  // namespace flowstitch::controller
