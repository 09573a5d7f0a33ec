#include "common/batch/shard.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace flowstitch {

uint16_t get_flow_shard(const FlowKey& key, uint64_t shard_seed, uint16_t shard_count) {
  if (shard_count == 1) return 0;
  const uint64_t hash = XXH3_64bits_withSeed(&key, sizeof key, shard_seed);
  return static_cast<uint16_t>((hash >> 32) * shard_count >> 32);
}

uint16_t get_flow_shard(const FlowKey& key, uint64_t shard_seed, const ShardLayout& layout,
                        Epoch epoch) {
  uint16_t shard_count = layout.get_shard_count(0);
  uint16_t shard = get_flow_shard(key, shard_seed, shard_count);
  while (shard_count < layout.get_shard_count() && layout.first_epochs[shard_count] <= epoch) {
    const uint16_t former_count = shard_count;
    shard_count = layout.get_shard_count(layout.first_epochs[former_count]);
    const uint16_t candidate = get_flow_shard(key, shard_seed + former_count, shard_count);
    if (candidate >= former_count) shard = candidate;
  }
  return shard;
}

}  // namespace flowstitch
