#include "controller/planner/evaluation.h"

#include <algorithm>
#include <numeric>

#include "common/base/hash_ranges.h"
#include "controller/planner/cuts.h"
#include "controller/planner/overlap.h"
#include "controller/planner/parallel_passes.h"
#include "controller/planner/path_coverage.h"
#include "controller/planner/union_coverage.h"

namespace flowstitch::controller {

std::vector<double> compute_widths(const ContextGraph& graph, const RangesByContext& ranges) {
  std::vector<double> widths(graph.get_routed_count());
  visit_indexes(graph.get_threads(), widths.size(),
                [&](size_t id) { widths[id] = compute_hash_share(ranges[id]); });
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

double compute_peak_utilization(const PlanInput& input, std::span<const double> router_loads) {
  double peak = 0;
  for (size_t router = 0; router < router_loads.size(); ++router) {
    peak =
        std::max(peak, router_loads[router] / std::max(input.routers[router].record_budget, 1.0));
  }
  return peak;
}

PlanEvaluation evaluate_ranges(const PlanningProblem& problem, const RangesByContext& ranges,
                               bool is_disjoint) {
  std::vector<double> widths = compute_widths(problem.graph, ranges);
  PlanEvaluation evaluation;
  evaluation.has_overlap = !is_disjoint && has_overlap(problem.graph, ranges);
  evaluation.router_loads = compute_router_loads(problem, widths);
  evaluation.peak_utilization = compute_peak_utilization(problem.input, evaluation.router_loads);
  AdditiveWidths additive{std::move(widths)};
  if (evaluation.has_overlap) additive = compute_additive_widths(problem.graph, ranges);
  widths = std::move(additive.widths);
  const double record_count =
      std::transform_reduce(widths.begin(), widths.end(), problem.flow_counts.begin(), 0.0);
  evaluation.min_coverage = compute_min_coverage(problem.graph, widths);
  // Measured flow counts are not exactly conserved along a path, hence the limits.
  evaluation.total_coverage =
      std::clamp(problem.total_flow_count > 0 ? record_count / problem.total_flow_count : 0,
                 evaluation.min_coverage, 1.0);
  if (additive.is_exact) return evaluation;
  const UnionCoverage coverage = compute_union_coverage(problem, ranges);
  evaluation.min_coverage = std::max(evaluation.min_coverage, coverage.minimum);
  evaluation.total_coverage = std::max(evaluation.total_coverage, coverage.total);
  return evaluation;
}

}  // namespace flowstitch::controller
