#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

namespace flowstitch::collector {

// Values of the distinct field, each with the index of its group.
struct GroupedValues {
  using WideValue = std::array<uint64_t, 3>;  // The index, and the halves of an IPv6 address.

  std::vector<uint64_t> narrow;  // The index times 2^32, plus any other value.
  std::vector<WideValue> wide;
};

// Counts the distinct values of each group exactly. Not thread-safe.
class DistinctCounter {
 public:
  DistinctCounter();
  ~DistinctCounter();

  // A value with index i belongs to the group `group_indexes[i]`, which is less than `group_count`.
  // Leaves `values` empty.
  void add_values(GroupedValues& values, std::span<const uint32_t> group_indexes,
                  size_t group_count);

  uint32_t get_count(size_t group_index) const {
    return group_index < counts_.size() ? counts_[group_index] : 0;
  }
  // Passes all values, in parts of a bounded size.
  void visit_values(const std::function<void(const GroupedValues& values)>& visit) const;
  size_t get_allocated_bytes() const;

 private:
  struct ValueSets;

  // Moves the dense ranges of the narrow values from their hash set to bitmaps.
  void convert_dense_ranges();

  std::unique_ptr<ValueSets> sets_;
  std::vector<uint32_t> counts_;  // By group index.
};

}  // namespace flowstitch::collector
