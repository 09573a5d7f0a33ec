// Blocking access to the versions in a shard. Every function throws UnavailableError without a
// quorum.
#pragma once

#include <stop_token>
#include <vector>

#include "common/protocol/object_store.h"
#include "common/versions/version.h"

namespace flowstitch::collector {

struct RecentVersions {
  std::vector<VersionPointer> active;  // Ascending. Empty if the shard has no version.
  pb::StoreSummary summary;
};

// Finds the newest saved version and those before it that are not known to be deactivated.
// `oldest_version` is the oldest active version that a leader has named, or 0.
RecentVersions read_recent_versions(ObjectStore& store, Epoch open_epoch, uint32_t oldest_version);

// Saves those of `versions` in `epoch` that this replica does not hold there.
void copy_versions(ObjectStore& store, std::span<const VersionPointer> versions, Epoch epoch);

// The versions stored in the epochs [first - 1, last], ascending. Reads a few epochs at a time.
std::vector<pb::VersionInfo> read_version_infos(ObjectStore& store, Epoch first, Epoch last,
                                                const std::stop_token& cancellation);

}  // namespace flowstitch::collector
