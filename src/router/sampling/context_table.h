#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "router/memory/zeroed_array.h"
#include "router/sampling/flow_table.h"

namespace flowstitch::router {

inline constexpr ContextIndex kNoContext = UINT16_MAX;

// Gives the contexts of one router dense indexes, in order of appearance. Only the constructor
// allocates. `hops` is a result of pack_hops.
class ContextTable {
 public:
  explicit ContextTable(ContextIndex capacity)
      : capacity_(capacity),
        entries_(std::bit_ceil(std::max(kMinEntryCount, 2 * size_t{capacity}))) {
    hops_.reserve(capacity);
    grow_used_entries();
  }

  // Returns kNoContext if the context is new.
  ContextIndex find_context(uint32_t hops) const {
    for (size_t position = get_first_position(hops);; ++position) {
      const Entry& entry = entries_[position & position_mask_];
      if (entry.hops == hops) [[likely]]
        return entry.context;
      if (entry.context == kNoContext) return kNoContext;
    }
  }

  // Returns kNoContext if the context is new and the table is full.
  ContextIndex find_or_add_context(uint32_t hops) {
    ContextIndex context = find_context(hops);
    if (context != kNoContext || hops_.size() == capacity_) return context;
    if (kEntriesPerContext * hops_.size() > position_mask_) grow_used_entries();
    context = get_context_count();
    hops_.push_back(hops);
    add_entry(context);
    return context;
  }

  ContextIndex get_context_count() const { return static_cast<ContextIndex>(hops_.size()); }
  uint32_t get_hops(ContextIndex context) const { return hops_[context]; }

 private:
  struct Entry {
    uint32_t hops = 0;
    ContextIndex context = kNoContext;
  };

  // A collision costs a branch misprediction for each packet of the displaced context.
  static constexpr size_t kEntriesPerContext = 16;
  static constexpr size_t kMinEntryCount = 512;

  static size_t get_first_position(uint32_t hops) {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    return hops * kMultiplier >> 40;
  }

  void add_entry(ContextIndex context) {
    size_t position = get_first_position(hops_[context]);
    while (entries_[position & position_mask_].context != kNoContext) ++position;
    entries_[position & position_mask_] = {hops_[context], context};
  }

  void grow_used_entries() {
    if (position_mask_ + 1 == entries_.size()) return;
    position_mask_ = std::max(kMinEntryCount - 1, 2 * position_mask_ + 1);
    std::fill_n(entries_.begin(), position_mask_ + 1, Entry{});
    for (ContextIndex context = 0; context < get_context_count(); ++context) add_entry(context);
  }

  size_t capacity_;
  // Linear probing in a prefix that grows with the contexts, so that a few touch few pages.
  ZeroedArray<Entry> entries_;
  size_t position_mask_ = 0;
  std::vector<uint32_t> hops_;
};

}  // namespace flowstitch::router
