#pragma once

#include <cstdint>

#include "common/storage/disk.h"

namespace flowstitch::collector {

// Throws InputError if the data directory holds an intact revision with another `shard_seed`.
// Releases up to 0.5.0 left no other trace of their deployment there.
void check_stored_revision(Disk& disk, uint64_t shard_seed);

}  // namespace flowstitch::collector
