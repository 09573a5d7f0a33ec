#include "controller/planner/planning_problem.h"

namespace flowstitch::controller {

RangesByContext index_ranges(const ContextGraph& graph, const RangeAssignment& assignment) {
  RangesByContext ranges(graph.get_context_count());
  for (const ContextRanges& entry : assignment) {
    const ContextId id = graph.find_context(entry.context);
    if (id != kNoContext) ranges[id] = entry.ranges;
  }
  return ranges;
}

RangeAssignment list_ranges(const ContextGraph& graph, RangesByContext ranges) {
  RangeAssignment assignment;
  for (const ContextId id : graph.get_sorted_ids()) {
    if (!ranges[id].empty()) assignment.push_back({graph.get_context(id), std::move(ranges[id])});
  }
  return assignment;
}

PlanningProblem::PlanningProblem(const ContextGraph& context_graph, const PlanInput& plan_input,
                                 const RangeAssignment& assignment,
                                 const PlannerOptions& planner_options, DeadlineCheck deadline,
                                 DeadlineCheck half_time)
    : graph(context_graph),
      input(plan_input),
      options(planner_options),
      deadline_check(std::move(deadline)),
      half_time_check(std::move(half_time)),
      flow_counts(graph.get_routed_count()),
      current_ranges(index_ranges(graph, assignment)),
      has_current_ranges(!assignment.empty()) {
  for (const ContextLoad& load : input.loads) {
    const ContextId id = graph.find_context(load.context);
    if (id >= graph.get_routed_count()) continue;
    flow_counts[id] += load.flow_count;
    if (load.context.previous == kNoRouter) total_flow_count += load.flow_count;
  }
}

}  // namespace flowstitch::controller
