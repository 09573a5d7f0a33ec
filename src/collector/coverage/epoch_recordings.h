// What the manifests of one epoch prove about each context.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "collector/coverage/context_recording.h"
#include "collector/coverage/coverage.pb.h"
#include "collector/coverage/external_evidence.h"
#include "collector/measurement/measured_manifest.h"

namespace flowstitch::collector {

struct ContextKey {
  uint32_t hops = 0;             // A result of pack_hops.
  uint32_t recording_index = 0;  // Into RouterRecording::recordings.

  bool operator==(const ContextKey&) const = default;
};

struct RouterRecording {
  bool has_manifest = false;
  bool is_active = false;  // By the configuration, or because it has a manifest.
  // Whether observed_hops has every context that carried a packet in the epoch.
  bool has_observed_all = false;
  bool omits_discards = false;          // A manifest is from a release before 0.4.
  std::vector<uint32_t> observed_hops;  // Results of pack_hops.
  uint64_t record_count = 0;
  uint32_t record_budget = 0;
  double retained_share = 1;                 // The least of its manifests.
  std::vector<size_t> gap_indexes;           // Into EpochRecordings::gaps.
  std::vector<ContextKey> context_keys;      // Ascending.
  std::vector<ContextRecording> recordings;  // Distinct.
};

struct EpochRecordings {
  std::vector<RouterRecording> routers;  // Indexed by RouterId.
  std::vector<pb::Gap> gaps;  // One per router and reason, without path_count and expected_loss.
  std::vector<ObjectId> local_batch_ids;  // The batches of this shard that the manifests name.
  // As in CoverageSummary.
  std::vector<uint32_t> batch_counts;
  std::vector<uint32_t> unfinished_routers;
  std::vector<uint32_t> stopped_routers;
  std::vector<uint32_t> incomplete_shards;

  // Returns nullptr if the context had no range.
  const ContextRecording* find_context(const Context& context) const;
};

// For one egress router. The defaults depend on the size of the network.
struct PathLimits {
  std::optional<size_t> max_suffix_count;  // With more, classify_paths bounds the paths.
  std::optional<size_t> max_exact_class_count;
  // If the lossy paths have more hash segments, the causes are found for a sample of those paths.
  std::optional<size_t> max_explained_segment_count;
};

struct CoverageConfig {
  Timing timing;
  size_t router_count = 0;
  uint16_t shard = 0;       // The shard from which the snapshots come.
  size_t thread_count = 1;  // Does not affect the result.
  // False before a router was added to the deployment and after it was retired.
  std::function<bool(RouterId, Epoch)> is_router_active = [](RouterId, Epoch) { return true; };
  PathLimits path_limits;
  // The edge routers are those of the HistoryBuilder for which this is true.
  std::function<bool(RouterId, Epoch)> is_edge_router = [](RouterId, Epoch) { return true; };
  // Called on several threads during a report, which ends if it throws.
  std::function<void()> check_cancellation = [] {};

  // See delivery.h.
  bool is_epoch_settled(const EpochSnapshot& snapshot) const;
  // Of everything here on which the report of `epoch` depends.
  uint64_t compute_digest(Epoch epoch) const;
};

pb::Gap make_gap(RouterId router, pb::Gap::Reason reason);

// Whether records that would fill such a gap may still arrive, or are lost. An epoch is complete if
// it has no such gap and no FENCED one.
bool is_delivery_gap(pb::Gap::Reason reason);

// A manifest yields holdings only if it is valid, no shard lacks its batches, its clock was within
// the bound and it names the epoch's most common hash key. `manifests` are those of `snapshot`, and
// `evidence` may be null.
EpochRecordings read_recordings(const CoverageConfig& config, const EpochSnapshot& snapshot,
                                std::span<const DecodedManifest> manifests,
                                const ExternalEvidence* evidence = nullptr);

// Adds `name` to Gap.interfaces, unless that has it or is full.
void add_gap_interface(const std::string& name, pb::Gap& gap);

}  // namespace flowstitch::collector
