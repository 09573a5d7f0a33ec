#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "router/memory/zeroed_array.h"
#include "router/sampling/flow_table.h"

namespace flowstitch::router {

// Chooses the records that stay in a full table for their size, although their priority is shed.
class LargeFlowReserve {
 public:
  // The reserve takes at most `share` of a full table. `min_sampling_interval`, in bytes, bounds
  // the records that refused packets replace.
  LargeFlowReserve(uint32_t record_budget, double share, uint64_t min_sampling_interval = 8192)
      : share_(share),
        min_sampling_interval_(min_sampling_interval),
        hash_counts_(std::bit_ceil(record_budget)),
        has_count_(hash_counts_.size()) {
    entries_.reserve(static_cast<size_t>(share * record_budget));
  }

  // False until measure_flows or enable.
  bool is_enabled() const { return capacity_ > 0; }
  size_t get_record_count() const { return entries_.size(); }
  bool is_full() const { return entries_.size() == capacity_; }

  bool may_hold_flow(FlowHash hash) const { return has_count_[get_count_index(hash)]; }

  // Derives the capacity and the least size of a large flow from `table`, at the first overflow of
  // an epoch.
  void measure_flows(const FlowTable& table);
  void enable(uint32_t table_record_count, uint64_t min_bytes) {
    min_bytes_ = min_bytes;
    capacity_ = static_cast<size_t>(share_ * table_record_count);
  }
  // To the present number of records, which must not be 0.
  void shrink_capacity() { capacity_ = entries_.size(); }

  // In bytes.
  uint64_t get_sampling_interval() const {
    return std::max(get_min_bytes(), min_sampling_interval_);
  }
  // Returns true once for each sampling interval of refused bytes. The flow of that packet is then
  // likely to be large, even though it has no record yet.
  bool sample_refused_bytes(uint32_t byte_count) {
    if (try_skip_bytes(byte_count)) return false;
    unsampled_bytes_ = 0;
    return true;
  }
  // Does the same if that would return false. Otherwise it does nothing, and returns false.
  bool try_skip_bytes(uint32_t byte_count) {
    return !is_enabled() || try_add_unsampled_bytes(byte_count);
  }
  // Like sample_refused_bytes, but also before the reserve is enabled.
  bool sample_unclaimed_bytes(uint32_t byte_count) {
    if (share_ == 0 || try_add_unsampled_bytes(byte_count)) return false;
    unsampled_bytes_ = 0;
    return true;
  }

  // The size that a record must exceed to enter.
  uint64_t get_min_bytes() const {
    return is_enabled() && is_full() ? entries_.front().bytes : min_bytes_;
  }
  bool accepts_record(const FlowTable& table, SlotIndex slot) const {
    return is_enabled() && table.sum_parts(slot).bytes > get_min_bytes();
  }

  // The reserve must not be full. `missed_bytes` estimates what the flow sent before its record.
  void add_record(const FlowTable& table, SlotIndex slot, uint64_t missed_bytes);
  SlotIndex remove_smallest_record(const FlowTable& table);

  void clear() {
    if (!is_enabled()) return;
    std::ranges::fill(hash_counts_, 0);
    has_count_.assign(has_count_.size(), false);
    entries_.clear();
    capacity_ = 0;
  }

 private:
  struct Entry {
    uint64_t bytes;  // Includes `missed_bytes`. The record may have grown since.
    uint64_t missed_bytes;
    SlotIndex slot;

    bool operator<(const Entry& other) const { return bytes > other.bytes; }
  };

  bool try_add_unsampled_bytes(uint32_t byte_count) {
    if (unsampled_bytes_ + byte_count > get_sampling_interval()) return false;
    unsampled_bytes_ += byte_count;
    return true;
  }
  size_t get_count_index(FlowHash hash) const { return hash.position & (hash_counts_.size() - 1); }
  void add_to_hash_count(FlowHash hash, int difference);

  double share_;
  uint64_t min_sampling_interval_;
  ZeroedArray<uint8_t> hash_counts_;  // Of the entries. A count that reaches 255 stays there.
  std::vector<bool> has_count_;       // The same indexes, in less of the cache.
  size_t capacity_ = 0;
  std::vector<Entry> entries_;  // A heap with the fewest bytes at the front.
  uint64_t min_bytes_ = 0;
  uint64_t unsampled_bytes_ = 0;
};

}  // namespace flowstitch::router
