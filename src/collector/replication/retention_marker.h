// What states that epochs have expired: an object that the replicas share, and each replica's
// marker files. See docs/formats/collector-directory.md.
#pragma once

#include "common/protocol/totals_partitions.h"
#include "common/storage/object_file.h"

namespace flowstitch::collector {

inline constexpr const char* kRetentionMarkerDirectory = "first-retained-epoch";

// States that two replicas have voted for the expiry of the epochs before `first_retained_epoch`.
// Replicas that write the same one in the same epoch store one object.
ObjectRecord make_expiry_object(Epoch open_epoch, Epoch first_retained_epoch);
// The first retained epoch that the object `id` states, or 0 if it is of another kind.
Epoch decode_expiry_id(const ObjectId& id);

// The first epoch that has not expired on the shard, as far as the directory knows.
Epoch read_retention_marker(Disk& disk);
// Throws Error.
void write_retention_marker(Disk& disk, Epoch first_retained_epoch);
// The same for the partitions of long-term totals. The result is 0 without a marker.
Epoch read_totals_marker(Disk& disk, Resolution resolution);
void write_totals_marker(Disk& disk, Epoch first_retained_partition);

}  // namespace flowstitch::collector
