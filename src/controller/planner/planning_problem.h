// One solve's input, indexed by ContextId.
#pragma once

#include <memory>
#include <vector>

#include "controller/planner/context_graph.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

// Indexed by ContextId, spare contexts included.
using RangesByContext = std::vector<HashRanges>;

// Ignores contexts that `graph` lacks.
RangesByContext index_ranges(const ContextGraph& graph, const RangeAssignment& assignment);
RangeAssignment list_ranges(const ContextGraph& graph, RangesByContext ranges);

// The flows on each routed context. Ignores the other contexts of `loads`.
std::vector<double> index_routed_loads(const ContextGraph& graph,
                                       std::span<const ContextLoad> loads);
std::vector<ContextLoad> list_context_loads(const ContextGraph& graph,
                                            std::span<const double> flow_counts);

// Refers to its graph and input, which must outlive it.
struct PlanningProblem {
  PlanningProblem(const ContextGraph& context_graph, const PlanInput& plan_input,
                  const RangeAssignment& assignment, const PlannerOptions& planner_options,
                  DeadlineCheck deadline);
  PlanningProblem(const ContextGraph& context_graph, const PlanInput& plan_input,
                  std::shared_ptr<const RangesByContext> ranges,
                  const PlannerOptions& planner_options);

  bool is_expired() const { return deadline_check && deadline_check(); }
  RouterMode get_mode(ContextId id) const { return input.routers[graph.get_router(id)].mode; }
  bool can_gain_ranges(ContextId id) const {
    const RouterCapacity& capacity = input.routers[graph.get_router(id)];
    return capacity.mode == RouterMode::kActive && capacity.record_budget >= 1;
  }
  double get_usable_budget(size_t router) const {
    const RouterCapacity& capacity = input.routers[router];
    return capacity.mode == RouterMode::kExcluded ? 0 : capacity.record_budget;
  }

  const ContextGraph& graph;
  const PlanInput& input;
  PlannerOptions options;
  DeadlineCheck deadline_check;
  std::vector<ContextId> load_ids;  // Parallel to PlanInput::loads; may be kNoContext.
  std::vector<double> flow_counts;  // Of the routed contexts.
  double total_flow_count = 0;      // Over the ingress contexts.
  std::shared_ptr<const RangesByContext> shared_ranges;  // Owns current_ranges.
  const RangesByContext& current_ranges;
  bool has_current_ranges = false;
};

void clear_excluded_ranges(const PlanningProblem& problem, RangesByContext& ranges);

}  // namespace flowstitch::controller
