// Greedy changes that handle all slices of a context at once. Each function keeps `loads` equal to
// `masks`, which is indexed by routed context, and changes neither cuts nor frozen routers.
#pragma once

#include "controller/planner/conflict_graph.h"
#include "controller/planner/slice_loads.h"

namespace flowstitch::controller {

// Of two owners on one path, the less valuable one loses the slice. Then each slice that no context
// on any of a context's paths owns goes to that context, if that is a gain.
void repair_patterns(const ConflictGraph& conflicts, const SliceMask& cut_mask, SliceMasks& masks,
                     SliceLoads& loads);

// Takes the least valuable slices per record from each router that exceeds its budget. It may
// shrink cuts.
void trim_to_budgets(const SliceMask& cut_mask, double path_scale, SliceMasks& masks,
                     SliceLoads& loads);

}  // namespace flowstitch::controller
