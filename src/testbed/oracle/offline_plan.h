// Plans that are computed outside a cluster, with full knowledge of the traffic.
#pragma once

#include <span>
#include <string>

#include "controller/planner/planner.h"
#include "testbed/traffic/ground_truth.h"

namespace flowstitch::testbed {

// The records per epoch at the busiest router when all of `demands` are covered.
double estimate_needed_budget(const Topology& topology, std::span<const Demand> demands);

// The reference for one epoch: a plan for its true flow counts under each of its link states.
struct OfflineResult {
  // The share of flows that these plans own on the true paths, if each applies from the instant of
  // its link change and no table overflows.
  double coverage = 0;
  double planned_coverage = 0;  // The same if every flow followed a shortest path to its egress.
  double min_coverage = 1;  // The least minimum path coverage of these plans.
  bool is_converged = true;     // No solve reached its time limit.
  // Of a plan that ignores the worst path, for the link state that lasts longest.
  double best_total_coverage = 0;
  // The flows that a plan for the demands alone sheds before a version can answer a surge.
  double early_shed_flow_count = 0;
};

// `arguments` are those that a controller has accepted.
controller::PlannerOptions parse_planner_options(std::span<const std::string> arguments);

OfflineResult compute_offline_result(const GroundTruth& truth, size_t epoch_index, const controller::PlannerOptions& options = {});

}  // namespace flowstitch::testbed
