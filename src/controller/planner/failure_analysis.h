// What each single link failure does to a plan, before and after the controller repairs it.
#pragma once

#include <vector>

#include "controller/planner/online_planner.h"

namespace flowstitch::controller {

struct LinkFailure {
  Link link;  // Both directions fail.
  double unroutable_flow_count = 0;
  // Both deduct shedding, and their total_coverage counts the unroutable flows as missing.
  PlanEvaluation before_repair;
  PlanEvaluation after_repair;
};

// Returns one entry per link that is up, worst first: by total coverage after the repair, then by
// peak utilization. `input.loads` must be those of `input.demands`.
std::vector<LinkFailure> analyze_link_failures(const PlanInput& input,
                                               const RangeAssignment& assignment,
                                               const PlannerOptions& options,
                                               const StageTimer& start_stage);

// The flows of `input.demands` that `input.loads` lacks.
double count_unroutable_flows(const PlanInput& input);

}  // namespace flowstitch::controller
