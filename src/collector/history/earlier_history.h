#pragma once

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

inline bool is_routing_history(const StoredObject& object) {
  return object.id.kind == ObjectKind::kRoutingHistory;
}

// Returns `snapshot` if it has a routing history. Otherwise adds the last one that was saved
// shortly before its epoch, if any. Throws UnavailableError.
EpochSnapshotPointer add_earlier_history(ObjectStore& store, const EpochSnapshotPointer& snapshot);

}  // namespace flowstitch::collector
