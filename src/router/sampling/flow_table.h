#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>

#include "common/flow/flow_hash.h"
#include "common/flow/record.h"
#include "router/capture/packet_parser.h"
#include "router/sampling/part_pool.h"
#include "router/sampling/zeroed_array.h"

namespace flowstitch::router {

using ContextIndex = uint16_t;
using SlotIndex = uint32_t;
inline constexpr SlotIndex kNoSlot = UINT32_MAX;

// The records of one epoch, keyed by flow and context. Only the constructor and grow_capacity
// allocate. Times are microseconds from the epoch's start. A record keeps its slot until erased.
class FlowTable {
 public:
  static constexpr uint32_t kMaxCapacity = uint32_t{1} << 28;

  // While the records have `split_capacity` closed parts in all, they ignore further splits.
  FlowTable(uint32_t capacity, uint32_t split_capacity);

  uint32_t get_record_count() const { return record_count_; }
  size_t get_capacity() const { return slots_.size(); }
  bool has_free_slots(size_t count) const {
    return record_count_ + withheld_slot_count_ + count <= slots_.size();
  }
  bool is_full() const { return !has_free_slots(1); }
  // Makes an empty table full `count` records earlier, until clear().
  void withhold_slots(uint32_t count) { withheld_slot_count_ = count; }

  // The first position in the index to probe for a record, and the upper bits of its entry.
  struct IndexProbe {
    uint32_t position;
    uint32_t tag;
  };

  // A lookup has three steps. A caller runs each for a whole batch, to overlap the cache misses.
  IndexProbe prefetch_index(ContextIndex context, FlowHash hash) const {
    const IndexProbe probe = start_probe(context, hash);
    __builtin_prefetch(&index_[probe.position]);
    return probe;
  }
  // Returns and prefetches the slot that probably holds the record. It may be out of range.
  SlotIndex predict_slot(IndexProbe probe) const;
  // Returns kNoSlot if there is no such record. The table may have changed since the prediction,
  // except by clear().
  SlotIndex find_slot(const FlowKey& key, ContextIndex context, FlowHash hash,
                      SlotIndex predicted) const {
    return predicted < used_slot_count_ && holds_flow(predicted, key, context)
               ? predicted
               : search_index(key, context, hash);
  }

  // The record must be absent and the table not full. Must be followed by count_packet.
  SlotIndex insert_record(const FlowKey& key, ContextIndex context, FlowHash hash,
                          uint32_t version);
  void count_packet(SlotIndex slot, const ParsedPacket& packet, uint32_t offset_us);
  void erase_record(SlotIndex slot);
  // The next packet of the record, if there is one, starts a new part.
  void request_split(SlotIndex slot) { slots_[slot].state |= kSplitPendingBit; }

  void clear();
  // Raises the capacity of a full table. Throws InputError at kMaxCapacity.
  void grow_capacity();

  // The next two functions dismantle a table while it is encoded, so that the encoded records take
  // the memory of the slots. They leave get_record_count() unchanged. No lookup or insertion may
  // follow until clear().
  //
  // Moves the records for which matches(SlotIndex) holds to the last used slots; returns their
  // count.
  uint32_t move_to_last_slots(const std::function<bool(SlotIndex)>& matches);
  void release_last_slots(uint32_t count);
  uint32_t get_used_slot_count() const { return used_slot_count_; }

  // Calls visit(SlotIndex) for each record.
  template <typename Visitor>
  void visit_slots(Visitor visit) const {
    for (SlotIndex slot = 0; slot < used_slot_count_; ++slot) {
      if (slots_[slot].get_packet_count() != 0) visit(slot);
    }
  }
  FlowKey get_key(SlotIndex slot) const;
  FlowHash get_hash(SlotIndex slot) const { return details_[slot].hash; }
  ContextIndex get_context(SlotIndex slot) const { return slots_[slot].key.padding; }
  // Only `packets` and `bytes` of the result are set.
  Counters sum_parts(SlotIndex slot) const;
  // Leaves the context and the unused parts of `record` unchanged. Clearing them would take as long
  // as the rest.
  void read_record(SlotIndex slot, int64_t epoch_start_us, FlowRecord& record) const;

