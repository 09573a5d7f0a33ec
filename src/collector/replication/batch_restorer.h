#pragma once

#include <atomic>
#include <deque>
#include <list>

#include "collector/replication/local_store.h"
#include "common/base/parallel.h"

namespace flowstitch::collector {

// How long a reader waits for a damaged page.
inline constexpr int64_t kPageRepairTimeoutUs = 4 * kSecondUs;

struct RestoreOptions {
  ThreadOptions threads;
  uint64_t max_cached_bytes = uint64_t{256} << 20;
  int64_t repair_timeout_us = kPageRepairTimeoutUs;
};

// Turns stubs into batches again. A scan of a run costs about as much for one epoch as for several,
// so it reads ahead and keeps recent results in memory. Thread-safe.
class BatchRestorer {
 public:
  BatchRestorer(LocalStore& store, const RestoreOptions& options)
      : store_(store), options_(options) {}

  // See ObjectStore::load_batches.
  EpochSnapshotPointer load_batches(const EpochSnapshotPointer& snapshot);
  // See ObjectStore::should_restore_epoch.
  bool should_restore_epoch(Epoch epoch);

 private:
  struct CachedEpoch {
    Epoch epoch = 0;
    std::vector<StoredObject> batches;  // Sorted by id.
    uint64_t byte_count = 0;
  };

  bool fill_from_cache(EpochSnapshot& snapshot);
  void restore_from_run(const RunName& name, EpochSnapshot& snapshot);
  Epoch count_cacheable_epochs(const RunName& name) const;
  Epoch choose_last_epoch(const RunName& name, Epoch epoch) const;
  void add_to_cache(std::span<const StoredObject> batches);

  LocalStore& store_;
  const RestoreOptions options_;

  std::mutex scan_mutex_;              // One scan runs at a time.
  std::atomic<Epoch> next_epoch_ = 0;  // That a sequential reader needs next.

  std::mutex cache_mutex_;
  std::list<CachedEpoch> cache_;      // Most recently used first.
  std::deque<Epoch> scanned_epochs_;  // The latest arguments of should_restore_epoch.
};

}  // namespace flowstitch::collector
