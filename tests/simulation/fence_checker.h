#pragma once

#include <array>

#include "common/upload/uploader.h"
#include "tests/simulation/checker.h"

namespace flowstitch::simulation {

// A fence moves only ranges that gain an owner on every path, unless the router's process has
// ended. The collectors save none of the router's records of those ranges, and all of its others.
class FenceChecker {
 public:
  using HashKeys = std::map<uint32_t, HashKey>;

  FenceChecker(const Traffic& traffic, Checker& checker, HashKeys hash_keys)
      : traffic_(traffic), checker_(checker), hash_keys_(std::move(hash_keys)) {}

  // The batches and the manifest of one epoch, as the router has made them.
  void observe_closed_epoch(const std::vector<UploadObject>& objects);
  void observe_closed_connections(RouterId router) { closed_routers_.insert(router); }
  // The content of an object has reached a replica, which now decides whether to write it.
  void observe_upload(uint16_t collector_index, const ObjectId& id) {
    upload_indexes_[{collector_index, id}] = sync_count_;
  }
  void observe_sync(uint16_t collector_index, const StoredObject& object);
  // Call at the end of the run.
  void check_records();

 private:
  struct Recording {
    uint32_t hash_key_id = 0;
    std::vector<FlowRecord> records;
  };
  struct SyncedObject {
    SharedBytes content;
    // Both count the calls of observe_sync. A fence can overtake a batch in the write queue.
    size_t admission_index = 0;  // When the replica that synced it first last received it.
    size_t last_sync_index = 0;  // Of the last replica's first copy.
    std::set<uint16_t> collectors;
  };

  void check_version(const StoredObject& object);
  // Whether a fence that all replicas had before `sync_index`, or any fence, has moved the record.
  bool is_moved(Epoch epoch, const FlowRecord& record, uint32_t hash_key_id,
                std::optional<size_t> sync_index) const;

  const Traffic& traffic_;
  Checker& checker_;
  HashKeys hash_keys_;
  std::set<RouterId> closed_routers_;
  std::map<ObjectId, Recording> recordings_;  // By the id of the manifest.
  std::map<ObjectId, SyncedObject> objects_;
  std::map<std::pair<uint16_t, ObjectId>, size_t> upload_indexes_;
  std::set<uint32_t> checked_versions_;
  size_t sync_count_ = 0;
};

}  // namespace flowstitch::simulation
