// Lower bounds on coverage that need no routes. Every real path is a walk from an ingress to an
// exit over the contexts that manifests show, so what holds for all such walks holds for it.
#pragma once

#include <span>
#include <vector>

#include "collector/coverage/epoch_recordings.h"
#include "collector/measurement/measured_coverage.h"

namespace flowstitch::collector {

struct WalkInputs {
  Timing timing;
  Epoch epoch = 0;
  const EpochRecordings& recordings;
  std::span<const LinkLoss> link_losses;  // A walk may end on these links.
  size_t thread_count = 1;                // Does not affect the result.
};

using PairMatrix = std::vector<std::vector<double>>;

struct NetworkBound {
  // A hash has the greatest weight among the contexts of a walk, and then the least over all walks
  // and times. This is the mean over all hashes.
  double coverage = 0;
  // The causes of a bound below 1, apart from the gaps of `recordings`.
  bool has_unassigned_hash = false;
  std::vector<pb::Gap> gaps;  // LINK_LOSS and DISCARD.
};

NetworkBound compute_network_bound(const WalkInputs& inputs);

// Indexed by groups of `group_size` consecutive `routers`, by ingress and then by egress. The
// egress of a lost or discarded packet is unknown, so its walk counts for every pair with its
// ingress.
PairMatrix compute_pair_bounds(const WalkInputs& inputs, std::span<const RouterId> routers,
                               size_t group_size = 1);

}  // namespace flowstitch::collector
