// What an epoch's own objects cannot tell about its completeness.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "collector/coverage/coverage.pb.h"
#include "common/api/time_range.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Thread-safe. No call waits for another node.
class ExternalEvidence {
 public:
  ExternalEvidence(const Timing& timing, ObjectStore& store) : timing_(timing), store_(store) {}

  // Those of the ascending `routers` that, by their manifests of the next epoch, were not recording
  // at the end of `epoch`.
  std::vector<uint32_t> find_stopped_routers(Epoch epoch,
                                             const std::vector<uint32_t>& routers) const;

  // Records whether another shard lacks batches that the manifests of `epoch` name.
  void set_shard_incomplete(Epoch epoch, uint16_t shard, bool is_incomplete);
  std::vector<uint32_t> list_incomplete_shards(Epoch epoch) const;  // Ascending.

  // Whether `summary` was computed with the present evidence.
  bool matches_summary(const pb::CoverageSummary& summary) const;
  // Changes whenever the evidence for `range` may change without an object in `range`.
  uint64_t compute_digest(const EpochRange& range) const;
  void evict_epochs_before(Epoch epoch);

 private:
  struct StoppedRouters {
    uint64_t next_epoch_digest = 0;
    std::vector<uint32_t> requested_routers;
    std::vector<uint32_t> routers;
  };

  uint64_t get_next_digest(Epoch epoch) const;

  const Timing timing_;
  ObjectStore& store_;
  mutable std::mutex mutex_;
  mutable std::map<Epoch, StoppedRouters> stopped_routers_;  // The last result of each epoch.
  std::set<std::pair<Epoch, uint16_t>> incomplete_shards_;
};

}  // namespace flowstitch::collector
