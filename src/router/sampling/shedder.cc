#include "router/sampling/shedder.h"

namespace flowstitch::router {
namespace {

constexpr uint64_t kRecordsPerCandidate = 16;

}  // namespace

Shedder::Shedder(uint32_t record_budget, double large_flow_share, size_t sketch_register_count)
    : reserve_(record_budget, large_flow_share), refused_flows_(sketch_register_count) {
  candidates_.reserve(record_budget);
}

SlotIndex Shedder::admit_flow(FlowTable& table, const ParsedPacket& packet, ContextIndex context,
                              FlowHash hash, uint32_t version) {
  if (is_shed(hash)) return admit_large_flow(table, packet.key, context, hash, version);
  while (table.is_full() && !is_shed(hash)) lower_threshold(table, hash.priority);
  if (is_shed(hash)) return kNoSlot;
  const SlotIndex slot = table.insert_record(packet.key, context, hash, version);
  if (hash.priority >= candidate_floor_) {
    candidates_.push_back({hash.priority, slot});
    std::push_heap(candidates_.begin(), candidates_.end());
  }
  return slot;
}

void Shedder::erase_records(FlowTable& table, const std::function<bool(SlotIndex)>& matches) {
  table.visit_slots([&](SlotIndex slot) {
    if (!is_shed(table.get_hash(slot)) && matches(slot)) table.erase_record(slot);
  });
  clear_candidates();
}

void Shedder::evict_records(FlowTable& table, std::span<const SlotIndex> slots) {
  for (const SlotIndex slot : slots) evict_record(table, slot);
  table.get_status().refusals = refusals_;
  clear_candidates();
}

void Shedder::clear_candidates() {
  candidates_.clear();
  candidate_floor_ = threshold_;
}

uint64_t Shedder::measure_large_flow_bytes(const FlowTable& table) {
  if (threshold_ == kHashSpaceSize && !reserve_.is_enabled()) reserve_.measure_flows(table);
  return reserve_.is_enabled() ? reserve_.get_min_bytes() : UINT64_MAX;
}

SlotIndex Shedder::admit_large_flow(FlowTable& table, const FlowKey& key, ContextIndex context,
                                    FlowHash hash, uint32_t version) {
  const uint64_t missed_bytes = reserve_.get_sampling_interval();
  while (table.is_full() && !reserve_.is_full() && threshold_ > 0) lower_threshold(table, 0);
  if (reserve_.is_full()) evict_record(table, reserve_.remove_smallest_record(table));
  if (table.is_full()) return kNoSlot;
  const SlotIndex slot = table.insert_record(key, context, hash, version);
  reserve_.add_record(table, slot, missed_bytes);
  return slot;
}

void Shedder::set_threshold(FlowTable& table, uint64_t threshold) {
  threshold_ = threshold;
  store_in_order(table.get_status().priority_threshold, threshold);
}

// The next two evictions are among the root of the heap and its children.
[[gnu::always_inline]] inline void Shedder::prefetch_candidates(const FlowTable& table) const {
  if (candidates_.size() < 3) return;
  const SlotIndex root = candidates_[0].slot;
  table.prefetch_index(table.get_context(root), table.get_hash(root));
  for (const size_t child : {1, 2}) {
    table.prefetch_slot(candidates_[child].slot);
    table.prefetch_details(candidates_[child].slot);
  }
}

void Shedder::lower_threshold(FlowTable& table, uint32_t offered_priority) {
  if (table.get_record_count() == reserve_.get_record_count()) return set_threshold(table, 0);
  if (threshold_ == kHashSpaceSize) reserve_.measure_flows(table);
  while (candidates_.empty()) select_candidates(table);
  set_threshold(table, std::max(candidates_.front().priority, offered_priority));
  // The records of one flow on several contexts have the same priority.
  while (!candidates_.empty() && candidates_.front().priority >= threshold_) {
    const SlotIndex slot = candidates_.front().slot;
    std::pop_heap(candidates_.begin(), candidates_.end());
    candidates_.pop_back();
    shed_record(table, slot);
  }
  prefetch_candidates(table);
}

void Shedder::shed_record(FlowTable& table, SlotIndex slot) {
  if (!reserve_.is_enabled() || table.sum_parts(slot).bytes <= reserve_.get_min_bytes()) {
    evict_record(table, slot);
    return;
  }
  if (reserve_.is_full()) evict_record(table, reserve_.remove_smallest_record(table));
  reserve_.add_record(table, slot, 0);
}

void Shedder::evict_record(FlowTable& table, SlotIndex slot) {
  const Counters total = table.sum_parts(slot);
  count_refusal(table.get_hash(slot), total.packets, total.bytes);
  table.erase_record(slot);
}

void Shedder::select_candidates(const FlowTable& table) {
  candidate_floor_ = candidate_floor_ * (kRecordsPerCandidate - 1) / kRecordsPerCandidate;
  table.visit_slots([&](SlotIndex slot) {
    const FlowHash hash = table.get_hash(slot);
    if (hash.priority - candidate_floor_ <
        threshold_ - candidate_floor_) {  // One branch for both bounds.
      candidates_.push_back({hash.priority, slot});
    }
  });
  std::make_heap(candidates_.begin(), candidates_.end());
}

void Shedder::start_epoch(FlowTable& table) {
  threshold_ = candidate_floor_ = table.get_status().priority_threshold;
  refusals_ = table.get_status().refusals;
  candidates_.clear();
  reserve_.clear();
  refused_flows_.clear();
  if (threshold_ == kHashSpaceSize) return;
  reserve_.measure_flows(table);
  table.visit_slots([&](SlotIndex slot) {
    if (is_shed(table.get_hash(slot))) shed_record(table, slot);
  });
}

}  // namespace flowstitch::router
