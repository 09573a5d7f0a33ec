#pragma once

#include <list>
#include <mutex>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// The last snapshot of each recently read epoch, so that readers share its copies. Thread-safe.
class SnapshotCache {
 public:
  struct Entry {
    EpochSnapshotPointer snapshot;  // Null if the epoch is not cached.
    int64_t verification_us = 0;    // When its objects were last verified on the disk.
    uint64_t loss_count = 0;        // Of the store at that time.
    size_t copied_bytes = 0;
  };

  Entry find_entry(Epoch epoch) const;
  void add_entry(Entry entry);
  void remove_epoch(Epoch epoch);

 private:
  void move_entry(Epoch epoch, std::list<Entry>& destination);

  mutable std::mutex mutex_;
  std::list<Entry> entries_;  // Newest first.
};

}  // namespace flowstitch::collector
