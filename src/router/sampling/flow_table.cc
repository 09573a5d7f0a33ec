#include "router/sampling/flow_table.h"

#include <algorithm>
#include <bit>

#include "common/base/error.h"

namespace flowstitch::router {
namespace {

constexpr size_t kIndexEntriesPerSlot = 2;
// These slots stay resident while a table is encoded. Releasing them would not lower the peak.
constexpr uint32_t kResidentSlotCount = 65536;

uint32_t validate_capacity(uint32_t capacity) {
  if (capacity == 0 || capacity > FlowTable::kMaxCapacity) {
    throw InputError("a flow table holds 1 to {} records per epoch, not {}",
                     FlowTable::kMaxCapacity, capacity);
  }
  return capacity;
}

FlowKey attach_context(FlowKey key, ContextIndex context) {
  key.padding = context;
  return key;
}

using NewestFirstParts = std::array<Part, 4>;

// Joins the two adjacent parts with the fewest bytes, which leaves the last element unused. Merge
// drops a part that it cannot prove disjoint, so this bounds the loss from the removed split.
void join_smallest_parts(NewestFirstParts& parts) {
  const auto get_joint_bytes = [&](size_t index) {
    return parts[index].bytes + parts[index + 1].bytes;
  };
  size_t newer = 0;
  for (size_t index = 1; index + 1 < parts.size(); ++index) {
    if (get_joint_bytes(index) < get_joint_bytes(newer)) newer = index;
  }
  parts[newer + 1] = {parts[newer].packets + parts[newer + 1].packets, get_joint_bytes(newer),
                      parts[newer + 1].first_us, parts[newer].last_us};
  std::shift_left(parts.begin() + newer, parts.end(), 1);
}

}  // namespace

FlowTable::FlowTable(uint32_t capacity, uint32_t split_capacity)
    : slots_(validate_capacity(capacity), PageSize::kHuge),
      details_(capacity, PageSize::kHuge),
      index_((kIndexEntriesPerSlot * capacity / kBucketSize + 1) * kBucketSize, PageSize::kHuge),
      closed_parts_(split_capacity),
      slot_mask_(std::bit_ceil(capacity + 1) - 1) {}

inline FlowTable::IndexProbe FlowTable::start_probe(SlotIndex slot) const {
  return start_probe(get_context(slot), get_hash(slot));
}

SlotIndex FlowTable::search_index(const FlowKey& key, ContextIndex context, FlowHash hash) const {
  auto [position, tag] = start_probe(context, hash);
  for (; index_[position] != 0; position = get_next_position(position)) {
    if ((index_[position] & ~slot_mask_) != tag) continue;
    const SlotIndex slot = (index_[position] & slot_mask_) - 1;
    if (holds_flow(slot, key, context)) return slot;
  }
  return kNoSlot;
}

void FlowTable::add_index_entry(SlotIndex slot, IndexProbe probe) {
  auto [position, tag] = probe;
  while (index_[position] != 0) position = get_next_position(position);
  index_[position] = tag | (slot + 1);
}

// Moves later entries of the cluster back, so that evictions leave no tombstones.
void FlowTable::remove_index_entry(SlotIndex slot) {
  size_t vacant = start_probe(slot).position;
  while ((index_[vacant] & slot_mask_) != slot + 1) vacant = get_next_position(vacant);
  for (size_t position = get_next_position(vacant); index_[position] != 0;
       position = get_next_position(position)) {
    const size_t start = start_probe((index_[position] & slot_mask_) - 1).position;
    const bool starts_after_vacant = vacant < position ? vacant < start && start <= position
                                                       : vacant < start || start <= position;
    if (starts_after_vacant) continue;
    index_[vacant] = index_[position];
    vacant = position;
  }
  index_[vacant] = 0;
}

SlotIndex FlowTable::insert_record(const FlowKey& key, ContextIndex context, FlowHash hash,
                                   uint32_t version) {
  SlotIndex slot = first_free_slot_;
  if (slot == kNoSlot) {
    slot = used_slot_count_++;
  } else {
    first_free_slot_ = details_[slot].link;
  }
  ++record_count_;
  slots_[slot] = {.key = attach_context(key, context), .first_us = UINT32_MAX};
  details_[slot] = {hash, version, 0};
  add_index_entry(slot, start_probe(context, hash));
  return slot;
}

void FlowTable::erase_record(SlotIndex slot) {
  remove_index_entry(slot);
  uint32_t& link = details_[slot].link;
  while (link != 0) closed_parts_.pop_part(link);
  link = first_free_slot_;
  first_free_slot_ = slot;
  slots_[slot].state = 0;
  --record_count_;
}

void FlowTable::close_part(SlotIndex slot) {
  Slot& record = slots_[slot];
  record.state &= ~kSplitPendingBit;
  if (closed_parts_.is_full()) return;

  PartPool::Stack& stack = details_[slot].link;
  NewestFirstParts parts{
      {{record.get_packet_count(), record.bytes, record.first_us, record.last_us}}};
  size_t part_count = 1;
  while (stack != 0) parts[part_count++] = closed_parts_.pop_part(stack);
  if (part_count == parts.size()) {
    join_smallest_parts(parts);
    --part_count;
  }
  while (part_count > 0) closed_parts_.push_part(stack, parts[--part_count]);
  record = {.key = record.key, .first_us = UINT32_MAX, .state = record.get_tcp_flags()};
}

void FlowTable::clear() {
  if (record_count_ > 0) std::fill(index_.begin(), index_.end(), 0);
  withheld_slot_count_ = record_count_ = used_slot_count_ = 0;
  first_free_slot_ = kNoSlot;
  closed_parts_.clear();
}

void FlowTable::grow_capacity() {
  // Unused slots are not resident, so large steps save copies at little cost.
  constexpr uint32_t kSmallRecordCount = 65536;
  FlowTable grown((record_count_ < kSmallRecordCount ? 16 : 2) * record_count_, 0);
  std::copy(slots_.begin(), slots_.end(), grown.slots_.begin());
  std::copy(details_.begin(), details_.end(), grown.details_.begin());
  slots_ = std::move(grown.slots_);
  details_ = std::move(grown.details_);
  index_ = std::move(grown.index_);
  slot_mask_ = grown.slot_mask_;
  visit_slots([this](SlotIndex slot) { add_index_entry(slot, start_probe(slot)); });
}

uint32_t FlowTable::move_to_last_slots(const std::function<bool(SlotIndex)>& matches) {
  if (used_slot_count_ > kResidentSlotCount) index_.release_from(0);
  SlotIndex first_moved = used_slot_count_;
  for (SlotIndex slot = used_slot_count_; slot-- > 0;) {
    if (slots_[slot].get_packet_count() == 0 || !matches(slot)) continue;
    if (--first_moved == slot) continue;
    std::swap(slots_[slot], slots_[first_moved]);
    std::swap(details_[slot], details_[first_moved]);
  }
  return used_slot_count_ - first_moved;
}

void FlowTable::release_last_slots(uint32_t count) {
  used_slot_count_ -= count;
  if (used_slot_count_ + count <= kResidentSlotCount) return;
  slots_.release_from(std::max(used_slot_count_, kResidentSlotCount));
  details_.release_from(std::max(used_slot_count_, kResidentSlotCount));
}

FlowKey FlowTable::get_key(SlotIndex slot) const { return attach_context(slots_[slot].key, 0); }

Counters FlowTable::sum_parts(SlotIndex slot) const {
  Counters total{slots_[slot].get_packet_count(), slots_[slot].bytes};
  for (PartPool::Stack stack = details_[slot].link; stack != 0;) {
    const Part part = closed_parts_.read_part(stack);
    total.packets += part.packets;
    total.bytes += part.bytes;
  }
  return total;
}

void FlowTable::read_record(SlotIndex slot, int64_t epoch_start_us, FlowRecord& record) const {
  const Slot& source = slots_[slot];
  record.key = source.key;
  record.key.padding = 0;
  record.tcp_flags = source.get_tcp_flags();
  record.parts.clear();
  record.version = details_[slot].version;
  const auto add_part = [&](const Part& part) {
    record.parts.push_back({{part.packets, part.bytes, epoch_start_us + part.first_us,
                             epoch_start_us + part.last_us}});
  };
  add_part({source.get_packet_count(), source.bytes, source.first_us, source.last_us});
  for (PartPool::Stack stack = details_[slot].link; stack != 0;) {
    add_part(closed_parts_.read_part(stack));
  }
  std::reverse(record.parts.begin(), record.parts.end());
}

}  // namespace flowstitch::router
