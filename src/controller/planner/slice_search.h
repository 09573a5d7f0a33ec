// Lowers the control objective by local search on the pattern of one slice at a time. Each step
// moves only the contexts that it needs, so it can relieve one site and leave the rest alone.
#pragma once

#include "controller/planner/conflict_graph.h"
#include "controller/planner/control_objective.h"

namespace flowstitch::controller {

// Removes the overlaps of `start` even after the deadline. With allow_overlap, cuts stay cuts.
RangesByContext search_slices(const ControlObjective& objective, const ConflictGraph& conflicts,
                              const RangesByContext& start, uint32_t seed,
                              const DeadlineCheck& is_expired);

}  // namespace flowstitch::controller
