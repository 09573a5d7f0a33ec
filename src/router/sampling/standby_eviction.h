// Chooses the standby ranges that a filling table gives up: those farthest from the router's own
// ranges, which a repair is least likely to grant. See docs/internals/router.md.
#pragma once

#include <span>

#include "router/sampling/assignment.h"

namespace flowstitch::router {

// Of a standby entry or a record.
struct EntryPosition {
  uint32_t hops = 0;
  uint32_t position = 0;  // In the hash space.
};

// The number of standby entries that one eviction frees, out of `standby_count`.
size_t compute_standby_eviction_count(size_t standby_count, size_t record_budget);

// Returns ranges that hold the share `evicted_share` of `sample`, which must not be empty. A
// context without such an entry is absent, because its ranges take almost no slots.
RangesByHops find_farthest_ranges(std::span<const EntryPosition> sample, double evicted_share,
                                  const RangesByHops& own_ranges);

}  // namespace flowstitch::router
