#pragma once

#include <span>
#include <vector>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Merge depends on these two settings, so its results name them.
inline uint64_t pack_timing_bounds(const Timing& timing) {
  return static_cast<uint64_t>(timing.clock_error_us) << 32 |
         static_cast<uint64_t>(timing.path_delay_us);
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
