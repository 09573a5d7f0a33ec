#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>

#include "collector/replication/saved_runs.h"
#include "collector/replication/snapshot_cache.h"
#include "collector/replication/stored_epoch.h"
#include "common/base/hash_ranges.h"
#include "common/protocol/totals_partitions.h"

namespace flowstitch::collector {

using EpochIntervals = HashRanges;  // The same set arithmetic applies to epoch numbers.

struct StoreOptions {
  size_t write_thread_count = 1;  // A large write goes to up to this many segments at once.
  Timing timing;
  // Thread-safe. A time daemon neither steps nor slews the default clock.
  std::function<int64_t()> read_monotonic_us = [] { return read_clock_us(CLOCK_MONOTONIC_RAW); };
  uint64_t max_pending_bytes = uint64_t{1} << 30;  // Of the objects that await their write.
  // Thread-safe. Called once new objects of an epoch are durable and readable.
  std::function<void(Epoch)> handle_arrival = [](Epoch) {};
};

struct EpochUsage {
  Epoch epoch = 0;
  uint64_t bytes = 0;
  int64_t min_age_us = 0;     // Of its newest object.
  uint64_t object_bytes = 0;  // The part of `bytes` in its segments.
  uint64_t run_bytes = 0;     // Of the runs that expire with it.
};

struct EpochBatches {
  Epoch epoch = 0;
  bool has_stubs = false;
};

// One replica's durable objects. Thread-safe, but the methods that change files must not run
// concurrently with each other. No reader waits for a write or a sync, and no writer for a read.
class LocalStore {
 public:
  explicit LocalStore(Disk& disk, StoreOptions options = {});

  // The store's clock. It resumes at the last stored write time and stands still between processes,
  // so it never advances faster than real time, whatever the wall clock does.
  int64_t get_elapsed_us() const { return options_.read_monotonic_us() - clock_origin_us_; }
  // A lower bound on the real time since any replica received an object of `epoch`.
  int64_t get_min_age_us(Epoch epoch);

  // The newest `max_count` non-empty epochs in [first, last], ascending.
  std::vector<EpochSelection> select_epochs(Epoch first, Epoch last, size_t max_count = SIZE_MAX);
  uint64_t sum_digests(Epoch first, Epoch last) const;
  // The objects of one epoch and their sorted ids, at the same moment.
  std::pair<EpochSelection, std::vector<ObjectId>> read_inventory(Epoch epoch);
  std::vector<ObjectId> list_ids(Epoch epoch, ObjectKind kind);
  // Those that no stub has replaced.
  std::vector<ObjectId> list_batches_with_content(Epoch epoch);
  // The epochs in [first, last] that have such batches or, until their index is loaded, may have.
  std::vector<EpochBatches> find_epochs_with_batches(Epoch first, Epoch last) const;
  // Counts the stubs that are not among the sorted `listed_ids` as lost.
  void discard_stubs(Epoch epoch, std::span<const ObjectId> listed_ids);
  SavedRuns& get_runs() { return runs_; }
  bool contains_object(const ObjectId& id);
  // Empty if the object is missing, unreadable or corrupt, which discards it.
  std::optional<ObjectRecord> read_verified_object(const ObjectId& id);
  // Empty if the epoch does not exist or has unreadable data.
  std::optional<EpochIndex> copy_index(Epoch epoch);
  // Has no objects if the epoch does not exist. Omits and discards corrupt objects, except for
  // batches, which their readers verify.
  EpochSnapshotPointer make_snapshot(const EpochSelection& selection);
  // The objects of `kinds` in that snapshot. Empty `kinds` stand for all kinds. Without
  // `verifies_cached`, it reads no object that the epoch's last snapshot has copied.
  std::vector<StoredObject> read_objects(const EpochSelection& selection,
                                         std::span<const ObjectKind> kinds,
                                         bool verifies_cached = true,
                                         const ObjectIdFilter& is_selected = {});

  // Rises whenever a durable object is found missing, corrupt or unreadable.
  uint64_t get_loss_count() const { return loss_count_; }
  std::set<Epoch> take_epochs_with_loss();
  // These epochs omit objects that the disk may still hold.
  EpochIntervals list_unreadable_epochs() const;
  // Those among them whose omitted objects have unknown ids.
  EpochIntervals list_unscanned_epochs() const;
  // The sorted ids of one epoch's readable and unreadable objects.
  std::vector<ObjectId> list_known_ids(Epoch epoch);
  // True if a copy that was just written to `epoch` was unreadable too. Further ones would be
  // useless until the next retry_unreadable_epochs.
  bool is_repair_suspended(Epoch epoch) const;
  // The cause for the first such epoch in [first, last]; empty if there is none.
  std::string find_read_error(Epoch first, Epoch last) const;
  // Gives up the unreadable data of the epochs in [first, end), unless get_loss_count has risen
  // above `loss_count`.
  void forget_unreadable_data(Epoch first, Epoch end, uint64_t loss_count);
  // The earlier timed epochs have expired on the shard. This replica neither stores nor fetches
  // their objects.
  Epoch get_first_retained_epoch() const { return first_retained_epoch_; }
  bool is_deleted(Epoch epoch) const {
    return is_totals_partition(epoch) ? epoch < first_retained_partitions_[get_resolution(epoch)]
                                      : is_expired(epoch, first_retained_epoch_);
  }
  // The counterparts of get_first_retained_epoch and expire_epochs_before for long-term totals.
  Epoch get_first_retained_partition(Resolution resolution) const {
    return first_retained_partitions_[resolution];
  }
  void expire_partitions_before(Resolution resolution, Epoch end) {
    first_retained_partitions_[resolution] =
        std::max(get_first_retained_partition(resolution), end);
  }
  // Only for the replica's own thread, once two replicas have voted for `end`.
  void expire_epochs_before(Epoch end) {
    agreed_expiry_ = std::max(agreed_expiry_.load(), end);
    first_retained_epoch_ = std::max(first_retained_epoch_.load(), end);
  }
  // The greatest first retained epoch that an expiry object on this disk is known to state.
  Epoch get_saved_expiry() const { return saved_expiry_; }
  // The shard has no earlier timed epoch: they have expired, or precede an added shard.
  Epoch get_first_shard_epoch() const {
    return std::max<Epoch>(first_retained_epoch_, first_stored_epoch_);
  }
  void set_first_stored_epoch(Epoch epoch) { first_stored_epoch_ = epoch; }
  // See ObjectStore for both.
  Epoch get_first_served_epoch() const;
  std::vector<EpochDigest> list_served_epochs(Epoch first, Epoch last);
  const StoreOptions& get_options() const { return options_; }
  Disk& get_disk() const { return disk_; }
  uint64_t get_used_bytes() const { return used_bytes_ + runs_.get_used_bytes(); }
  uint64_t get_overhead_bytes() const { return overhead_bytes_; }
  // Makes measure_epochs measure the epoch's directory again.
  void mark_size_changed(Epoch epoch);

