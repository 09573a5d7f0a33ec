// The operations of Sampler on all standby entries at once.
#include "router/sampling/sampler.h"

namespace flowstitch::router {

std::vector<SlotIndex> Sampler::list_standby_entries(const RangesByHops& ranges) {
  if (standby_count_ == 0) return {};
  const Selection selection(ranges, contexts_);
  // A branch on each slot would be unpredictable, and would stop the loads of the next ones.
  std::vector<SlotIndex> slots(standby_count_ + 1);
  size_t count = 0;
  for (SlotIndex slot = 0; slot < table_.get_used_slot_count(); ++slot) {
    slots[count] = slot;
    count += static_cast<size_t>(table_.has_record(slot)) &
             static_cast<size_t>(table_.is_standby(slot)) &
             static_cast<size_t>(
                 selection.may_own(table_.get_context(slot), table_.get_hash(slot).position));
  }
  slots.resize(count);
  std::erase_if(slots, [&](SlotIndex slot) {
    return !selection.owns_position(table_.get_context(slot), table_.get_hash(slot).position);
  });
  return slots;
}

void Sampler::grant_standby_entries(const StandbyGrant& grant) {
  for (const SlotIndex slot : list_standby_entries(grant.ranges)) {
    --standby_count_;
    if (grant.begin_us > epoch_start_us_ &&
        epoch_start_us_ + table_.sum_parts(slot).last_us < grant.begin_us) {
      table_.erase_record(slot);
    } else {
      table_.set_version(slot, grant.version);
    }
  }
}

bool Sampler::try_record_standby_entry(SlotIndex slot, const ClaimLedger& claims,
                                       uint64_t min_bytes) {
  if (min_bytes == UINT64_MAX) return false;
  const Counters total = table_.sum_parts(slot);
  if (total.bytes <= min_bytes) return false;
  table_.set_version(
      slot, claims.find_large_flow_version(
                {contexts_.get_hops(table_.get_context(slot)), table_.get_hash(slot).position},
                epoch_start_us_ + total.first_us));
  return !table_.is_standby(slot);
}

void Sampler::erase_standby_entries(const RangesByHops& ranges, const ClaimLedger& claims) {
  const std::vector<SlotIndex> slots = list_standby_entries(ranges);
  const uint64_t min_bytes =
      claims.has_large_flow_ranges() ? shedder_.measure_large_flow_bytes(table_) : UINT64_MAX;
  constexpr size_t kPrefetchDistance = 8;
  for (size_t index = 0; index < slots.size(); ++index) {
    const SlotIndex last_slot = slots[std::min(index + 2 * kPrefetchDistance, slots.size() - 1)];
    table_.prefetch_slot(last_slot);
    table_.prefetch_details(last_slot);
    const SlotIndex later_slot = slots[std::min(index + kPrefetchDistance, slots.size() - 1)];
    table_.prefetch_index(table_.get_context(later_slot), table_.get_hash(later_slot));
    if (!try_record_standby_entry(slots[index], claims, min_bytes))
      table_.erase_record(slots[index]);
  }
  standby_count_ -= slots.size();
}

void Sampler::convert_optional_records(const RangesByHops& standby_ranges) {
  const Selection selection(standby_ranges, contexts_);
  table_.visit_slots([&](SlotIndex slot) {
    if (is_record_optional(slot) &&
        selection.contains_position(table_.get_context(slot), table_.get_hash(slot).position)) {
      table_.set_version(slot, kStandbyVersion);
      ++standby_count_;
    }
  });
}

std::vector<EntryPosition> Sampler::sample_standby_entries() const {
  constexpr uint32_t kSampleSize = 1024;
  std::vector<EntryPosition> sample;
  for (uint32_t step = standby_count_ / kSampleSize + 1; sample.empty() && step > 0; step /= 2) {
    for (SlotIndex slot = 0; slot < table_.get_used_slot_count(); slot += step) {
      if (table_.has_record(slot) && table_.is_standby(slot)) {
        sample.push_back(
            {contexts_.get_hops(table_.get_context(slot)), table_.get_hash(slot).position});
      }
    }
  }
  return sample;
}

void Sampler::record_large_flow_ranges(const ClaimLedger& claims) {
  if (standby_count_ == 0 || large_flow_share_ == 0 || !claims.has_large_flow_ranges()) return;
  table_.visit_slots([&](SlotIndex slot) {
    if (table_.is_standby(slot))
      standby_count_ -= try_record_standby_entry(slot, claims, /*min_bytes=*/0);
  });
}

void Sampler::discard_standby_entries() {
  if (std::exchange(standby_count_, 0) > 0) table_.free_standby_slots();
}

}  // namespace flowstitch::router
