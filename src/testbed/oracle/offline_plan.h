// Plans that are computed outside a cluster, with full knowledge of the traffic.
#pragma once

#include <span>

#include "testbed/traffic/ground_truth.h"

namespace flowstitch::testbed {

// The records per epoch at the busiest router when all of `demands` are covered.
double estimate_needed_budget(const Topology& topology, std::span<const Demand> demands);

// The share of flows that a plan for the epoch's true flow counts would record: the mean over the
// epoch's routes, weighted by time.
double compute_offline_coverage(const GroundTruth& truth, size_t epoch_index);

}  // namespace flowstitch::testbed
