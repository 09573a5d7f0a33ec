// What the priority of the worst path and disjoint ranges cost, for `plan` and `status`.
#pragma once

#include <functional>

#include "controller/planner/planner.h"

namespace flowstitch::controller {

// The best coverage found for one input under other options. A longer search may find more.
struct Alternatives {
  double total_coverage = 0;  // Of the plan that they are compared with.
  double total_coverage_with_cap_0 = 0;
  double min_coverage_with_overlap = 0;
  double total_coverage_with_overlap = 0;
};

// Returns a check that expires after `share` of the time limit of one solve, counted from this
// call.
using SolveTimer = std::function<DeadlineCheck(double share)>;

// Runs up to two solves. `plan` is the result for `input` under `options`.
Alternatives solve_alternatives(const PlanInput& input, const PlannerOptions& options,
                                const Plan& plan, const SolveTimer& start_timer);

}  // namespace flowstitch::controller
