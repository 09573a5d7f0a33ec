#pragma once

#include <bitset>

#include "collector/replication/maintenance.h"
#include "common/base/shard_layout.h"
#include "tests/simulation/checker.h"

namespace flowstitch::simulation {

struct StorageSetup {
  ShardLayout shards;
  std::vector<collector::MaintenanceOptions> limits;  // By collector index.
  Epoch period_epoch_count = 1;                       // Of a run.

  uint16_t get_collector_count() const { return static_cast<uint16_t>(limits.size()); }
};

StorageSetup draw_storage_setup(Scheduler& scheduler, const Timing& timing, Profile profile);

struct ObservedRead {
  uint16_t collector_index = 0;
  int64_t start_us = 0;
  Epoch first = 0;
  Epoch last = 0;
  Epoch first_served_epoch = 0;  // After the read, as is the next member.
  int64_t clock_step_us = 0;
};

// Observes the collectors' disks, acknowledgements and reads, and checks durability and retention.
class StorageChecker {
 public:
  StorageChecker(const Scheduler& scheduler, const Timing& timing, const StorageSetup& setup,
                 Checker& checker)
      : scheduler_(scheduler),
        timing_(timing),
        setup_(setup),
        checker_(checker),
        shards_(setup.shards.get_shard_count()) {}

  void observe_sync(uint16_t collector_index, const StoredObject& object, int64_t clock_step_us);
  // Without `shard`, on every shard that has received the object.
  void observe_acknowledgement(const ObjectId& id, std::optional<uint16_t> shard = {});
  // A collector's disk is about to be wiped, restored from a backup or corrupted.
  void observe_data_loss() { last_data_loss_us_ = scheduler_.get_time_us(); }
  // These two concern the epochs that have not begun in true time, which a reset deletes. It also
  // forgets an expiry that has passed the present.
  bool has_future_objects() const;
  void forget_future_objects();
  size_t count_synced_copies(uint16_t shard, const ObjectId& id) const {
    return shards_[shard].at(id).synced_replicas.count();
  }
  void check_deletion(uint16_t collector_index, Epoch epoch);
  void check_read(const ObservedRead& read, std::span<const EpochSnapshotPointer> snapshots);

 private:
  struct ObservedObject {
    size_t content_hash = 0;
    int64_t first_sync_us = 0;
    int64_t max_clock_step_us = 0;  // Of the replicas when they synced it.
    std::bitset<kReplicaCount> synced_replicas;
    bool is_deleted = false;  // By any replica.
    int64_t acknowledged_us = INT64_MAX;
  };
  using Objects = std::map<ObjectId, ObservedObject>;

  bool is_required(const ObservedRead& read, const ObservedObject& object) const;
  bool has_two_size_limits(uint16_t shard) const;
  int64_t find_origin_us(uint16_t shard, Epoch epoch) const;
  void check_expired_epochs(uint16_t shard, Epoch first_served_epoch);

  const Scheduler& scheduler_;
  Timing timing_;
  const StorageSetup& setup_;
  Checker& checker_;
  std::vector<Objects> shards_;
  int64_t start_us_ = scheduler_.get_time_us();
  int64_t last_data_loss_us_ = INT64_MIN;
};

}  // namespace flowstitch::simulation
