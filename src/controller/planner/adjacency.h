#pragma once

#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

namespace flowstitch::controller {

// One list of values per key in [0, key_count), all in one array.
template <typename Value>
class AdjacencyLists {
 public:
  AdjacencyLists() = default;

  // `list_entries(add)` calls add(key, value) for each entry. It is called twice.
  template <typename EntryLister>
  AdjacencyLists(size_t key_count, const EntryLister& list_entries) : offsets_(key_count + 1) {
    list_entries([&](uint32_t key, const Value&) { ++offsets_[key + 1]; });
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    values_.resize(offsets_.back());
    std::vector<uint32_t> next_indexes = offsets_;
    list_entries([&](uint32_t key, const Value& value) { values_[next_indexes[key]++] = value; });
  }

  std::span<const Value> operator[](size_t key) const {
    return {values_.data() + offsets_[key], values_.data() + offsets_[key + 1]};
  }
  std::span<const Value> get_values() const { return values_; }

 private:
  std::vector<uint32_t> offsets_;
  std::vector<Value> values_;
};

}  // namespace flowstitch::controller
