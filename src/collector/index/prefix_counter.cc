#include "collector/index/prefix_counter.h"

#include <algorithm>
#include <map>

#include "collector/index/bucket_hash.h"

namespace flowstitch::collector {

// Whether a flow hits is unpredictable, so the loop has no branch. See journal/long-term-totals.md.
void PrefixCounter::add_flows(std::span<const NumericAddress> addresses, const ValueBlock& packets,
                              const ValueBlock& bytes) {
  ValueBlock codes;
  ValueBlock set_indexes;
  for (size_t index = 0; index < addresses.size(); ++index) {
    const uint64_t code = codes[index] = make_prefix_code(addresses[index]);
    set_indexes[index] = (code ^ code >> 24) * kBucketHashMultiplier >> (64 - kSetIndexBits);
  }
  for (size_t index = 0; index < addresses.size(); ++index) {
    const size_t later_set = set_indexes[std::min(index + kPrefetchDistance, addresses.size() - 1)];
    __builtin_prefetch(&sets_[later_set]);
    __builtin_prefetch(&entries_[later_set * kSetSize]);
    __builtin_prefetch(&entries_[later_set * kSetSize + kSetSize - 1]);
    const uint64_t code = codes[index];
    const size_t set_index = set_indexes[index];
    Set& set = sets_[set_index];
    // The way that has `code` ranks first, and then the lightest. The last bits are the way.
    uint64_t least_rank = UINT64_MAX;
#pragma GCC unroll 4
    for (size_t way = 0; way < kSetSize; ++way) {
      const uint64_t miss_mask = -static_cast<uint64_t>(set.codes[way] != code);
      least_rank = std::min(least_rank, ((set.weights[way] + 1) * kSetSize & miss_mask) | way);
    }
    const size_t way = least_rank % kSetSize;
    const uint64_t hit_mask = -static_cast<uint64_t>(set.codes[way] == code);
    auto& [totals, replaced_code] = entries_[set_index * kSetSize + way];
    totals = {(totals.flow_count & hit_mask) + 1, (totals.packets & hit_mask) + packets[index],
              (totals.bytes & hit_mask) + bytes[index]};
    replaced_code |= set.codes[way] & ~hit_mask;
    set.codes[way] = code;
    set.weights[way] += bytes[index] + 1;
  }
}

PrefixCounter::Result PrefixCounter::list_largest(std::span<const PrefixCounter* const> counters,
                                                  size_t max_count) {
  struct Sum {
    GroupTotals totals{};
    size_t exact_overflowed_count = 0;  // Of the overflowed sets that have all of its flows.
  };
  Result result;
  for (size_t set_index = 0; set_index < counters.front()->sets_.size(); ++set_index) {
    std::map<uint64_t, Sum> sums;
    size_t overflowed_count = 0;
    for (const PrefixCounter* counter : counters) {
      const auto entries = std::span(counter->entries_).subspan(set_index * kSetSize, kSetSize);
      const bool has_overflowed = std::ranges::any_of(entries, &Entry::replaced_code);
      overflowed_count += has_overflowed;
      for (size_t way = 0; way < kSetSize; ++way) {
        const uint64_t code = counter->sets_[set_index].codes[way];
        if (code == 0) continue;
        sums[code].totals += entries[way].totals;
        sums[code].exact_overflowed_count += has_overflowed && entries[way].replaced_code == 0;
      }
    }
    result.is_truncated |= overflowed_count > 0;
    for (const auto& [code, sum] : sums) {
      result.prefixes.push_back({code, sum.exact_overflowed_count == overflowed_count, sum.totals});
    }
  }
  if (result.prefixes.size() > max_count) {
    result.is_truncated = true;
    std::ranges::nth_element(
        result.prefixes, result.prefixes.begin() + static_cast<ptrdiff_t>(max_count),
        std::greater(),
        [](const PrefixTotals& prefix) { return std::pair(prefix.totals.bytes, prefix.code); });
    result.prefixes.resize(max_count);
  }
  std::ranges::sort(result.prefixes, {}, [](const PrefixTotals& prefix) { return prefix.code; });
  return result;
}

}  // namespace flowstitch::collector
