#pragma once

#include <array>
#include <functional>
#include <span>

#include "router/floods/prefix_matcher.h"
#include "router/sampling/flow_table.h"
#include "router/sampling/large_flow_reserve.h"

namespace flowstitch::router {

// The part of a Shedder that gives each flood prefix its own threshold. A flow belongs to the first
// prefix that it matches. The floods share a second reserve for large flows, so that they take no
// slot of the first one.
class FloodShedder {
 public:
  // Counts the record as refused, calls forget_record and erases it.
  using Evictor = std::function<void(SlotIndex)>;

  FloodShedder(uint32_t record_budget, double large_flow_share);

  // Continues from the floods of `table`, which may be new or recovered. `table_threshold` is that
  // of all flows, here and below.
  void start_epoch(FlowTable& table, uint64_t table_threshold, const Evictor& evict);
  // Does nothing if `table` has the prefix already, or has no room for it.
  void add_flood(FlowTable& table, const Flood& flood, uint64_t table_threshold,
                 const Evictor& evict);

  bool has_floods() const { return !floods_.empty(); }
  bool is_shedding() const { return is_shedding_; }
  // Null if the flow belongs to no flood.
  FloodStatus* find_flood(const FlowKey& key) const {
    if (!has_floods()) [[likely]]
      return nullptr;
    const PrefixMatcher::IndexSet matches = matcher_.find_matches(key);
    return matches == 0 ? nullptr : &floods_[std::countr_zero(matches)];
  }

  // The bytes for which a refused packet counts when the reserve samples. One that is unlike the
  // flood's packets, which are mostly tiny, probably belongs to a real flow.
  static uint32_t weigh_packet(const Flood& flood, uint32_t ip_length) {
    constexpr uint32_t kMaxTinyLength = 128;
    if (flood.packet_length == 0)
      return ip_length <= kMaxTinyLength ? ip_length / 32 + 1 : ip_length;
    return ip_length == flood.packet_length ? ip_length / 64 + 1 : ip_length * 32;
  }
  LargeFlowReserve& get_reserve() { return reserve_; }
  const LargeFlowReserve& get_reserve() const { return reserve_; }
  bool is_in_reserve(SlotIndex slot) const { return has_floods() && slots_[slot].is_in_reserve; }
  // The records beyond the floods' usual shares of the table.
  uint32_t count_evictable_records() const;

  // Both are for a new record of `flood`. The reserve must not be full.
  void add_record(SlotIndex slot, const FloodStatus& flood) { set_slot(slot, {get_number(flood)}); }
  void add_large_record(const FlowTable& table, SlotIndex slot, const FloodStatus& flood,
                        uint64_t missed_bytes);
  // For any record that is erased, or that enters the other reserve.
  void forget_record(SlotIndex slot) {
    if (has_floods()) set_slot(slot, {});
  }

  // Lowers the threshold of the flood with the most records beyond its usual share, or shrinks the
  // reserve. That may free no slot. Returns false if no flood exceeds its usual share.
  bool evict_flows(FlowTable& table, uint64_t table_threshold, const Evictor& evict);

 private:
  struct SlotState {
    uint8_t flood_number : 7 = 0;  // 1 + an index into `floods_`, or 0.
    bool is_in_reserve : 1 = false;
  };
  struct RecordCounts {
    uint32_t random_count = 0;  // Below the flood's threshold.
    uint32_t large_count = 0;   // In the reserve.
  };

  uint8_t get_number(const FloodStatus& flood) const {
    return static_cast<uint8_t>(&flood - floods_.data() + 1);
  }
  void set_slot(SlotIndex slot, SlotState state);
  // Null for a free slot and a standby entry.
  const FloodStatus* find_record_flood(const FlowTable& table, SlotIndex slot) const;
  void classify_records(FlowTable& table, uint64_t table_threshold, const Evictor& evict);
  void shed_record(FlowTable& table, SlotIndex slot, const FloodStatus& flood,
                   const Evictor& evict);
  // The slots that the reserve, and each flood's random sample, keep in a full table.
  uint32_t get_min_large_count() const;
  uint32_t get_min_random_count(size_t flood_index) const;
  // How many of `record_count` records the next eviction takes, or 0.
  uint32_t choose_eviction_count(uint32_t record_count, uint32_t min_count) const;

  uint32_t record_budget_;
  std::span<FloodStatus> floods_;  // In the table's memory.
  PrefixMatcher matcher_;
  bool is_shedding_ = false;
  bool was_full_ = false;         // The table, since the epoch has had a flood.
  ZeroedArray<SlotState> slots_;  // Valid while there are floods.
  std::array<RecordCounts, kMaxFloodCount + 1> counts_{};  // By flood number.
  LargeFlowReserve reserve_;
};

}  // namespace flowstitch::router
