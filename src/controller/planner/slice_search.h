// Lowers the control objective by local search on the pattern of one slice at a time. Each step
// moves only the contexts that it needs, so it can relieve one site and leave the rest alone.
#pragma once

#include "controller/planner/conflict_graph.h"
#include "controller/planner/control_objective.h"

namespace flowstitch::controller {

struct SliceSearchOptions {
  uint32_t seed = 0;
  double worst_path_weight = kWorstPathWeight;
};

// Returns ranges without overlap. It removes the overlaps of `start` even after the deadline.
RangesByContext search_slices(const ControlObjective& objective, const ConflictGraph& conflicts,
                              const RangesByContext& start, const SliceSearchOptions& options,
                              const DeadlineCheck& is_expired);

}  // namespace flowstitch::controller
