#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "collector/replication/stored_epoch.h"

namespace flowstitch::collector {

// One replica's durable objects. Thread-safe, but the methods that change files must not run
// concurrently with each other. No reader waits for a write or a sync.
class LocalStore {
 public:
  // A large write goes to up to `write_thread_count` segments at once.
  explicit LocalStore(Disk& disk, size_t write_thread_count = 1);

  // The newest `max_count` non-empty epochs in [first, last], ascending.
  std::vector<EpochSelection> select_epochs(Epoch first, Epoch last, size_t max_count = SIZE_MAX);
  // The objects of one epoch and their sorted ids, at the same moment.
  std::pair<EpochSelection, std::vector<ObjectId>> read_inventory(Epoch epoch);
  std::vector<ObjectId> list_ids(Epoch epoch, ObjectKind kind);
  bool contains_object(const ObjectId& id);
  // Like read_verified_object, but reads the content only once per process.
  std::optional<uint64_t> find_verified_checksum(const ObjectId& id);
  // Empty if the object is missing or fails its checksum, which discards it.
  std::optional<ObjectRecord> read_verified_object(const ObjectId& id);
  // Has no objects if the epoch does not exist.
  EpochSnapshotPointer make_snapshot(const EpochSelection& selection);

  // Rises whenever a durable object is found missing or corrupt.
  uint64_t get_loss_count() const { return loss_count_; }
  std::set<Epoch> take_epochs_with_loss();
  // Earlier timed epochs have been deleted.
  Epoch get_first_retained_epoch() const { return first_retained_epoch_; }
  // Another replica has deleted the earlier timed epochs.
  void set_peer_first_retained_epoch(Epoch epoch) { peer_first_retained_epoch_ = epoch; }
  // See ObjectStore.
  Epoch get_first_served_epoch() const;
  uint64_t get_used_bytes() const { return used_bytes_; }
  // The number of epochs that the size limit has deleted.
  uint64_t get_early_deletion_count() const { return early_deletion_count_; }
  // Makes apply_retention measure the epoch's directory again.
  void mark_size_changed(Epoch epoch);

  // The remaining methods change files and throw Error.

  // Appends and syncs the records. After an error, some may be durable.
  void write_objects(std::vector<ObjectRecord> records);
  // Updates the index files of some changed epochs, newest first, which shortens the next start.
  void write_index_files();
  // Deletes the timed epochs before `first`, and further old ones while more than `max_bytes` are
  // used, but none from `first_protected` on.
  void apply_retention(Epoch first, uint64_t max_bytes, Epoch first_protected);

 private:
  struct OpenSegment {
    uint32_t number = 0;
    uint64_t size = 0;
  };

  // Calls `visit` under the lock. Returns a default value if the epoch does not exist.
  template <typename Visit>
  auto visit_epoch(Epoch epoch, Visit visit);
  void write_epoch(Epoch epoch, std::span<const ObjectRecord> records);
  void append_to_segment(Epoch epoch, std::span<const ObjectRecord> records,
                         std::optional<OpenSegment>& slot);
  std::optional<Epoch> take_unindexed_epoch();
  void measure_resized_epochs();
  void save_first_retained_epoch();
  void limit_loaded_indexes(Epoch used_epoch);

  Disk& disk_;
  const size_t write_thread_count_;
  std::atomic<uint64_t> loss_count_ = 0;
  std::atomic<Epoch> first_retained_epoch_ = kFirstTimedEpoch;
  std::atomic<Epoch> peer_first_retained_epoch_ = kFirstTimedEpoch;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> early_deletion_count_ = 0;

  std::mutex mutex_;
  std::map<Epoch, StoredEpoch> epochs_;
  std::deque<Epoch> loaded_epochs_;  // Most recently used first.
  std::set<Epoch> epochs_with_loss_;
  std::set<Epoch> resized_epochs_;
  std::set<Epoch> unindexed_epochs_;

  // Used only by the methods that change files. A process appends only to segments that it
  // created, so no record follows a torn one.
  std::map<Epoch, std::vector<std::optional<OpenSegment>>> open_segments_;
  std::set<Epoch> previously_resized_epochs_;
  std::map<Epoch, uint64_t> epoch_bytes_;
};

}  // namespace flowstitch::collector
