#pragma once

#include <cstdint>

#include "common/storage/disk.h"

namespace flowstitch::collector {

// Marks an unmarked data directory as one of `shard` in the deployment that has `shard_seed`.
// Throws InputError if it has another mark, because its peers would copy all of its objects.
void claim_data_directory(Disk& disk, uint64_t shard_seed, uint16_t shard);

}  // namespace flowstitch::collector
