// The files that say what has expired or been deleted, and how far the clocks have come. See
// docs/formats/collector-directory.md.
#pragma once

#include "common/protocol/object.h"
#include "common/storage/disk.h"

namespace flowstitch::collector {

inline constexpr const char* kRetentionMarkerDirectory = "first-retained-epoch";

struct RetentionMarker {
  Epoch first_retained_epoch = kFirstTimedEpoch;
  // No epoch from this one on has ever been deleted. It is the greater one only after a clock step.
  Epoch first_undeleted_epoch = kFirstTimedEpoch;
  // The earlier epochs have expired on the shard, whether or not this replica has deleted them.
  Epoch expiry_boundary = kFirstTimedEpoch;
};

RetentionMarker read_retention_marker(Disk& disk);
// Throws Error.
void write_retention_marker(Disk& disk, const RetentionMarker& marker);

// The latest epoch that any clock of the shard had reached while this directory was caught up; 0 if
// unknown.
Epoch read_latest_epoch(Disk& disk);
// Throws Error.
void write_latest_epoch(Disk& disk, Epoch epoch);

}  // namespace flowstitch::collector
