#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "router/memory/zeroed_array.h"
#include "router/sampling/record_store.h"

namespace flowstitch::router {

// A RecordStore with an index by flow and context. The index is private to the process.
class FlowTable : public RecordStore {
 public:
  explicit FlowTable(RecordStore records);
  FlowTable(uint32_t capacity, uint32_t pool_capacity, const std::string& path = {})
      : FlowTable(RecordStore(capacity, pool_capacity, path)) {}

  bool has_free_slots(size_t count) const {
    return get_record_count() + withheld_slot_count_ + count <= get_capacity();
  }
  bool is_full() const { return !has_free_slots(1); }
  // Makes the table full `count` records earlier.
  void withhold_slots(uint32_t count) { withheld_slot_count_ = count; }

  // The first position in the index to probe for a record, and the tag bits of its entry.
  struct IndexProbe {
    uint32_t position;
    uint32_t tag;
  };

  // A lookup has three steps. A caller runs each for a whole batch, to overlap the cache misses.
  [[gnu::always_inline]] IndexProbe prefetch_index(ContextIndex context, FlowHash hash) const {
    const IndexProbe probe = start_probe(context, hash);
    __builtin_prefetch(&index_[probe.position]);
    return probe;
  }
  // Returns and prefetches the slot that probably holds the record. It may be out of range.
  SlotIndex predict_slot(IndexProbe probe) const;
  // Returns kNoSlot if there is no such record. The table may have changed since the prediction.
  SlotIndex find_slot(const FlowKey& key, ContextIndex context, FlowHash hash,
                      SlotIndex predicted) const {
    return predicted < get_used_slot_count() && holds_flow(predicted, key, context)
               ? predicted
               : search_index(key, context, hash);
  }

  // The record must be absent and the table not full. Its first packet must be counted next.
  SlotIndex insert_record(const FlowKey& key, ContextIndex context, FlowHash hash,
                          uint32_t version);
  // Counts the packet in the newest part, whatever its TTL. A router uses PartSplitter instead.
  void count_packet(SlotIndex slot, const ParsedPacket& packet, uint32_t offset_us) {
    get_newest_part(slot).add_packet(packet, offset_us);
  }
  void erase_record(SlotIndex slot);

  // Raises the capacity of a full table without a file or a pool. Throws InputError at
  // kMaxCapacity.
  void grow_capacity();

 private:
  // A probe starts at a multiple of this entry count, so predict_slot reads one cache line.
  static constexpr uint32_t kBucketSize = 4;
  // The upper bits of an entry count the buckets between the start of its probe and itself, so that
  // a removal rarely reads other records. kMaxDistance also stands for any greater count.
  static constexpr int kDistanceShift = 30;
  static constexpr uint32_t kMaxDistance = UINT32_MAX >> kDistanceShift;
  static constexpr uint32_t kTagAndSlotMask = (uint32_t{1} << kDistanceShift) - 1;

  IndexProbe start_probe(ContextIndex context, FlowHash hash) const;
  IndexProbe start_probe(SlotIndex slot) const;
  uint32_t get_tag_mask() const { return kTagAndSlotMask - slot_mask_; }
  size_t get_next_position(size_t position) const;
  size_t count_steps(size_t start, size_t position) const;
  size_t find_probe_start(size_t position) const;
  void set_index_entry(size_t position, size_t start, uint32_t tag_and_slot);
  // The result is at least slot_mask_ if the first bucket has no entry of this probe.
  SlotIndex find_in_bucket(IndexProbe probe) const;
  SlotIndex search_index(const FlowKey& key, ContextIndex context, FlowHash hash) const;
  void add_index_entry(SlotIndex slot, IndexProbe probe);
  void remove_index_entry(SlotIndex slot);

  ZeroedArray<uint32_t> index_;  // Linear probing. An entry is 0, or distance | tag | (slot + 1).
  uint32_t slot_mask_;
  size_t withheld_slot_count_ = 0;
};

inline FlowTable::IndexProbe FlowTable::start_probe(ContextIndex context, FlowHash hash) const {
  const uint64_t bits = hash.mix_bits(context);
  return {static_cast<uint32_t>((bits >> 32) * index_.size() >> 32) / kBucketSize * kBucketSize,
          static_cast<uint32_t>(bits) & get_tag_mask()};
}

inline size_t FlowTable::get_next_position(size_t position) const {
  return position + 1 == index_.size() ? 0 : position + 1;
}

inline SlotIndex FlowTable::find_in_bucket(IndexProbe probe) const {
  uint32_t least = UINT32_MAX;  // An entry with the same tag leaves only its slot + 1.
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kBucketSize; ++offset) {
    least = std::min(least, index_[probe.position + offset] ^ probe.tag);
  }
  return least - 1;
}

inline SlotIndex FlowTable::predict_slot(IndexProbe probe) const {
  const SlotIndex slot = find_in_bucket(probe);
  prefetch_slot(std::min(slot, get_used_slot_count()));
  return slot;
}

}  // namespace flowstitch::router
