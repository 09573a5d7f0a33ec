#include "collector/query/groups/distinct_counter.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <utility>

namespace flowstitch::collector {
namespace {

constexpr size_t kPrefetchValueCount = 16;
constexpr size_t kVisitedValueCount = 1 << 16;

// A range has the narrow values of one group that differ only in this many low bits, such as the
// addresses of an IPv4 /20.
constexpr unsigned kRangeWidth = 12;
using RangeBitmap = std::array<uint64_t, (1 << kRangeWidth) / 64>;
// From this many values on, a bitmap is smaller than their slots in the hash set.
constexpr uint32_t kMinDenseValueCount = 64;
// The ranges of smaller groups are not counted, which would take as much memory as their values.
constexpr uint32_t kMinConvertedGroupSize = 1 << 14;

// Returns whether `value` is new.
bool insert_bit(uint64_t value, RangeBitmap& bitmap) {
  uint64_t& word = bitmap[value / 64 % bitmap.size()];
  const uint64_t bit = uint64_t{1} << value % 64;
  return (std::exchange(word, word | bit) & bit) == 0;
}

template <typename Value, typename Handler>
void insert_values(std::vector<Value>& values, absl::flat_hash_set<Value>& set,
                   Handler handle_new_value) {
  for (size_t index = 0; index < values.size() + kPrefetchValueCount; ++index) {
    if (index < values.size()) set.prefetch(values[index]);
    if (index < kPrefetchValueCount) continue;
    const Value& value = values[index - kPrefetchValueCount];
    if (set.insert(value).second) handle_new_value(value);
  }
  values.clear();
}

template <typename Set>
size_t get_set_bytes(const Set& set) {
  return set.capacity() * (sizeof(typename Set::value_type) + 1);
}

}  // namespace

struct DistinctCounter::ValueSets {
  absl::flat_hash_set<uint64_t> narrow;  // Without the values of dense_ranges.
  // By the upper bits of their values.
  absl::flat_hash_map<uint64_t, std::unique_ptr<RangeBitmap>> dense_ranges;
  size_t next_conversion_size = kMinConvertedGroupSize;  // Of `narrow`.
  absl::flat_hash_set<GroupedValues::WideValue> wide;
};

DistinctCounter::DistinctCounter() : sets_(std::make_unique<ValueSets>()) {}
DistinctCounter::~DistinctCounter() = default;

void DistinctCounter::add_values(GroupedValues& values, std::span<const uint32_t> group_indexes,
                                 size_t group_count) {
  counts_.resize(group_count);
  for (uint64_t& value : values.narrow) {
    value = uint64_t{group_indexes[value >> 32]} << 32 | (value & UINT32_MAX);
  }
  for (auto& value : values.wide) value[0] = group_indexes[value[0]];
  if (sets_->narrow.size() >= sets_->next_conversion_size) convert_dense_ranges();
  if (const auto& ranges = sets_->dense_ranges; !ranges.empty()) {
    std::erase_if(values.narrow, [&](uint64_t value) {
      const auto range = ranges.find(value >> kRangeWidth);
      if (range != ranges.end()) counts_[value >> 32] += insert_bit(value, *range->second);
      return range != ranges.end();
    });
  }
  insert_values(values.narrow, sets_->narrow, [&](uint64_t value) { ++counts_[value >> 32]; });
  insert_values(values.wide, sets_->wide, [&](const auto& value) { ++counts_[value[0]]; });
}

void DistinctCounter::convert_dense_ranges() {
  absl::flat_hash_set<uint64_t>& narrow = sets_->narrow;
  sets_->next_conversion_size = 2 * narrow.size();
  if (std::ranges::max(counts_) < kMinConvertedGroupSize) return;
  std::vector<uint64_t> ranges;
  for (const uint64_t value : narrow) {
    if (counts_[value >> 32] >= kMinConvertedGroupSize) ranges.push_back(value >> kRangeWidth);
  }
  boost::sort::pdqsort_branchless(ranges.begin(), ranges.end());
  const size_t former_count = sets_->dense_ranges.size();
  for (size_t index = 0; index + kMinDenseValueCount <= ranges.size(); ++index) {
    if (ranges[index] != ranges[index + kMinDenseValueCount - 1]) continue;
    std::unique_ptr<RangeBitmap>& bitmap = sets_->dense_ranges[ranges[index]];
    if (!bitmap) bitmap = std::make_unique<RangeBitmap>();
    index += kMinDenseValueCount - 1;
  }
  if (sets_->dense_ranges.size() == former_count) return;
  absl::erase_if(narrow, [&](uint64_t value) {
    const auto range = sets_->dense_ranges.find(value >> kRangeWidth);
    return range != sets_->dense_ranges.end() && insert_bit(value, *range->second);
  });
  narrow.rehash(0);
  sets_->next_conversion_size = std::max<size_t>(2 * narrow.size(), kMinConvertedGroupSize);
}

void DistinctCounter::visit_values(
    const std::function<void(const GroupedValues& values)>& visit) const {
  GroupedValues values;
  const auto add_value = [&](const auto& value, auto& output) {
    output.push_back(value);
    if (output.size() == kVisitedValueCount) visit(std::exchange(values, {}));
  };
  for (const uint64_t value : sets_->narrow) add_value(value, values.narrow);
  for (const auto& [range, bitmap] : sets_->dense_ranges) {
    for (uint64_t first = range << kRangeWidth; uint64_t word : *bitmap) {
      for (; word != 0; word &= word - 1) add_value(first + std::countr_zero(word), values.narrow);
      first += 64;
    }
  }
  for (const GroupedValues::WideValue& value : sets_->wide) add_value(value, values.wide);
  visit(values);
}

size_t DistinctCounter::get_allocated_bytes() const {
  return get_set_bytes(sets_->narrow) + get_set_bytes(sets_->wide) +
         get_set_bytes(sets_->dense_ranges) + sets_->dense_ranges.size() * sizeof(RangeBitmap) +
         counts_.capacity() * sizeof(uint32_t);
}

}  // namespace flowstitch::collector
