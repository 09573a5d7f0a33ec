#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "collector/query/group_layout.h"
#include "collector/query/top_rows.h"

namespace flowstitch::collector {

// The groups whose hash is `index` modulo `count`, a power of two. A query whose groups exceed its
// memory limit aggregates one such partition at a time.
struct GroupPartition {
  uint32_t index = 0;
  uint32_t count = 1;
};

// Sums the counters of entries with equal keys. Not thread-safe.
class EntryTable {
 public:
  explicit EntryTable(size_t entry_size) : entry_size_(entry_size) {}

  // Returns the index of the entry with this key; indexes are in order of first arrival.
  size_t add_entry(const uint64_t* entry);
  // Overlaps the cache misses of all `entries`.
  void add_entries(std::span<const uint64_t> entries);
  std::span<const uint64_t> get_entries() const { return entries_; }
  size_t get_allocated_bytes() const {
    return entries_.capacity() * sizeof(uint64_t) + slots_.size() * sizeof(Slot);
  }

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t entry_number = 0;  // The entry's index plus 1, or 0 in an empty slot.
  };

  // The first slot from `position` that is empty or has `hash`.
  size_t find_slot(size_t position, uint32_t hash) const;
  void grow_table();

  size_t entry_size_;
  uint32_t entry_count_ = 0;
  std::vector<uint64_t> entries_;
  std::vector<Slot> slots_;  // Linear probing.
};

// The entries of one GroupPartition, within a memory limit. Several threads may add entries at
// once, each through its own Writer.
class GroupTable {
 public:
  // Each group lies in one stripe, which has its own lock.
  static constexpr size_t kStripeCount = 64;

  class Writer {
   public:
    explicit Writer(GroupTable& table) : table_(table) {}

    // Ignores the entries of other partitions.
    void add_entries(std::span<const uint64_t> entries);
    // Must follow the last add_entries.
    void flush_entries();

   private:
    static constexpr size_t kBufferWordCount = 1016;  // Not a power of two, to use all cache sets.

    void flush_stripe(size_t stripe);

    GroupTable& table_;
    std::array<std::array<uint64_t, kBufferWordCount>, kStripeCount> buffers_{};
    std::array<uint32_t, kStripeCount> buffered_word_counts_{};
  };

  GroupTable(const GroupLayout& layout, GroupPartition partition, size_t memory_limit_bytes);

  // Once true, entries are discarded and the content is useless.
  bool has_overflowed() const { return allocated_bytes_ > memory_limit_bytes_; }

  size_t get_entry_size() const { return layout_.get_entry_size(); }
  std::span<const uint64_t> get_entries(size_t stripe) const {
    return stripes_[stripe].get_entries();
  }
  // With `top_rows`, it may skip the groups that those would not keep.
  void visit_groups(size_t stripe, const TopRows* top_rows,
                    const std::function<void(const ResultRow&)>& visit) const;

 private:
  void add_stripe_entries(size_t stripe, std::span<const uint64_t> entries);

  const GroupLayout& layout_;
  const GroupPartition partition_;
  const size_t memory_limit_bytes_;
  std::atomic<size_t> allocated_bytes_ = 0;
  std::array<std::mutex, kStripeCount> mutexes_;
  std::vector<EntryTable> stripes_;
};

}  // namespace flowstitch::collector
