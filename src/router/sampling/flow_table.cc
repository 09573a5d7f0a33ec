#include "router/sampling/flow_table.h"

#include <bit>
#include <utility>

#include "common/base/invariant.h"

namespace flowstitch::router {
namespace {

constexpr size_t kIndexEntriesPerSlot = 2;

}  // namespace

FlowTable::FlowTable(RecordStore records)
    : RecordStore(std::move(records)),
      index_((kIndexEntriesPerSlot * get_capacity() / kBucketSize + 1) * kBucketSize,
             PageSize::kHuge),
      slot_mask_(std::bit_ceil(get_capacity() + 1) - 1) {
  visit_slots([this](SlotIndex slot) { add_index_entry(slot, start_probe(slot)); });
}

FlowTable::IndexProbe FlowTable::start_probe(SlotIndex slot) const {
  return start_probe(get_context(slot), get_hash(slot));
}

SlotIndex FlowTable::search_index(const FlowKey& key, ContextIndex context, FlowHash hash) const {
  auto [position, tag] = start_probe(context, hash);
  // Most absent records take only this branch. A bucket fills from its first entry.
  const bool is_bucket_full = index_[position + kBucketSize - 1] != 0;
  // For tag 0, an empty entry hides a matching one from find_in_bucket.
  const bool may_have_tag = tag == 0 || find_in_bucket({position, tag}) < slot_mask_;
  if (!(is_bucket_full | may_have_tag)) return kNoSlot;
  for (; index_[position] != 0; position = get_next_position(position)) {
    if ((index_[position] & get_tag_mask()) != tag) continue;
    const SlotIndex slot = (index_[position] & slot_mask_) - 1;
    if (holds_flow(slot, key, context)) return slot;
  }
  return kNoSlot;
}

size_t FlowTable::count_steps(size_t start, size_t position) const {
  return position >= start ? position - start : position + index_.size() - start;
}

size_t FlowTable::find_probe_start(size_t position) const {
  const size_t distance = index_[position] >> kDistanceShift;
  const size_t bucket = position / kBucketSize;
  if (distance < kMaxDistance && distance <= bucket) return (bucket - distance) * kBucketSize;
  return start_probe((index_[position] & slot_mask_) - 1).position;
}

void FlowTable::set_index_entry(size_t position, size_t start, uint32_t tag_and_slot) {
  const auto distance = static_cast<uint32_t>(count_steps(start, position) / kBucketSize);
  index_[position] = std::min(distance, kMaxDistance) << kDistanceShift | tag_and_slot;
}

void FlowTable::add_index_entry(SlotIndex slot, IndexProbe probe) {
  size_t position = probe.position;
  while (index_[position] != 0) position = get_next_position(position);
  set_index_entry(position, probe.position, probe.tag | (slot + 1));
}

// Moves later entries of the cluster back, so that evictions leave no tombstones.
void FlowTable::remove_index_entry(SlotIndex slot) {
  size_t vacant = start_probe(slot).position;
  while ((index_[vacant] & slot_mask_) != slot + 1) vacant = get_next_position(vacant);
  for (size_t position = get_next_position(vacant); index_[position] != 0;
       position = get_next_position(position)) {
    const size_t start = find_probe_start(position);
    if (count_steps(start, position) < count_steps(vacant, position)) continue;
    set_index_entry(vacant, start, index_[position] & kTagAndSlotMask);
    vacant = position;
  }
  index_[vacant] = 0;
}

SlotIndex FlowTable::insert_record(const FlowKey& key, ContextIndex context, FlowHash hash,
                                   uint32_t version) {
  CHECK_INVARIANT(!is_full(), "{} records and {} withheld slots leave no room in a budget of {}",
                  get_record_count(), withheld_slot_count_, get_capacity());
  const SlotIndex slot = allocate_slot(key, context, hash, version);
  add_index_entry(slot, start_probe(context, hash));
  return slot;
}

void FlowTable::erase_record(SlotIndex slot) {
  remove_index_entry(slot);
  free_slot(slot);
}

void FlowTable::grow_capacity() {
  // Unused slots are not resident, so large steps save copies at little cost.
  constexpr uint32_t kSmallCapacity = 65536;
  RecordStore::grow_capacity((get_capacity() < kSmallCapacity ? 16 : 2) * get_capacity());
  *this = FlowTable(static_cast<RecordStore&&>(*this));
}

}  // namespace flowstitch::router
