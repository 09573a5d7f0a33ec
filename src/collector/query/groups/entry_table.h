#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace flowstitch::collector {

// An entry describes one group. It is an array of 64-bit words: these four, and then the key.
inline constexpr size_t kHashWord = 0;
inline constexpr size_t kFlowCountWord = 1;
inline constexpr size_t kPacketsWord = 2;
inline constexpr size_t kBytesWord = 3;
inline constexpr size_t kFirstKeyWord = 4;

// Sums the counters of entries with equal keys. Not thread-safe.
class EntryTable {
 public:
  explicit EntryTable(size_t entry_size) : entry_size_(entry_size) {}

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
  uint32_t entry_count_ = 0;
  std::vector<uint64_t> entries_;
  std::vector<Slot> slots_;  // Linear probing.
};

}  // namespace flowstitch::collector
