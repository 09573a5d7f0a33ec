#include "collector/query/groups/distinct_counter.h"

#include <absl/container/flat_hash_set.h>

namespace flowstitch::collector {
namespace {

constexpr size_t kPrefetchValueCount = 16;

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

template <typename Value>
size_t get_set_bytes(const absl::flat_hash_set<Value>& set) {
  return set.capacity() * (sizeof(Value) + 1);
}

}  // namespace

struct DistinctCounter::ValueSets {
  absl::flat_hash_set<uint64_t> narrow;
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
  insert_values(values.narrow, sets_->narrow, [&](uint64_t value) { ++counts_[value >> 32]; });
  insert_values(values.wide, sets_->wide, [&](const auto& value) { ++counts_[value[0]]; });
}

GroupedValues DistinctCounter::list_values() const {
  return {{sets_->narrow.begin(), sets_->narrow.end()}, {sets_->wide.begin(), sets_->wide.end()}};
}

size_t DistinctCounter::get_allocated_bytes() const {
  return get_set_bytes(sets_->narrow) + get_set_bytes(sets_->wide) +
         counts_.capacity() * sizeof(uint32_t);
}

}  // namespace flowstitch::collector
