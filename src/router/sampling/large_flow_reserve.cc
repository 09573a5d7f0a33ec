#include "router/sampling/large_flow_reserve.h"

namespace flowstitch::router {

void LargeFlowReserve::measure_flows(const FlowTable& table) {
  constexpr uint64_t kFullPacketBytes = 1500;
  uint64_t total_bytes = 0;
  table.visit_slots([&](SlotIndex slot) { total_bytes += table.sum_parts(slot).bytes; });
  const uint32_t record_count = table.get_record_count();
  enable(record_count, std::max(total_bytes / std::max(record_count, 1U), kFullPacketBytes));
}

void LargeFlowReserve::add_to_hash_count(FlowHash hash, int difference) {
  uint8_t& count = hash_counts_[get_count_index(hash)];
  if (count != UINT8_MAX) count += difference;
  has_count_[get_count_index(hash)] = count != 0;
}

void LargeFlowReserve::add_record(const FlowTable& table, SlotIndex slot, uint64_t missed_bytes) {
  add_to_hash_count(table.get_hash(slot), 1);
  entries_.push_back({table.sum_parts(slot).bytes + missed_bytes, missed_bytes, slot});
  std::push_heap(entries_.begin(), entries_.end());
}

SlotIndex LargeFlowReserve::remove_smallest_record(const FlowTable& table) {
  while (true) {
    const Entry smallest = entries_.front();
    std::pop_heap(entries_.begin(), entries_.end());
    table.prefetch_slot(entries_.front().slot);
    table.prefetch_details(entries_.front().slot);
    entries_.pop_back();
    add_to_hash_count(table.get_hash(smallest.slot), -1);
    if (table.sum_parts(smallest.slot).bytes + smallest.missed_bytes == smallest.bytes) {
      return smallest.slot;
    }
    add_record(table, smallest.slot, smallest.missed_bytes);
  }
}

}  // namespace flowstitch::router
