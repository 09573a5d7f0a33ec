#include "common/flow/part_overlap.h"

#include <algorithm>

namespace flowstitch {
namespace {

constexpr int kMaxTtl = UINT8_MAX;

// Label switching lowers the label's TTL only. That starts as a copy of the IP TTL, or at kMaxTtl.
int count_label_hops(TtlRange earlier, TtlRange later) {
  if (later.label == 0) return 0;
  const int hops_since_push = (later.label <= later.max ? later.max : kMaxTtl + 1) - later.label;
  if (earlier.label <= later.label) return hops_since_push;
  const int label_decrease = earlier.label - later.label;
  return earlier.max == later.min ? label_decrease : std::max(label_decrease, hops_since_push);
}

}  // namespace

int compute_max_hop_count(TtlRange earlier, TtlRange later, int min_ttl_decrease) {
  if (!earlier.is_known() || !later.is_known()) return kMaxTtl;
  const int decrease = earlier.max - later.min;
  const bool has_label = earlier.label != 0 || later.label != 0;
  if (decrease < (has_label ? 0 : min_ttl_decrease)) return 0;
  const int unseen_hop_count = min_ttl_decrease == 0 ? 1 : 0;
  return std::max(decrease + count_label_hops(earlier, later) + unseen_hop_count, 1);
}

bool may_precede(const RecordPart& earlier, const RecordPart& later, const TransitBounds& bounds) {
  if (later.last_us < earlier.first_us - bounds.max_clock_difference_us) return false;
  const int hop_count = compute_max_hop_count(earlier.ttl, later.ttl, bounds.min_ttl_decrease);
  if (bounds.uses_lookback && earlier.lookback_level > 0 &&
      hop_count <= (1 << later.lookback_level) / 2) {
    return false;
  }
  const int64_t max_delay_us = bounds.max_clock_difference_us + hop_count * bounds.max_hop_delay_us;
  return hop_count > 0 && later.first_us - earlier.last_us <= max_delay_us;
}

}  // namespace flowstitch
