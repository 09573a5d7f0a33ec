#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/rows/estimate.h"

namespace flowstitch::collector {

// An entry describes one group. It is an array of 64-bit words: these four, the key, and for
// estimates the words of an EstimateSpread.
inline constexpr size_t kHashWord = 0;
inline constexpr size_t kFlowCountWord = 1;
inline constexpr size_t kPacketsWord = 2;
inline constexpr size_t kBytesWord = 3;
inline constexpr size_t kFirstKeyWord = 4;
inline constexpr size_t kSpreadWordCount = sizeof(EstimateSpread) / sizeof(uint64_t);

inline EstimateSpread load_spread(const uint64_t* words) {
  return std::bit_cast<EstimateSpread>(std::array{words[0], words[1], words[2]});
}
inline void store_spread(const EstimateSpread& spread, uint64_t* words) {
  std::ranges::copy(std::bit_cast<std::array<uint64_t, kSpreadWordCount>>(spread), words);
}

// Sums the counters of entries with equal keys. Not thread-safe.
class EntryTable {
 public:
  // Both are in words.
  EntryTable(size_t entry_size, size_t key_end) : entry_size_(entry_size), key_end_(key_end) {}

  // Appends the index of each entry's group to `group_indexes`. Groups are in order of arrival.
  void add_entries(std::span<const uint64_t> entries, std::vector<uint32_t>& group_indexes);
  size_t get_entry_count() const { return entry_count_; }
  std::span<const uint64_t> get_entries() const { return entries_; }
  size_t get_allocated_bytes() const {
    return entries_.capacity() * sizeof(uint64_t) + slots_.size() * sizeof(Slot);
  }

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t entry_number = 0;  // The entry's index plus 1, or 0 in an empty slot.
  };

  uint32_t add_entry(const uint64_t* entry);
  // The first slot from `position` that is empty or has `hash`.
  size_t find_slot(size_t position, uint32_t hash) const;
  void grow_table();

  size_t entry_size_;
  size_t key_end_;
  uint32_t entry_count_ = 0;
  std::vector<uint64_t> entries_;
  std::vector<Slot> slots_;  // Linear probing.
};

}  // namespace flowstitch::collector
