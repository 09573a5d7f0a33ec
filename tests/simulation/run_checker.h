#pragma once

#include "tests/simulation/storage_checker.h"
#include "tests/support/memory_disk.h"

namespace flowstitch::simulation {

// Checks that a replica deletes a batch only once it and one peer hold synced runs with exactly its
// records, and that a run lists only batches that all three replicas have held.
class RunChecker {
 public:
  RunChecker(const StorageChecker& storage, Checker& checker)
      : storage_(storage), checker_(checker) {}

  void observe_batch(uint16_t collector_index, const StoredObject& batch);
  void observe_run(uint16_t collector_index, const SharedBytes& run);
  // `path` is a segment or a run on `disk`. The epochs before `first_retained_epoch` have expired.
  void check_removal(uint16_t collector_index, const MemoryDisk& disk, const std::string& path,
                     Epoch first_retained_epoch);

 private:
  struct ObservedBatch {
    std::vector<FlowRecord> records;
    std::bitset<kReplicaCount> run_replicas;  // Those that have synced a run with these records.
  };

  ObservedBatch& get_batch(uint16_t collector_index, const ObjectId& id) {
    return batches_[{collector_index / kReplicaCount, id}];
  }
  // The batches whose original records `run` holds. Empty if it is damaged.
  std::set<ObjectId> read_run(uint16_t collector_index, const SharedBytes& run);

  const StorageChecker& storage_;
  Checker& checker_;
  std::map<std::pair<uint16_t, ObjectId>, ObservedBatch> batches_;  // By shard and id.
};

}  // namespace flowstitch::simulation
