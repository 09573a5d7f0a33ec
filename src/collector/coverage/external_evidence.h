// What an epoch's own objects cannot tell about its completeness.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "collector/coverage/coverage.pb.h"
#include "collector/coverage/router_activity.h"
#include "common/api/time_range.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Thread-safe. No call waits for another node.
class ExternalEvidence {
 public:
  ExternalEvidence(const Timing& timing, ObjectStore& store,
                   std::function<bool(RouterId, Epoch)> is_router_active)
      : timing_(timing), store_(store), is_router_active_(std::move(is_router_active)) {}

  // Those of the ascending `routers` that, by later epochs, were not recording at the end of
  // `epoch`.
  std::vector<uint32_t> find_stopped_routers(Epoch epoch, std::span<const uint32_t> routers) const;
  // The same, without the routers of which this replica has a manifest that `snapshot` lacks. The
  // chain of such a router may be whole only with that manifest.
  std::vector<uint32_t> find_stopped_routers(const EpochSnapshot& snapshot,
                                             std::span<const uint32_t> routers) const;
  // For each of `routers`, RouterActivity::local_flow_count of a recent epoch before `epoch`, or 0.
  std::vector<uint32_t> find_local_flow_counts(Epoch epoch,
                                               std::span<const uint32_t> routers) const;
  RouterActivityReader& get_activities() const { return activities_; }

  // Records whether another shard lacks batches that the manifests of `epoch` name.
  void set_shard_incomplete(Epoch epoch, uint16_t shard, bool is_incomplete);
  std::vector<uint32_t> list_incomplete_shards(Epoch epoch) const;  // Ascending.
  // Saves a limited number of those changes, newest first, for the next process. Logs failures.
  void save_incomplete_shards();

  // Whether `summary` was computed with the present evidence.
  bool matches_summary(const pb::CoverageSummary& summary) const;
  // Changes with the incomplete shards of `range`, and with the objects of the next epoch.
  uint64_t compute_digest(const EpochRange& range) const;
  void evict_epochs_before(Epoch epoch);

 private:
  bool is_router_stopped(RouterId router, Epoch epoch) const;
  // Needs the lock. The first call for an epoch reads its file.
  std::set<uint32_t>& load_incomplete_shards(Epoch epoch) const;

  const Timing timing_;
  ObjectStore& store_;
  const std::function<bool(RouterId, Epoch)> is_router_active_;
  mutable RouterActivityReader activities_{timing_, store_};
  mutable std::mutex mutex_;
  mutable std::map<Epoch, std::set<uint32_t>> incomplete_shards_;
  std::set<Epoch, std::greater<>> unsaved_epochs_;
};

}  // namespace flowstitch::collector
