#include "collector/index/prefix_counter.h"

#include <algorithm>
#include <map>

#include "collector/index/bucket_hash.h"

namespace flowstitch::collector {

size_t PrefixCounter::get_set_index(uint64_t code) {
  return (code ^ code >> 24) * kBucketHashMultiplier >> (64 - kSetIndexBits);
}

void PrefixCounter::add_flows(std::span<const NumericAddress> addresses, const ValueBlock& packets,
                              const ValueBlock& bytes) {
  for (size_t index = 0; index < addresses.size(); ++index) {
    const uint64_t code = make_prefix_code(addresses[index]);
    const GroupTotals flow{1, packets[index], bytes[index]};
    const size_t set_index = get_set_index(code);
    auto& set = sets_[set_index];
    // The entries descend by weight, so unused ones are last.
    size_t way = 0;
    while (way + 1 < kSetSize && set[way].code != code && set[way].code != 0) ++way;
    if (set[way].code != code) {
      const bool is_unused = set[way].code == 0;
      has_overflowed_[set_index] = !is_unused;
      set[way] = {{code, is_unused}, set[way].weight};
    }
    set[way].totals += flow;
    set[way].weight += flow.bytes;
    for (; way > 0 && set[way].weight > set[way - 1].weight; --way) {
      std::swap(set[way], set[way - 1]);
    }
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
      const bool has_overflowed = counter->has_overflowed_[set_index] != 0;
      overflowed_count += has_overflowed;
      for (const PrefixTotals& entry : counter->sets_[set_index]) {
        if (entry.code == 0) break;
        Sum& sum = sums[entry.code];
        sum.totals += entry.totals;
        sum.exact_overflowed_count += has_overflowed && entry.is_exact;
      }
    }
    result.is_truncated |= overflowed_count > 0;
    for (const auto& [code, sum] : sums) {
      result.prefixes.push_back({code, sum.exact_overflowed_count == overflowed_count, sum.totals});
    }
  }
  if (result.prefixes.size() > max_count) {
    result.is_truncated = true;
    std::ranges::nth_element(result.prefixes,
                             result.prefixes.begin() + static_cast<ptrdiff_t>(max_count),
                             std::greater(), [](const PrefixTotals& prefix) {
                               return std::pair(prefix.totals.bytes, uint64_t{prefix.code});
                             });
    result.prefixes.resize(max_count);
  }
  std::ranges::sort(result.prefixes, {}, [](const PrefixTotals& prefix) { return prefix.code; });
  return result;
}

}  // namespace flowstitch::collector
