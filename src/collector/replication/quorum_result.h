// The outcome of a quorum read, and how other threads turn it into objects.
#pragma once

#include <string>
#include <vector>

#include "collector/replication/local_store.h"

namespace flowstitch::collector {

struct QuorumResult {
  std::string error;  // Empty on success.
  std::vector<EpochSelection> selections;
  uint64_t loss_count = 0;  // Of the store, when the selections were valid.
  Epoch first = 0;          // The range that was read.
  Epoch last = 0;
  Epoch first_shared_epoch = 0;  // The selections omit the earlier timed epochs.
};

// Thread-safe. Throws UnavailableError if the read failed or an object has been lost since.
std::vector<EpochSnapshotPointer> make_snapshots(LocalStore& store, const QuorumResult& result);
// The same for the digests of the served epochs.
std::vector<EpochDigest> make_digests(const LocalStore& store, const QuorumResult& result);
// The same for the objects of `kinds`.
std::vector<StoredObject> read_selected_objects(LocalStore& store, const QuorumResult& result,
                                                std::span<const ObjectKind> kinds);

bool has_same_objects(const QuorumResult& left, const QuorumResult& right);

// True if [first, last] has a timed epoch before `end` that has not expired on the shard.
bool has_served_epoch_before(const LocalStore& store, Epoch first, Epoch last, Epoch end);

}  // namespace flowstitch::collector
