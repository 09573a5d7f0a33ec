#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "collector/query/groups/distinct_counter.h"
#include "collector/query/groups/group_layout.h"
#include "collector/query/groups/top_rows.h"

namespace flowstitch::collector {

// The groups of one aggregation, within a memory limit. Several threads may add to it at once, and
// read it afterwards.
class GroupTable {
 public:
  // Each group lies in one stripe, which has its own lock.
  static constexpr size_t kStripeCount = 64;
  static size_t get_stripe(const uint64_t* entry) {
    return (entry[kHashWord] >> 32) * kStripeCount >> 32;
  }

  // `layout` must outlive the table.
  GroupTable(const GroupLayout& layout, size_t memory_limit_bytes);

  const GroupLayout& get_layout() const { return layout_; }

  // Once true, additions are discarded and the content is useless.
  bool has_overflowed() const { return allocated_bytes_ > memory_limit_bytes_; }
  size_t get_allocated_bytes() const { return allocated_bytes_; }
  // For a caller that omits some groups.
  void mark_overflowed() { allocated_bytes_ = memory_limit_bytes_ + 1; }

  // See EntryTable::add_entries and DistinctCounter::add_values. All groups must lie in `stripe`.
  void add_entries(size_t stripe, std::span<const uint64_t> entries,
                   std::vector<uint32_t>& group_indexes);
  void add_values(size_t stripe, GroupedValues& values, std::span<const uint32_t> group_indexes);

  std::span<const uint64_t> get_entries(size_t stripe) const {
    return stripes_[stripe].entries.get_entries();
  }
  const DistinctCounter& get_distinct(size_t stripe) const { return stripes_[stripe].distinct; }

  // Visits the groups that have enough distinct values, and returns their count. With `top_rows`,
  // it may skip the visit of those that would not be kept.
  size_t visit_groups(size_t stripe, const TopRows* top_rows,
                      const std::function<void(const ResultRow&)>& visit) const;

 private:
  struct Stripe {
    explicit Stripe(const GroupLayout& layout)
        : entries(layout.get_entry_size(), layout.get_key_end()) {}

    size_t get_allocated_bytes() const {
      return entries.get_allocated_bytes() + distinct.get_allocated_bytes();
    }

    std::mutex mutex;
    EntryTable entries;
    DistinctCounter distinct;
  };

  template <typename Updater>
  void update_stripe(size_t index, Updater update);

  const GroupLayout& layout_;
  const size_t memory_limit_bytes_;
  std::atomic<size_t> allocated_bytes_ = 0;
  std::deque<Stripe> stripes_;
};

}  // namespace flowstitch::collector
