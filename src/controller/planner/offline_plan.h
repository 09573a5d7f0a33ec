// The `plan` command: from input files to a plan file. See docs/formats/plan.md.
#pragma once

#include <cstdint>
#include <string>

#include "controller/planner/planner.h"

namespace flowstitch::controller {

struct OfflinePlanRequest {
  std::string topology_path;
  std::string demands_path;  // Empty for equal demands between all routers.
  std::string budgets_path;  // Empty if every router has default_budget.
  std::string output_path;
  uint32_t default_budget = 150'000;
  double time_limit_seconds = 10;  // Wall time, including reading and writing the files.
  double growth_factor = 1;        // Multiplies every demand.
  bool analyzes_link_failures = false;
  PlannerOptions options;
};

// Throws InputError for an invalid file.
PlanInput read_plan_input(const OfflinePlanRequest& request, Planner& planner);

// Writes the plan file and returns a summary for the operator.
std::string write_offline_plan(const OfflinePlanRequest& request);

}  // namespace flowstitch::controller
