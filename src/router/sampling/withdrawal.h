// Chooses what a full table gives up before it sheds: ranges that have moved in the open epoch,
// whose flows another router probably holds too. See docs/router.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "router/sampling/sampler.h"

namespace flowstitch::router {

struct ReceivedVersion {
  RouterVersionPointer version;
  int64_t receipt_us = 0;
};

struct Withdrawal {
  RangesByHops ranges;           // The router no longer claims them in the open epoch.
  std::vector<SlotIndex> slots;  // The records to evict, all of which lie in `ranges`.
};

// Returns a withdrawal of about `record_count` records, or nothing if far fewer are likely
// duplicates. `versions` are all those of the open epoch, ascending.
std::optional<Withdrawal> choose_withdrawal(Sampler& sampler,
                                            std::span<const ReceivedVersion> versions,
                                            size_t record_count);

}  // namespace flowstitch::router
