#include "router/sampling/flood_shedder.h"

#include <algorithm>
#include <utility>

namespace flowstitch::router {
namespace {

// The floods' samples together, and their reserve, each keep this part of a full table beyond the
// usual share, so that a prefix without a history is still seen.
constexpr uint32_t kMinFloodSlotDivisor = 1024;
// Each eviction scans the table, so it frees this part of the table where it can.
constexpr uint32_t kEvictionDivisor = 256;

constexpr uint64_t kMinFloodSamplingInterval = 1024;
constexpr uint64_t kMinLargeFloodFlowBytes = 256;

}  // namespace

FloodShedder::FloodShedder(uint32_t record_budget, double large_flow_share)
    : record_budget_(record_budget),
      slots_(record_budget),
      reserve_(record_budget, large_flow_share, kMinFloodSamplingInterval) {}

void FloodShedder::start_epoch(FlowTable& table, uint64_t table_threshold, const Evictor& evict) {
  if (has_floods()) std::ranges::fill(slots_, SlotState{});
  counts_ = {};
  reserve_.clear();
  is_shedding_ = was_full_ = false;
  matcher_.remove_prefixes(matcher_.get_used_indexes());
  floods_ = table.get_floods();
  if (!has_floods()) return;
  reserve_.enable(record_budget_, kMinLargeFloodFlowBytes);
  for (const FloodStatus& flood : floods_) {
    matcher_.add_prefix(get_number(flood) - 1, flood.flood.prefix);
    is_shedding_ |= flood.priority_threshold < kHashSpaceSize;
  }
  classify_records(table, table_threshold, evict);
}

void FloodShedder::add_flood(FlowTable& table, const Flood& flood, uint64_t table_threshold,
                             const Evictor& evict) {
  const auto has_prefix = [&](const FloodStatus& other) {
    return other.flood.prefix == flood.prefix;
  };
  if (std::ranges::any_of(floods_, has_prefix) || !table.try_add_flood(flood)) return;
  if (!has_floods()) reserve_.enable(record_budget_, kMinLargeFloodFlowBytes);
  matcher_.add_prefix(floods_.size(), flood.prefix);
  floods_ = table.get_floods();
  classify_records(table, table_threshold, evict);
}

void FloodShedder::set_slot(SlotIndex slot, SlotState state) {
  const auto get_count = [&](SlotState entry) -> uint32_t& {
    RecordCounts& counts = counts_[entry.flood_number];
    return entry.is_in_reserve ? counts.large_count : counts.random_count;
  };
  --get_count(slots_[slot]);
  ++get_count(slots_[slot] = state);
}

const FloodStatus* FloodShedder::find_record_flood(const FlowTable& table, SlotIndex slot) const {
  return table.has_record(slot) && !table.is_standby(slot) ? find_flood(table.get_key(slot))
                                                           : nullptr;
}

void FloodShedder::classify_records(FlowTable& table, uint64_t table_threshold,
                                    const Evictor& evict) {
  for (SlotIndex slot = 0; slot < table.get_used_slot_count(); ++slot) {
    if (slots_[slot].is_in_reserve) continue;
    const uint32_t priority = table.get_hash(slot).priority;
    const FloodStatus* flood =
        priority < table_threshold ? find_record_flood(table, slot) : nullptr;
    set_slot(slot, {flood == nullptr ? uint8_t{0} : get_number(*flood)});
    if (flood != nullptr && priority >= flood->priority_threshold)
      shed_record(table, slot, *flood, evict);
  }
}

void FloodShedder::add_large_record(const FlowTable& table, SlotIndex slot,
                                    const FloodStatus& flood, uint64_t missed_bytes) {
  reserve_.add_record(table, slot, missed_bytes);
  set_slot(slot, {get_number(flood), true});
}

void FloodShedder::shed_record(FlowTable& table, SlotIndex slot, const FloodStatus& flood,
                               const Evictor& evict) {
  // A record with a packet of another length is treated as if that packet had been sampled.
  const uint32_t length = flood.flood.packet_length;
  const Counters total = table.sum_parts(slot);
  const bool is_distinct =
      reserve_.is_enabled() && length != 0 && total.bytes != total.packets * length;
  if (!is_distinct && (total.bytes == length || !reserve_.accepts_record(table, slot)))
    return evict(slot);
  const uint64_t missed_bytes = is_distinct ? reserve_.get_sampling_interval() : 0;
  if (reserve_.is_full()) evict(reserve_.remove_smallest_record(table));
  add_large_record(table, slot, flood, missed_bytes);
}

// Large flows may take three quarters of the usual shares, since a flood's sample has few real
// flows.
uint32_t FloodShedder::get_min_large_count() const {
  uint32_t usual_count = 0;
  for (const FloodStatus& flood : floods_) usual_count += flood.flood.usual_record_count;
  return usual_count - usual_count / 4 + record_budget_ / kMinFloodSlotDivisor + 1;
}

uint32_t FloodShedder::get_min_random_count(size_t flood_index) const {
  const uint32_t usual_count = floods_[flood_index].flood.usual_record_count;
  const uint32_t large_count = counts_[flood_index + 1].large_count;
  return usual_count - std::min(large_count, usual_count - usual_count / 4) +
         record_budget_ / kMinFloodSlotDivisor / floods_.size() + 1;
}

uint32_t FloodShedder::count_evictable_records() const {
  size_t record_count = 0;
  for (const FloodStatus& flood : floods_) {
    const RecordCounts& counts = counts_[get_number(flood)];
    const uint32_t count = counts.random_count + counts.large_count;
    record_count += count - std::min(count, flood.flood.usual_record_count);
  }
  return record_count;
}

// The least step bounds the scans for one flood to about 32 * ln(its flows / its records).
uint32_t FloodShedder::choose_eviction_count(uint32_t record_count, uint32_t min_count) const {
  const uint32_t min_step = std::max(
      {1U, record_count / 32, std::min(record_count / 4, record_budget_ / kMinFloodSlotDivisor)});
  if (record_count < min_count + min_step) return 0;
  return std::clamp(record_budget_ / kEvictionDivisor, min_step, record_count - min_count);
}

bool FloodShedder::evict_flows(FlowTable& table, uint64_t table_threshold, const Evictor& evict) {
  if (!has_floods()) return false;
  // Until now, standby entries and records may have been converted without this class.
  if (!std::exchange(was_full_, true)) classify_records(table, table_threshold, evict);

  const auto large_count = static_cast<uint32_t>(reserve_.get_record_count());
  uint32_t eviction_count = choose_eviction_count(large_count, get_min_large_count());
  uint32_t max_excess = eviction_count == 0 ? 0 : large_count - get_min_large_count();
  FloodStatus* chosen = nullptr;
  for (size_t index = 0; index < floods_.size(); ++index) {
    const uint32_t record_count = counts_[index + 1].random_count;
    const uint32_t min_count = get_min_random_count(index);
    const uint32_t count = choose_eviction_count(record_count, min_count);
    if (count == 0 || record_count - min_count <= max_excess) continue;
    std::tie(chosen, eviction_count, max_excess) =
        std::tuple(&floods_[index], count, record_count - min_count);
  }
  if (eviction_count == 0) return false;
  is_shedding_ = true;
  if (chosen == nullptr) {
    while (eviction_count-- > 0) evict(reserve_.remove_smallest_record(table));
    reserve_.shrink_capacity();
    return true;
  }

  const uint8_t number = get_number(*chosen);
  const uint32_t record_count = counts_[number].random_count;
  const uint64_t threshold = std::min(chosen->priority_threshold, table_threshold) *
                             (record_count - eviction_count) / record_count;
  store_in_order(chosen->priority_threshold, threshold);
  order_stores();
  for (SlotIndex slot = 0; slot < table.get_used_slot_count(); ++slot) {
    const SlotState state = slots_[slot];
    if (state.flood_number != number || state.is_in_reserve ||
        table.get_hash(slot).priority < threshold) {
      continue;
    }
    if (find_record_flood(table, slot) == chosen) {
      shed_record(table, slot, *chosen, evict);
    } else {
      set_slot(slot, {});
    }
  }
  return true;
}

}  // namespace flowstitch::router