  // The remaining methods change files and throw Error.

  // Appends and syncs the records. After an error, some may be durable.
  void write_objects(std::vector<ObjectRecord> records);
  // Rewrites the segments of `epoch` with stubs for the sorted `batch_ids`, which a saved run must
  // list. Returns false and changes nothing if another object is unreadable.
  bool replace_batches(Epoch epoch, std::span<const ObjectId> batch_ids);
  // Reads the unreadable data again.
  void retry_unreadable_epochs();
  // Updates the index files of some changed epochs, newest first, which shortens the next start.
  void write_index_files();
  // The non-empty timed epochs, ascending. Also updates get_used_bytes.
  std::vector<EpochUsage> measure_epochs();
  // The size of the partitions from `first` to `last`, as last measured.
  uint64_t count_partition_bytes(Epoch first, Epoch last) const;
  // The part of get_used_bytes that failed deletions have left behind.
  uint64_t count_unremoved_bytes() const;
  // Saves the first retained epoch, and deletes the earlier ones that are left. Returns those.
  std::vector<Epoch> remove_expired_epochs(Epoch open_epoch);
  // The same for the partitions of long-term totals.
  void remove_expired_partitions();

 private:
  struct OpenSegment {
    uint32_t number = 0;
    uint64_t size = 0;
  };

  // Calls `visit` under the lock. Returns a default value if the epoch does not exist.
  template <typename Visit>
  auto visit_epoch(Epoch epoch, Visit visit);
  void load_index(Epoch epoch);
  void discard_object(const ObjectId& id, ContentState state);
  void set_unreadable(Epoch epoch, bool is_unreadable);
  void reopen_epoch(Epoch epoch);
  uint32_t allocate_segment(Epoch epoch);
  void measure_epoch(Epoch epoch);
  void set_epoch_usage(Epoch epoch, const DiskUsage& usage);
  void start_clock();
  void write_epoch(Epoch epoch, std::span<const ObjectRecord> records);
  void append_to_segment(Epoch epoch, std::span<const ObjectRecord> records,
                         std::optional<OpenSegment>& slot);
  bool is_repair_readable(Epoch epoch, const std::string& path, uint64_t offset);
  std::optional<Epoch> take_unindexed_epoch();
  void measure_resized_epochs();
  void save_expiry(Epoch open_epoch, Epoch first_retained_epoch);
  bool remove_epoch(Epoch epoch);
  std::vector<RunName> list_expired_runs(Epoch first_retained_epoch) const;
  void remove_expired_runs(Epoch first_retained_epoch);
  std::optional<StoredEpoch::Index> limit_loaded_indexes(Epoch used_epoch);

  Disk& disk_;
  const StoreOptions options_;
  SavedRuns runs_;
  int64_t clock_origin_us_ = 0;
  std::atomic<uint64_t> loss_count_ = 0;
  std::atomic<Epoch> first_retained_epoch_ = kFirstTimedEpoch;
  std::atomic<Epoch> first_stored_epoch_ = kFirstTimedEpoch;
  std::atomic<Epoch> agreed_expiry_ = kFirstTimedEpoch;
  std::atomic<Epoch> saved_expiry_ = kFirstTimedEpoch;
  ByResolution<std::atomic<Epoch>> first_retained_partitions_{};
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> overhead_bytes_ = 0;
  SnapshotCache snapshots_;

  mutable std::mutex mutex_;
  std::map<Epoch, StoredEpoch> epochs_;
  std::deque<Epoch> loaded_epochs_;  // Most recently used first.
  std::set<Epoch> epochs_with_loss_;
  EpochIntervals unreadable_epochs_;
  std::set<Epoch> suspended_repair_epochs_;
  std::set<Epoch> resized_epochs_;
  std::set<Epoch> unindexed_epochs_;

  // Used only by the methods that change files. A process appends only to segments that it
  // created, so no record follows a torn one.
  std::map<Epoch, std::vector<std::optional<OpenSegment>>> open_segments_;
  std::set<Epoch> previously_resized_epochs_;
  std::map<Epoch, DiskUsage> epoch_bytes_;
  Epoch next_retried_epoch_ = 0;
  Epoch marked_epoch_ = kFirstTimedEpoch;  // Of the retention marker.
  ByResolution<Epoch> marked_partitions_{};
};

}  // namespace flowstitch::collector