 private:
  // A probe starts at a multiple of this entry count, so predict_slot reads one cache line.
  static constexpr uint32_t kBucketSize = 4;
  static constexpr uint64_t kSplitPendingBit = 1 << 8;
  static constexpr uint64_t kPacketIncrement = 1 << 9;

  // All that a packet of a known flow touches: the key and the open part, in one cache line.
  struct alignas(64) Slot {
    FlowKey key;  // `padding` holds the ContextIndex.
    uint32_t first_us;
    uint32_t last_us;
    uint64_t bytes;
    // From the lowest bit: the TCP flags, kSplitPendingBit and the packet count, which is 0 in a
    // free slot. Bit fields would take three times the instructions per packet.
    uint64_t state;

    uint64_t get_packet_count() const { return state / kPacketIncrement; }
    uint8_t get_tcp_flags() const { return static_cast<uint8_t>(state); }
  };
  static_assert(sizeof(Slot) == 64);

  struct SlotDetails {
    FlowHash hash;
    uint32_t version;
    uint32_t link;  // The stack of closed parts; in a free slot, the next free slot or kNoSlot.
  };

  IndexProbe start_probe(ContextIndex context, FlowHash hash) const;
  IndexProbe start_probe(SlotIndex slot) const;
  size_t get_next_position(size_t position) const;
  bool holds_flow(SlotIndex slot, const FlowKey& key, ContextIndex context) const;
  SlotIndex search_index(const FlowKey& key, ContextIndex context, FlowHash hash) const;
  void add_index_entry(SlotIndex slot, IndexProbe probe);
  void remove_index_entry(SlotIndex slot);
  void close_part(SlotIndex slot);

  ZeroedArray<Slot> slots_;
  ZeroedArray<SlotDetails> details_;
  ZeroedArray<uint32_t> index_;  // Linear probing. An entry is 0, or tag | (slot + 1).
  PartPool closed_parts_;
  uint32_t slot_mask_;
  size_t withheld_slot_count_ = 0;
  uint32_t record_count_ = 0;
  uint32_t used_slot_count_ = 0;
  SlotIndex first_free_slot_ = kNoSlot;
};

inline FlowTable::IndexProbe FlowTable::start_probe(ContextIndex context, FlowHash hash) const {
  const uint64_t bits = hash.mix_bits(context);
  return {static_cast<uint32_t>((bits >> 32) * index_.size() >> 32) / kBucketSize * kBucketSize,
          static_cast<uint32_t>(bits) & ~slot_mask_};
}

inline size_t FlowTable::get_next_position(size_t position) const {
  return position + 1 == index_.size() ? 0 : position + 1;
}

inline SlotIndex FlowTable::predict_slot(IndexProbe probe) const {
  uint32_t least = UINT32_MAX;  // An entry with the same tag leaves only its slot + 1.
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kBucketSize; ++offset) {
    least = std::min(least, index_[probe.position + offset] ^ probe.tag);
  }
  const SlotIndex slot = least - 1;
  __builtin_prefetch(&slots_[std::min(slot, used_slot_count_)]);
  return slot;
}

inline bool FlowTable::holds_flow(SlotIndex slot, const FlowKey& key, ContextIndex context) const {
  const Slot& record = slots_[slot];
  return memcmp(&record.key, &key, offsetof(FlowKey, padding)) == 0 &&
         record.key.padding == context && record.get_packet_count() != 0;
}

inline void FlowTable::count_packet(SlotIndex slot, const ParsedPacket& packet,
                                    uint32_t offset_us) {
  Slot& record = slots_[slot];
  if ((record.state & kSplitPendingBit) != 0) [[unlikely]]
    close_part(slot);
  record.first_us = std::min(record.first_us, offset_us);
  record.last_us = std::max(record.last_us, offset_us);
  record.bytes += packet.ip_length;
  record.state = (record.state | packet.tcp_flags) + kPacketIncrement;
}

}  // namespace flowstitch::router
