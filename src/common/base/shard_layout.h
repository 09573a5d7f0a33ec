#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/base/time.h"

namespace flowstitch {

// The shards of a deployment. A shard that is added later stores flows from its first epoch on. It
// also receives every object of the epoch before that one, which merge needs as a predecessor.
struct ShardLayout {
  // Implicit, because a number describes a deployment to which no shard has been added.
  ShardLayout(uint16_t initial_shard_count = 1) : first_epochs(initial_shard_count) {}

  uint16_t get_shard_count() const { return static_cast<uint16_t>(first_epochs.size()); }
  // The shards below this number hold the flows of `epoch`.
  uint16_t get_shard_count(Epoch epoch) const {
    return static_cast<uint16_t>(std::ranges::upper_bound(first_epochs, epoch) -
                                 first_epochs.begin());
  }

  std::vector<Epoch> first_epochs;  // By shard, ascending. 0 for the initial shards.
};

}  // namespace flowstitch
