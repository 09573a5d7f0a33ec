#pragma once

#include <mutex>
#include <vector>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

inline bool is_routing_history(const StoredObject& object) {
  return object.id.kind == ObjectKind::kRoutingHistory;
}

// Returns `snapshot` if it has a routing history. Otherwise adds the last one that was saved
// shortly before its epoch, if any. Throws UnavailableError.
EpochSnapshotPointer add_earlier_history(ObjectStore& store, const EpochSnapshotPointer& snapshot);

// One report calls add_earlier_history several times, and each call takes a round trip. This keeps
// the history of the preceding epoch until that epoch changes on this replica. Thread-safe.
class EarlierHistoryCache {
 public:
  explicit EarlierHistoryCache(ObjectStore& store) : store_(store) {}

  // As add_earlier_history.
  EpochSnapshotPointer add_history(const EpochSnapshotPointer& snapshot);

 private:
  ObjectStore& store_;
  std::mutex mutex_;
  EpochDigest source_;
  std::vector<StoredObject> histories_;  // Those of source_.
};

}  // namespace flowstitch::collector
