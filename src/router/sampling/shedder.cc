#include "router/sampling/shedder.h"

namespace flowstitch::router {
namespace {

constexpr size_t kFloodSketchRegisterCount = size_t{1} << 15;

}  // namespace

Shedder::Shedder(uint32_t record_budget, double large_flow_share, size_t sketch_register_count)
    : reserve_(record_budget, large_flow_share),
      floods_(record_budget, large_flow_share),
      candidates_(record_budget),
      refused_flows_(sketch_register_count),
      refused_flood_flows_(kFloodSketchRegisterCount) {}

SlotIndex Shedder::admit_flow(FlowTable& table, const ParsedPacket& packet, ContextIndex context,
                              FlowHash hash, uint32_t version) {
  const FloodStatus* flood = floods_.find_flood(packet.key);
  if (is_shed(hash, flood))
    return admit_large_flow(table, packet.key, context, hash, version, flood);
  while (table.is_full() && !is_shed(hash, flood)) lower_any_threshold(table, hash.priority);
  if (is_shed(hash, flood)) return kNoSlot;
  const SlotIndex slot = table.insert_record(packet.key, context, hash, version);
  candidates_.add_record(hash.priority, slot);
  if (flood != nullptr) floods_.add_record(slot, *flood);
  return slot;
}

void Shedder::add_flood(FlowTable& table, const Flood& flood) {
  floods_.add_flood(table, flood, threshold_, make_evictor(table));
}

bool Shedder::evict_flood_flows(FlowTable& table) {
  if (!floods_.has_floods() || !floods_.evict_flows(table, threshold_, make_evictor(table)))
    return false;
  table.get_status().refusals = refusals_;
  candidates_.restart_below(threshold_);
  return true;
}

void Shedder::erase_records(FlowTable& table, const std::function<bool(SlotIndex)>& matches) {
  table.visit_slots([&](SlotIndex slot) {
    if (is_in_reserve(table, slot) || !matches(slot)) return;
    floods_.forget_record(slot);
    table.erase_record(slot);
  });
  candidates_.restart_below(threshold_);
}

void Shedder::evict_records(FlowTable& table, std::span<const SlotIndex> slots) {
  for (const SlotIndex slot : slots) evict_record(table, slot);
  table.get_status().refusals = refusals_;
  candidates_.restart_below(threshold_);
}

uint64_t Shedder::measure_large_flow_bytes(const FlowTable& table) {
  if (threshold_ == kHashSpaceSize && !reserve_.is_enabled()) reserve_.measure_flows(table);
  return reserve_.is_enabled() ? reserve_.get_min_bytes() : UINT64_MAX;
}

SlotIndex Shedder::admit_large_flow(FlowTable& table, const FlowKey& key, ContextIndex context,
                                    FlowHash hash, uint32_t version, const FloodStatus* flood) {
  LargeFlowReserve& reserve = get_reserve(flood);
  if (!reserve.is_enabled()) return kNoSlot;  // Its share of a small table is no slot.
  const uint64_t missed_bytes = reserve.get_sampling_interval();
  while (table.is_full() && !reserve.is_full() && threshold_ > 0) lower_any_threshold(table, 0);
  if (reserve.is_full()) evict_record(table, reserve.remove_smallest_record(table));
  if (table.is_full()) return kNoSlot;
  const SlotIndex slot = table.insert_record(key, context, hash, version);
  if (flood != nullptr) {
    floods_.add_large_record(table, slot, *flood, missed_bytes);
  } else {
    reserve.add_record(table, slot, missed_bytes);
  }
  return slot;
}

void Shedder::set_threshold(FlowTable& table, uint64_t threshold) {
  threshold_ = threshold;
  store_in_order(table.get_status().priority_threshold, threshold);
}

[[gnu::always_inline]] inline void Shedder::prefetch_candidates(const FlowTable& table) const {
  constexpr size_t kDistance = 3;
  const SlotIndex later_slot = candidates_.peek_slot(2 * kDistance);
  if (later_slot == kNoSlot) return;
  table.prefetch_slot(later_slot);
  table.prefetch_details(later_slot);
  const SlotIndex slot = candidates_.peek_slot(kDistance);
  table.prefetch_index(table.get_context(slot), table.get_hash(slot));
  refused_flows_.prefetch_register(table.get_hash(slot).mix_bits(0));
}

void Shedder::lower_threshold(FlowTable& table, uint32_t offered_priority) {
  const size_t large_count = reserve_.get_record_count() + floods_.get_reserve().get_record_count();
  if (table.get_record_count() == large_count) return set_threshold(table, 0);
  if (threshold_ == kHashSpaceSize) reserve_.measure_flows(table);
  candidates_.refill_from(table, floods_);
  set_threshold(table, std::max(candidates_.get_top_priority(), offered_priority));
  // The records of one flow on several contexts have the same priority.
  while (!candidates_.is_empty() && candidates_.get_top_priority() >= threshold_) {
    shed_record(table, candidates_.pop_slot());
  }
  prefetch_candidates(table);
}

void Shedder::shed_record(FlowTable& table, SlotIndex slot) {
  if (!reserve_.accepts_record(table, slot)) return evict_record(table, slot);
  floods_.forget_record(slot);
  if (reserve_.is_full()) evict_record(table, reserve_.remove_smallest_record(table));
  reserve_.add_record(table, slot, 0);
}

void Shedder::evict_record(FlowTable& table, SlotIndex slot) {
  const Counters total = table.sum_parts(slot);
  FloodStatus* flood = floods_.has_floods() ? floods_.find_flood(table.get_key(slot)) : nullptr;
  count_refusal(flood, table.get_hash(slot), total.packets, total.bytes);
  floods_.forget_record(slot);
  table.erase_record(slot);
}

void Shedder::start_epoch(FlowTable& table) {
  threshold_ = table.get_status().priority_threshold;
  refusals_ = table.get_status().refusals;
  candidates_.restart_below(threshold_);
  reserve_.clear();
  refused_flows_.clear();
  refused_flood_flows_.clear();
  floods_.start_epoch(table, threshold_, make_evictor(table));
  if (threshold_ == kHashSpaceSize) return;
  reserve_.measure_flows(table);
  table.visit_slots([&](SlotIndex slot) {
    if (is_shed(table.get_hash(slot))) shed_record(table, slot);
  });
}

}  // namespace flowstitch::router
