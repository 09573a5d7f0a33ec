// Both functions throw InputError for an unknown router, or a negative or non-finite count.
#pragma once

#include "controller/planner/planner.h"

namespace flowstitch::controller {

void check_demands(std::span<const Demand> demands, const Topology& topology);
void check_plan_input(const PlanInput& input);

}  // namespace flowstitch::controller
