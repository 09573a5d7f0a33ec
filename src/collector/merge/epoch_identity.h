#pragma once

#include <span>
#include <vector>

#include "common/protocol/object_store.h"
#include "common/protocol/timing_bounds.h"

namespace flowstitch::collector {

// A result of merge names the collector's pack_timing_bounds. It names this instead if its epochs
// state their own bounds, which their digests then cover.
inline constexpr uint64_t kStatedTimingBounds = UINT64_MAX;

inline bool are_bounds_current(uint64_t named_bounds, uint64_t configured_bounds) {
  return named_bounds == kStatedTimingBounds || named_bounds == configured_bounds;
}

// Identifies the objects that determine the merged flows of an epoch.
struct EpochIdentity {
  Epoch epoch = 0;
  uint64_t digest = 0;
  uint64_t previous_digest = 0;  // 0 if the previous epoch is empty.

  bool operator==(const EpochIdentity&) const = default;
};

// Those of the epochs from `first` on. `digests` is ascending, and starts one epoch earlier.
inline std::vector<EpochIdentity> list_epoch_identities(std::span<const EpochDigest> digests,
                                                        Epoch first) {
  std::vector<EpochIdentity> identities;
  EpochDigest previous;
  for (const EpochDigest& current : digests) {
    const uint64_t previous_digest = previous.epoch + 1 == current.epoch ? previous.digest : 0;
    if (current.epoch >= first)
      identities.push_back({current.epoch, current.digest, previous_digest});
    previous = current;
  }
  return identities;
}

// Throws UnavailableError.
inline std::vector<EpochIdentity> read_epoch_identities(ObjectStore& store, Epoch first,
                                                        Epoch last) {
  return list_epoch_identities(store.read_quorum_digests(first - 1, last), first);
}

}  // namespace flowstitch::collector
