#pragma once

#include <cstdint>

#include "collector/replication/local_store.h"
#include "common/base/shard_layout.h"

namespace flowstitch::collector {

// Marks an unmarked data directory as one of `shard` in the deployment that has `shard_seed`.
// Throws InputError if it has another mark, or no mark and the batches of another shard, because
// its peers would copy all of its objects.
void claim_data_directory(LocalStore& store, uint64_t shard_seed, const ShardLayout& shards,
                          uint16_t shard);

}  // namespace flowstitch::collector
