#include "controller/planner/planning_problem.h"

#include "controller/planner/parallel_passes.h"

namespace flowstitch::controller {

RangesByContext index_ranges(const ContextGraph& graph, const RangeAssignment& assignment) {
  RangesByContext ranges(graph.get_context_count());
  visit_indexes(graph.get_threads(), assignment.size(), [&](size_t index) {
    const ContextId id = graph.find_context(assignment[index].context);
    if (id != kNoContext) ranges[id] = assignment[index].ranges;
  });
  return ranges;
}

RangeAssignment list_ranges(const ContextGraph& graph, RangesByContext ranges) {
  RangeAssignment assignment;
  assignment.reserve(ranges.size());
  for (const ContextId id : graph.get_sorted_ids()) {
    if (!ranges[id].empty()) assignment.push_back({graph.get_context(id), std::move(ranges[id])});
  }
  return assignment;
}

std::vector<double> index_routed_loads(const ContextGraph& graph,
                                       std::span<const ContextLoad> loads) {
  std::vector<double> flow_counts(graph.get_routed_count());
  for (const ContextLoad& load : loads) {
    const ContextId id = graph.find_context(load.context);
    if (id < flow_counts.size()) flow_counts[id] += load.flow_count;
  }
  return flow_counts;
}

std::vector<ContextLoad> list_context_loads(const ContextGraph& graph,
                                            std::span<const double> flow_counts) {
  std::vector<ContextLoad> loads;
  loads.reserve(flow_counts.size());
  for (ContextId id = 0; id < flow_counts.size(); ++id) {
    if (flow_counts[id] > 0) loads.push_back({graph.get_context(id), flow_counts[id]});
  }
  return loads;
}

void clear_excluded_ranges(const PlanningProblem& problem, RangesByContext& ranges) {
  for (ContextId id = 0; id < ranges.size(); ++id) {
    if (problem.get_mode(id) == RouterMode::kExcluded) ranges[id].clear();
  }
}

PlanningProblem::PlanningProblem(const ContextGraph& context_graph, const PlanInput& plan_input,
                                 const RangeAssignment& assignment,
                                 const PlannerOptions& planner_options, DeadlineCheck deadline)
    : PlanningProblem(context_graph, plan_input,
                      std::make_shared<RangesByContext>(index_ranges(context_graph, assignment)),
                      planner_options) {
  deadline_check = std::move(deadline);
}

PlanningProblem::PlanningProblem(const ContextGraph& context_graph, const PlanInput& plan_input,
                                 std::shared_ptr<const RangesByContext> ranges,
                                 const PlannerOptions& planner_options)
    : graph(context_graph),
      input(plan_input),
      options(planner_options),
      load_ids(input.loads.size()),
      flow_counts(graph.get_routed_count()),
      shared_ranges(std::move(ranges)),
      current_ranges(*shared_ranges),
      has_current_ranges(!std::ranges::all_of(current_ranges, &HashRanges::empty)) {
  visit_indexes(graph.get_threads(), load_ids.size(), [&](size_t index) {
    load_ids[index] = graph.find_context(input.loads[index].context);
  });
  for (size_t index = 0; index < load_ids.size(); ++index) {
    if (load_ids[index] >= flow_counts.size()) continue;
    const auto& [context, flow_count] = input.loads[index];
    flow_counts[load_ids[index]] += flow_count;
    if (context.previous == kNoRouter) total_flow_count += flow_count;
  }
}

}  // namespace flowstitch::controller
