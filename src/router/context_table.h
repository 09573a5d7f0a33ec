#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "router/flow_table.h"
#include "router/zeroed_array.h"

namespace flowstitch {

inline constexpr ContextIndex kNoContext = UINT16_MAX;

// Gives the contexts of one router dense indexes, in order of appearance. Only the constructor
// allocates. `hops` is a result of pack_hops.
class ContextTable {
 public:
  explicit ContextTable(ContextIndex capacity)
      : capacity_(capacity), entries_(std::bit_ceil(2 * size_t{capacity} + 1)) {
    hops_.reserve(capacity);
  }

  // Returns kNoContext if the context is new and the table is full.
  ContextIndex find_or_add_context(uint32_t hops) {
    const size_t entry = entries_[get_first_position(hops) & (entries_.size() - 1)];
    if (entry != 0 && hops_[entry - 1] == hops) [[likely]]
      return static_cast<ContextIndex>(entry - 1);
    return search_or_add_context(hops);
  }

  ContextIndex get_context_count() const { return static_cast<ContextIndex>(hops_.size()); }
  uint32_t get_hops(ContextIndex context) const { return hops_[context]; }

 private:
  static size_t get_first_position(uint32_t hops) {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    return hops * kMultiplier >> 40;
  }

  [[gnu::noinline]] ContextIndex search_or_add_context(uint32_t hops) {
    for (size_t position = get_first_position(hops);; ++position) {
      uint16_t& entry = entries_[position & (entries_.size() - 1)];
      if (entry == 0) {
        if (hops_.size() == capacity_) return kNoContext;
        hops_.push_back(hops);
        entry = static_cast<uint16_t>(hops_.size());
      }
      if (hops_[entry - 1] == hops) return entry - 1;
    }
  }

  size_t capacity_;
  ZeroedArray<uint16_t> entries_;  // Linear probing. An entry is 0, or a ContextIndex plus 1.
  std::vector<uint32_t> hops_;
};

}  // namespace flowstitch
