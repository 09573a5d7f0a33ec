// How a scenario's demands vary over time, and which part of them forms connections.
#pragma once

#include "testbed/traffic/pair_sampler.h"

namespace flowstitch::testbed {

inline constexpr size_t kDemandStepsPerEpoch = 32;
inline constexpr size_t kMaxDemandEpochCount = 128;  // The factors repeat after this many epochs.

// The factors of the epoch before the run, and then of the run's epochs. Their logarithm is the sum
// of a slow random walk that returns to 0, and of noise that is correlated for about two steps.
SourceFactors draw_source_factors(const Scenario& scenario);

struct SplitDemands {
  std::vector<Demand> one_way;
  // The source is the client's router. Half of a flow_count are flows from the target back to it.
  std::vector<Demand> connections;
};

// Scenario::bidirectional_share of the lesser direction of each pair become connections, so every
// pair keeps its demand.
SplitDemands split_demands(const Scenario& scenario);

}  // namespace flowstitch::testbed
