#include "collector/query/delivered_segments.h"

#include <algorithm>
#include <limits>

namespace flowstitch::collector {

void DeliveredSegments::add_row(const SortedSegment& segment, const FlowRow& row, uint64_t hash) {
  const Conversation key =
      make_conversation(make_numeric_key(row.key), static_cast<RunOrder>(segment.scope.order));
  Segment& delivered =
      segments_.try_emplace(segment.id, Segment{segment.scope, {key, key}, {}}).first->second;
  if (key != std::exchange(delivered.range.last, key))
    delivered.end_hashes.resize(delivered.first_hash_count);
  delivered.end_hashes.push_back(hash);
  delivered.first_hash_count += key == delivered.range.first;
}

const std::vector<uint64_t>& DeliveredSegments::start_response() {
  for (const auto& [id, segment] : std::exchange(segments_, {})) {
    earlier_ranges_[segment.scope].push_back(segment.range);
    std::ranges::copy(segment.end_hashes, std::back_inserter(earlier_end_hashes_));
  }
  // The segments of two responses may overlap.
  for (auto& [scope, ranges] : earlier_ranges_) {
    std::ranges::sort(ranges, {}, &KeyRange::first);
    for (const KeyRange& range : std::exchange(ranges, {})) {
      if (ranges.empty() || ranges.back().last <= range.first) ranges.push_back(range);
      ranges.back().last = std::max(ranges.back().last, range.last);
    }
  }
  return earlier_end_hashes_;
}

bool DeliveredSegments::has_inner_row(const FlowRow& row) const {
  constexpr Epoch kMaskBitCount = std::numeric_limits<uint64_t>::digits;
  for (auto entry = earlier_ranges_.lower_bound({row.epoch - kMaskBitCount + 1});
       entry != earlier_ranges_.end() && entry->first.first_epoch <= row.epoch; ++entry) {
    const auto& [scope, ranges] = *entry;
    if ((scope.epoch_mask >> (row.epoch - scope.first_epoch) & 1) == 0) continue;
    const auto order = static_cast<RunOrder>(scope.order);
    const Conversation key = make_conversation(make_numeric_key(row.key), order);
    const auto range = std::ranges::upper_bound(ranges, key, {}, &KeyRange::last);
    if (range == ranges.end() || key <= range->first) continue;
    if (!scope.is_by_address) return true;
    if (order == RunOrder::kByClient ? !is_searched(key.get_peer()) : is_searched(key.leading))
      return true;
  }
  return false;
}

bool DeliveredSegments::is_searched(const NumericAddress& address) const {
  const auto range = std::ranges::lower_bound(addresses_, address, {}, &AddressRange::last);
  return range != addresses_.end() && range->first <= address;
}

}  // namespace flowstitch::collector
