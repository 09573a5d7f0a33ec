#include "router/sampling/large_flow_reserve.h"

namespace flowstitch::router {

void LargeFlowReserve::measure_flows(const FlowTable& table) {
  constexpr uint64_t kFullPacketBytes = 1500;
  uint64_t total_bytes = 0;
  table.visit_slots([&](SlotIndex slot) { total_bytes += table.sum_parts(slot).bytes; });
  min_bytes_ = std::max(total_bytes / std::max(table.get_record_count(), 1U), kFullPacketBytes);
  capacity_ = static_cast<size_t>(share_ * table.get_record_count());
}

bool LargeFlowReserve::sample_refused_bytes(uint32_t byte_count) {
  unsampled_bytes_ += byte_count;
  if (unsampled_bytes_ <= get_sampling_interval()) return false;
  unsampled_bytes_ = 0;
  return true;
}

void LargeFlowReserve::add_record(const FlowTable& table, SlotIndex slot, uint64_t missed_bytes) {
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
    if (table.sum_parts(smallest.slot).bytes + smallest.missed_bytes == smallest.bytes) {
      return smallest.slot;
    }
    add_record(table, smallest.slot, smallest.missed_bytes);
  }
}

}  // namespace flowstitch::router
