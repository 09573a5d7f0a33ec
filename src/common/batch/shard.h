#pragma once

#include <cstdint>

#include "common/base/shard_layout.h"
#include "common/flow/record.h"

namespace flowstitch {

// The shard in [0, shard_count) that stores every record of `key`. It does not depend on the flow
// hash key, so a flow stays on its shard when that key is rotated.
uint16_t get_flow_shard(const FlowKey& key, uint64_t shard_seed, uint16_t shard_count);

// The same in `epoch`. Added shards take an equal share of the flows, and no flow moves between
// shards that existed before.
uint16_t get_flow_shard(const FlowKey& key, uint64_t shard_seed, const ShardLayout& layout,
                        Epoch epoch);

}  // namespace flowstitch
