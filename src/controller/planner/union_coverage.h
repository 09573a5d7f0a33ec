// Coverage where ranges overlap on some paths, so that widths cannot be added.
#pragma once

#include "controller/planner/slice_masks.h"

namespace flowstitch::controller {

struct UnionCoverage {
  double minimum = 1;
  double total = 1;
};

// Counts a hash for a router pair only if all of the pair's paths cover it, which gives a lower
// bound. Pairs are weighted by PlanInput::demands, or by a gravity model if there are none.
UnionCoverage compute_union_coverage(const PlanningProblem& problem, const RangesByContext& ranges);

}  // namespace flowstitch::controller
