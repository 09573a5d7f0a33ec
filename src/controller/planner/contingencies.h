// The likeliest surges and link failures, as the flows that each would add to a router's contexts.
#pragma once

#include <map>
#include <vector>

#include "controller/planner/path_sample.h"

namespace flowstitch::controller {

// One event at one router.
struct Contingency {
  RouterId router = 0;
  double probability = 0;  // Per epoch.
  // The change of each context's flows, until a repair has replaced the plan.
  std::map<ContextId, double> added_counts;
};

// The events are a threefold surge of each ingress and of each egress, and the failure of each
// link. Omits the routers at which an event could fill only a small part of the table.
std::vector<Contingency> list_contingencies(const PlanningProblem& problem, const Routing& routing,
                                            const PathSample& sample);

}  // namespace flowstitch::controller
