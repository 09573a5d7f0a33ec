#pragma once

#include <cstdint>
#include <span>

#include "collector/merge/epoch_identity.h"
#include "common/batch/batch_reader.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Empty if `snapshot` is null.
std::span<const StoredObject> get_objects(const EpochSnapshotPointer& snapshot, ObjectKind kind);

// Throws CorruptDataError, also if the content is another batch, whose own checksums would pass.
BatchReader open_stored_batch(const StoredObject& batch);

// If true, their content needs ObjectStore::load_batches.
bool has_replaced_batch(std::span<const StoredObject> batches);
// Throws CorruptDataError.
bool has_batch_with_ttls(std::span<const StoredObject> batches);

// The clock error and path delay with which an epoch is merged. See docs/internals/merge.md.
struct MergeBounds {
  Timing timing;
  bool has_changed = false;   // The previous epoch has batches, and other bounds.
  uint64_t named_bounds = 0;  // See kStatedTimingBounds.
};

// The saved objects that determine the merged flows of one epoch.
struct MergeInput {
  EpochSnapshotPointer snapshot;
  EpochSnapshotPointer previous_snapshot;  // Null if the previous epoch is empty.

  Epoch get_epoch() const { return snapshot->epoch; }
  EpochIdentity get_identity() const {
    return {get_epoch(), snapshot->digest, previous_snapshot ? previous_snapshot->digest : 0};
  }
  std::span<const StoredObject> get_batches() const;
  std::span<const StoredObject> get_previous_batches() const;
  std::span<const StoredObject> get_manifests() const {
    return get_objects(snapshot, ObjectKind::kManifest);
  }
  // True if no batch of either epoch has TTLs, so that the merge rules of release 0.3.0 apply.
  // Throws CorruptDataError.
  bool is_legacy() const;

  // An epoch has the bounds that its routers state in their manifests, and otherwise `configured`.
  MergeBounds find_bounds(const Timing& configured) const;

  // A hash of the ids of the epoch's batches and manifests, of the previous epoch's batches, and if
  // is_legacy() of the routing histories, and of find_bounds(timing). Equal revisions have equal
  // flows, on any replica. Throws CorruptDataError.
  uint64_t compute_revision(const Timing& timing) const;
};

}  // namespace flowstitch::collector
