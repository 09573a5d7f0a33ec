#include "router/shedder.h"

namespace flowstitch {
namespace {

constexpr uint64_t kRecordsPerCandidate = 16;

}  // namespace

Shedder::Shedder(uint32_t record_budget, size_t sketch_register_count)
    : refused_flows_(sketch_register_count) {
  candidates_.reserve(record_budget);
}

SlotIndex Shedder::admit_flow(FlowTable& table, const FlowKey& key, ContextIndex context,
                              FlowHash hash, uint32_t version) {
  if (table.is_full()) lower_threshold(table, hash.priority);
  if (is_refused(hash)) return kNoSlot;
  const SlotIndex slot = table.insert_record(key, context, hash, version);
  if (hash.priority >= candidate_floor_) {
    candidates_.push_back({hash.priority, slot});
    std::push_heap(candidates_.begin(), candidates_.end());
  }
  return slot;
}

void Shedder::lower_threshold(FlowTable& table, uint32_t offered_priority) {
  while (candidates_.empty()) select_candidates(table);
  threshold_ = std::max(candidates_.front().priority, offered_priority);
  // The records of one flow on several contexts have the same priority.
  while (!candidates_.empty() && candidates_.front().priority >= threshold_) {
    const SlotIndex slot = candidates_.front().slot;
    std::pop_heap(candidates_.begin(), candidates_.end());
    candidates_.pop_back();
    for (const Counters& part : table.get_record(slot, 0).parts) {
      count_refusal(table.get_hash(slot), part.packets, part.bytes);
    }
    table.erase_record(slot);
  }
}

void Shedder::select_candidates(const FlowTable& table) {
  candidate_floor_ = candidate_floor_ * (kRecordsPerCandidate - 1) / kRecordsPerCandidate;
  table.visit_slots([&](SlotIndex slot) {
    const uint32_t priority = table.get_hash(slot).priority;
    if (priority >= candidate_floor_) candidates_.push_back({priority, slot});
  });
  std::make_heap(candidates_.begin(), candidates_.end());
}

void Shedder::clear() {
  threshold_ = candidate_floor_ = kHashSpaceSize;
  candidates_.clear();
  refusals_ = {};
  refused_flows_.clear();
}

}  // namespace flowstitch
