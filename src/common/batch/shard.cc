#include "common/batch/shard.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace flowstitch {

uint16_t get_flow_shard(const FlowKey& key, uint64_t shard_seed, uint16_t shard_count) {
  if (shard_count == 1) return 0;
  const uint64_t hash = XXH3_64bits_withSeed(&key, sizeof key, shard_seed);
  return static_cast<uint16_t>((hash >> 32) * shard_count >> 32);
}

}  // namespace flowstitch
