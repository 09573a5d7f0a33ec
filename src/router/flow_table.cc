#include "router/flow_table.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/error.h"

namespace flowstitch {
namespace {

constexpr size_t kIndexEntriesPerSlot = 2;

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

}  // namespace

FlowTable::FlowTable(uint32_t capacity, uint32_t split_capacity)
    : slots_(validate_capacity(capacity)),
      details_(capacity),
      index_(kIndexEntriesPerSlot * capacity),
      closed_parts_(split_capacity),
      slot_mask_(std::bit_ceil(capacity + 1) - 1) {}

FlowTable::IndexProbe FlowTable::start_probe(ContextIndex context, FlowHash hash) const {
  const uint64_t bits = hash.mix_bits(context);
  return {(bits >> 32) * index_.size() >> 32, static_cast<uint32_t>(bits) & ~slot_mask_};
}

FlowTable::IndexProbe FlowTable::start_probe(SlotIndex slot) const {
  return start_probe(get_context(slot), get_hash(slot));
}

size_t FlowTable::get_next_position(size_t position) const {
  return position + 1 == index_.size() ? 0 : position + 1;
}

SlotIndex FlowTable::find_slot(const FlowKey& key, ContextIndex context, FlowHash hash) const {
  const FlowKey slot_key = attach_context(key, context);
  auto [position, tag] = start_probe(context, hash);
  for (; index_[position] != 0; position = get_next_position(position)) {
    if ((index_[position] & ~slot_mask_) != tag) continue;
    const SlotIndex slot = (index_[position] & slot_mask_) - 1;
    if (memcmp(&slots_[slot].key, &slot_key, sizeof(slot_key)) == 0) return slot;
  }
  return kNoSlot;
}

void FlowTable::add_index_entry(SlotIndex slot) {
  auto [position, tag] = start_probe(slot);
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
  details_[slot] = {hash, version, kNoSlot};
  add_index_entry(slot);
  return slot;
}

void FlowTable::count_packet(SlotIndex slot, const ParsedPacket& packet, uint32_t offset_us) {
  Slot& record = slots_[slot];
  if (record.is_split_pending != 0) close_part(slot);
  record.first_us = std::min(record.first_us, offset_us);
  record.last_us = std::max(record.last_us, offset_us);
  record.bytes += packet.ip_length;
  record.tcp_flags |= packet.tcp_flags;
  ++record.packets;
}

void FlowTable::erase_record(SlotIndex slot) {
  remove_index_entry(slot);
  uint32_t& link = details_[slot].link;
  if (link != kNoSlot) {
    closed_parts_[link][0].first_us = first_free_closed_parts_;
    first_free_closed_parts_ = link;
  }
  link = first_free_slot_;
  first_free_slot_ = slot;
  slots_[slot].packets = 0;
  --record_count_;
}

uint32_t FlowTable::allocate_closed_parts() {
  uint32_t index = first_free_closed_parts_;
  if (index != kNoSlot) {
    first_free_closed_parts_ = closed_parts_[index][0].first_us;
  } else if (used_closed_parts_count_ < closed_parts_.size()) {
    index = used_closed_parts_count_++;
  } else {
    return kNoSlot;
  }
  closed_parts_[index] = {};
  return index;
}

void FlowTable::close_part(SlotIndex slot) {
  Slot& record = slots_[slot];
  record.is_split_pending = 0;
  uint32_t& link = details_[slot].link;
  if (link == kNoSlot) link = allocate_closed_parts();
  if (link == kNoSlot) return;

  ClosedParts& parts = closed_parts_[link];
  if (parts.back().packets != 0) {
    parts[1] = {parts[0].packets + parts[1].packets, parts[0].bytes + parts[1].bytes,
                parts[0].first_us, parts[1].last_us};
    std::shift_left(parts.begin(), parts.end(), 1);
    parts.back() = {};
  }
  *std::ranges::find(parts, uint64_t{0}, &Part::packets) = {record.packets, record.bytes,
                                                            record.first_us, record.last_us};
  record = {.key = record.key, .first_us = UINT32_MAX, .tcp_flags = record.tcp_flags};
}

void FlowTable::clear() {
  if (used_slot_count_ > 0) std::fill(index_.begin(), index_.end(), 0);
  record_count_ = used_slot_count_ = used_closed_parts_count_ = 0;
  first_free_slot_ = first_free_closed_parts_ = kNoSlot;
}

void FlowTable::grow_capacity() {
  FlowTable grown(2 * record_count_, 0);
  std::copy(slots_.begin(), slots_.end(), grown.slots_.begin());
  std::copy(details_.begin(), details_.end(), grown.details_.begin());
  slots_ = std::move(grown.slots_);
  details_ = std::move(grown.details_);
  index_ = std::move(grown.index_);
  slot_mask_ = grown.slot_mask_;
  visit_slots([this](SlotIndex slot) { add_index_entry(slot); });
}

FlowRecord FlowTable::get_record(SlotIndex slot, int64_t epoch_start_us) const {
  const Slot& source = slots_[slot];
  FlowRecord record{.key = attach_context(source.key, 0),
                    .tcp_flags = static_cast<uint8_t>(source.tcp_flags),
                    .part_count = 0,
                    .version = details_[slot].version};
  const auto add_part = [&](const Part& part) {
    if (part.packets == 0) return;
    record.parts[record.part_count++] = {part.packets, part.bytes, epoch_start_us + part.first_us,
                                         epoch_start_us + part.last_us};
  };
  if (details_[slot].link != kNoSlot) {
    std::ranges::for_each(closed_parts_[details_[slot].link], add_part);
  }
  add_part({source.packets, source.bytes, source.first_us, source.last_us});
  return record;
}

}  // namespace flowstitch
