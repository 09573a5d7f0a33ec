// The part of a report that does not depend on the routing history.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "collector/coverage/flood_totals.h"
#include "collector/coverage/listed_paths.h"
#include "collector/coverage/walk_bounds.h"

namespace flowstitch::collector {

// Immutable and thread-safe. The revisions of a report share it while only batches and routing
// histories arrive.
struct ManifestAnalysis {
  // Decodes each manifest of `snapshot` once. `evidence` may be null.
  ManifestAnalysis(const CoverageConfig& config, const EpochSnapshot& snapshot,
                   const ExternalEvidence* evidence);

  // Whether `snapshot` has the same manifests and fences, and the same of the batches they name.
  bool describes_snapshot(const EpochSnapshot& snapshot) const;

  WalkInputs get_walk_inputs() const {
    return {timing, epoch, recordings, link_losses, thread_count};
  }

  Timing timing;
  Epoch epoch;
  size_t thread_count;
  EpochRecordings recordings;
  std::vector<ObjectId> input_ids;  // The objects that describes_snapshot compares.
  std::vector<RouterCounters> counters;
  std::vector<LinkLoss> link_losses;
  PairWeights pair_weights;
  NetworkBound network_bound;
  std::optional<FlowCoverageEstimate> flow_coverage;
  // As in CoverageSummary.
  std::vector<uint32_t> silent_routers;
  std::vector<uint32_t> local_flow_counts;
  std::vector<FloodTotal> floods;
  // Has the recordings and the bound of the flows outside `floods`. Null if there are none.
  std::shared_ptr<const ManifestAnalysis> without_floods;

 private:
  void add_flow_coverage(const AuditSample& sample, const ExternalEvidence* evidence);
  std::vector<ObjectId> list_input_ids(const EpochSnapshot& snapshot) const;
};

}  // namespace flowstitch::collector
