// What the priority of the worst path and disjoint ranges cost, for `plan` and `status`.
#pragma once

#include "controller/planner/planner.h"

namespace flowstitch::controller {

// The best coverage found for one input under other options. A longer search may find more.
struct Alternatives {
  double total_coverage = 0;  // Of the plan that they are compared with.
  double total_coverage_with_cap_0 = 0;
  double min_coverage_with_overlap = 0;
  double total_coverage_with_overlap = 0;
};

// Runs up to two solves. `plan` is the result of `planner` for `input`.
Alternatives solve_alternatives(const Planner& planner, const PlanInput& input, const Plan& plan,
                                const SolveTimer& start_timer);

}  // namespace flowstitch::controller
