// Converts weighted patterns to ranges.
#pragma once

#include <memory>
#include <vector>

#include "controller/planner/planning_problem.h"
#include "controller/planner/pricing.h"

namespace flowstitch::controller {

struct Slice {
  std::shared_ptr<const Pattern> pattern;
  double width = 0;  // As a share of the hash space.
  bool is_cut = false;  // See cuts.h. Only with allow_overlap.
};

// Gives each spare context, which must have no range yet, the hashes that no path covers before its
// tail or after its head. For a discard context, those are the hashes that no earlier hop owns on
// any planned path. With allow_overlap, it instead extends each cut to the walks of spare contexts.
void assign_spare_ranges(const PlanningProblem& problem, RangesByContext& ranges);

// Places `slices` consecutively in the hash space, then assigns ranges to the spare contexts.
RangesByContext lay_out_slices(const PlanningProblem& problem, std::vector<Slice> slices);

}  // namespace flowstitch::controller
