// Greedy changes that handle all slices of a context at once. Each function keeps `loads` equal to
// `masks`, which is indexed by routed context, and changes neither cuts nor frozen routers.
#pragma once

#include "controller/planner/route_cache.h"
#include "controller/planner/slice_loads.h"

namespace flowstitch::controller {

// Of two owners on one path, the less valuable one loses their common slices. In this and the next
// two functions, the latest graph of `routes` must be that of `loads`.
void remove_overlapping_slices(RouteCache& routes, const SliceMask& cut_mask, SliceMasks& masks,
                               SliceLoads& loads);

// By context, the slices that a context on its paths has in `former_masks` but not in `masks`.
SliceMasks find_released_slices(RouteCache& routes, const SliceMasks& former_masks,
                                const SliceMasks& masks);

// A context takes slices while that is a gain, or while its router stays within the budget.
enum class FillRule { kGain, kBudget };

// Gives each context those of its `offered_masks` that no context on its paths owns, as far as
// `rule` allows. The most valuable contexts choose first.
void fill_gaps(RouteCache& routes, SliceMasks offered_masks, SliceMasks& masks, SliceLoads& loads,
               FillRule rule = FillRule::kGain);

// Takes the least valuable slices per record from each router that exceeds its budget. It may
// shrink cuts.
void trim_to_budgets(const SliceMask& cut_mask, double path_scale, SliceMasks& masks,
                     SliceLoads& loads);

}  // namespace flowstitch::controller
