// Decides from times and TTLs whether two parts of one flow can hold the same packet. Routers and
// merge rely on it alike; docs/internals/merge.md states the assumptions.
#pragma once

#include <cstdint>

#include "common/flow/record.h"

namespace flowstitch {

// What holds for any packet that is observed for one part and later for the other.
struct TransitBounds {
  int64_t max_clock_difference_us = 0;
  int64_t max_hop_delay_us = 0;
  // The IP TTL of a packet without labels falls by at least this much. 0 also means that one hop
  // between the two observations may not have lowered it.
  int min_ttl_decrease = 1;
  // One process counted both parts on one context, so their lookback levels apply.
  bool uses_lookback = false;
};

// Returns 0 if no packet can have a TTL of `earlier` and then one of `later`.
int compute_max_hop_count(TtlRange earlier, TtlRange later, int min_ttl_decrease);

// False only if no packet of `earlier` can be observed again for `later`.
bool may_precede(const RecordPart& earlier, const RecordPart& later, const TransitBounds& bounds);

inline bool may_share_packet(const RecordPart& first, const RecordPart& second,
                             const TransitBounds& bounds) {
  return may_precede(first, second, bounds) || may_precede(second, first, bounds);
}

}  // namespace flowstitch
