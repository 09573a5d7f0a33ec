#include "common/base/hash_ranges.h"

#include <algorithm>

namespace flowstitch {
namespace {

// `ranges` must be sorted by `begin`.
void join_sorted_ranges(HashRanges& ranges) {
  size_t kept_count = 0;
  for (const HashRange range : ranges) {
    if (range.begin >= range.end) continue;
    if (kept_count > 0 && range.begin <= ranges[kept_count - 1].end) {
      ranges[kept_count - 1].end = std::max(ranges[kept_count - 1].end, range.end);
    } else {
      ranges[kept_count++] = range;
    }
  }
  ranges.resize(kept_count);
}

}  // namespace

HashRanges normalize_ranges(HashRanges ranges) {
  std::ranges::sort(ranges);
  join_sorted_ranges(ranges);
  return ranges;
}

HashRanges unite_ranges(const HashRanges& left, const HashRanges& right) {
  HashRanges united(left.size() + right.size());
  std::ranges::merge(left, right, united.begin());
  join_sorted_ranges(united);
  return united;
}

HashRanges intersect_ranges(const HashRanges& left, const HashRanges& right) {
  HashRanges common;
  auto left_range = left.begin();
  auto right_range = right.begin();
  while (left_range != left.end() && right_range != right.end()) {
    const HashRange overlap{std::max(left_range->begin, right_range->begin),
                            std::min(left_range->end, right_range->end)};
    if (overlap.begin < overlap.end) common.push_back(overlap);
    ++(left_range->end < right_range->end ? left_range : right_range);
  }
  join_sorted_ranges(common);
  return common;
}

HashRanges subtract_ranges(const HashRanges& left, const HashRanges& right) {
  HashRanges remainder;
  auto first_removed = right.begin();
  for (auto [begin, end] : left) {
    while (first_removed != right.end() && first_removed->end <= begin) ++first_removed;
    for (auto removed = first_removed; removed != right.end() && removed->begin < end; ++removed) {
      if (begin < removed->begin) remainder.push_back({begin, removed->begin});
      begin = std::max(begin, removed->end);
    }
    if (begin < end) remainder.push_back({begin, end});
  }
  join_sorted_ranges(remainder);
  return remainder;
}

bool contains_hash(const HashRanges& ranges, uint32_t hash) {
  const auto range = std::ranges::upper_bound(ranges, uint64_t{hash}, {}, &HashRange::end);
  return range != ranges.end() && range->begin <= hash;
}

uint64_t count_hashes(const HashRanges& ranges) {
  uint64_t hash_count = 0;
  for (const HashRange& range : ranges) hash_count += range.end - range.begin;
  return hash_count;
}

}  // namespace flowstitch
