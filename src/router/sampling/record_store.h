#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>

#include "common/flow/flow_hash.h"
#include "router/floods/flood.h"
#include "router/memory/table_memory.h"
#include "router/sampling/part.h"

namespace flowstitch::router {

using ContextIndex = uint16_t;
using SlotIndex = uint32_t;
inline constexpr SlotIndex kNoSlot = UINT32_MAX;
// The version of a standby entry, which is no record: it is not exported, audited or recovered.
inline constexpr uint32_t kStandbyVersion = 0;

// What a router owned but did not record in one epoch. Includes evicted records.
struct Refusals {
  double flow_count = 0;  // An estimate; the other counts are exact.
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;

  Refusals& operator+=(const Refusals& other) {
    flow_count += other.flow_count;
    packet_count += other.packet_count;
    byte_count += other.byte_count;
    return *this;
  }
};

// The same as TableStatus for the flows of one flood prefix.
struct FloodStatus {
  Flood flood;
  uint64_t priority_threshold = kHashSpaceSize;
  Refusals refusals;  // Part of the table's.
};
static_assert(sizeof(FloodStatus) == 64);

// The values that change too often for a checkpoint file, and are kept beside the records.
struct TableStatus {
  uint64_t priority_threshold = kHashSpaceSize;  // Stored before the evictions that it explains.
  Refusals refusals;
  int64_t processed_us = 0;  // The table has been offered every packet before this time.
};

// The records of one epoch, without an index. Wherever a process is killed, the memory holds each
// record as it was before or after the current change. Only the constructors and grow_capacity
// allocate from the heap. A record keeps its slot until it is erased. The layout is in
// docs/formats/router-recovery.md.
class RecordStore {
 public:
  static constexpr uint32_t kMaxCapacity = uint32_t{1} << 28;
  static constexpr size_t kBytesPerSlot = 80;

  // Each record has one part in its slot, and all records share a pool of `pool_capacity` further
  // parts. `path` is as for TableMemory. Throws InputError for an invalid `capacity`.
  RecordStore(uint32_t capacity, uint32_t pool_capacity, const std::string& path = {});
  // Opens the file that an earlier process left, and erases the standby entries and the records
  // whose context is not below `context_count`. Throws Error if the file is missing or invalid.
  RecordStore(const std::string& path, size_t context_count);

  uint32_t get_capacity() const { return capacity_; }
  uint32_t get_record_count() const { return record_count_; }
  uint32_t get_used_slot_count() const { return used_slot_count_; }
  bool is_pool_full() const { return pooled_part_count_ >= header_->pool_capacity; }
  TableStatus& get_status() { return header_->status; }
  const TableStatus& get_status() const { return header_->status; }
  std::span<FloodStatus> get_floods() { return {get_flood_array(), header_->flood_count}; }
  std::span<const FloodStatus> get_floods() const {
    return {get_flood_array(), header_->flood_count};
  }
  // Returns false if there is no room, as in a table of format 1.
  bool try_add_flood(const Flood& flood);

  // None of these three touches a slot, which is four fifths of a record's memory.
  bool has_record(SlotIndex slot) const { return details_[slot].link.part_count != 0; }
  size_t get_part_count(SlotIndex slot) const { return details_[slot].link.part_count; }
  // Calls visit(SlotIndex) for each record.
  void visit_slots(auto visit) const {
    for (SlotIndex slot = 0; slot < used_slot_count_; ++slot) {
      if (has_record(slot)) visit(slot);
    }
  }

  [[gnu::always_inline]] void prefetch_slot(SlotIndex slot) const {
    __builtin_prefetch(slots_ + slot);
  }
  [[gnu::always_inline]] void prefetch_details(SlotIndex slot) const {
    __builtin_prefetch(details_ + slot);
  }

  bool holds_flow(SlotIndex slot, const FlowKey& key, ContextIndex context) const {
    return memcmp(&slots_[slot].key, &key, offsetof(FlowKey, padding)) == 0 &&
           get_context(slot) == context && slots_[slot].newest_part.get_packet_count() != 0;
  }
  FlowKey get_key(SlotIndex slot) const;
  FlowHash get_hash(SlotIndex slot) const { return details_[slot].hash; }
  ContextIndex get_context(SlotIndex slot) const { return slots_[slot].key.padding; }
  bool is_standby(SlotIndex slot) const { return details_[slot].version == kStandbyVersion; }
  void set_version(SlotIndex slot, uint32_t version) { details_[slot].version = version; }
  Counters sum_parts(SlotIndex slot) const;
  // Leaves the context of `record` unchanged.
  void read_record(SlotIndex slot, int64_t epoch_start_us, FlowRecord& record) const;

  // It also holds the TCP flags of the whole record.
  PackedPart& get_newest_part(SlotIndex slot) { return slots_[slot].newest_part; }
  // Returns the newest part for which matches(const PackedPart&) holds, or null.
  PackedPart* find_part(SlotIndex slot, auto matches) {
    if (matches(slots_[slot].newest_part)) return &slots_[slot].newest_part;
    for (NodeIndex node = details_[slot].link.first_node; node != kNoNode;
         node = nodes_[node].next) {
      if (matches(nodes_[node].part)) return &nodes_[node].part;
    }
    return nullptr;
  }
  void read_parts(SlotIndex slot, PartList& parts) const;
  // `parts` has 1 to kMaxPartCount elements: at most as many as the record has, or one more if the
  // pool is not full.
  void write_parts(SlotIndex slot, const PartList& parts);
  // Ends the newest part and adds `part`. The pool must not be full, and the record must have fewer
  // than kMaxPartCount parts.
  void append_part(SlotIndex slot, const PackedPart& part);
  void replace_newest_part(SlotIndex slot, const PackedPart& part) {
    replace_parts(slot, details_[slot].link, part);
  }

  // Slots that are first used from now on lie in huge pages, if the first `slot_count`
  // slots fill half of the page.
  void set_huge_page_slot_count(uint32_t slot_count) {
    memory_.set_huge_page_limit(
        std::min(slot_count * sizeof(Slot) + kHugePageSize / 2, memory_.size()));
  }
  // Leaves the index of a FlowTable invalid, so no record may be searched or added afterwards.
  void free_standby_slots();
  // Frees the memory of the slots from `slot` on. No record may be added or erased afterwards, and
  // get_record_count() does not change.
  void release_slots_from(SlotIndex slot);

 protected:
  // There must be a free slot. The record survives a crash once its newest part has a packet.
  SlotIndex allocate_slot(const FlowKey& key, ContextIndex context, FlowHash hash,
                          uint32_t version);
  void free_slot(SlotIndex slot);
  // The store must have no file, no pooled parts and no erased records.
  void grow_capacity(uint32_t capacity);

 private:
  using NodeIndex = uint32_t;
  static constexpr NodeIndex kNoNode = 0;

  // All that most packets of a known flow touch, in one cache line.
  struct alignas(64) Slot {
    FlowKey key;  // `padding` holds the ContextIndex.
    PackedPart newest_part;
  };
  static_assert(sizeof(Slot) == 64);

  struct PartLink {
    NodeIndex first_node : 24;  // A list of the pooled parts, from newer to older.
    uint32_t part_count : 8;    // With the newest part; 0 in a free slot.
  };

  struct alignas(16) SlotDetails {
    FlowHash hash;
    uint32_t version;  // In a free slot, the next free slot or kNoSlot.
    PartLink link;
  };
  static_assert(sizeof(Slot) + sizeof(SlotDetails) == kBytesPerSlot);

  struct alignas(32) Node {
    PackedPart part;
    NodeIndex next;
  };

  // What replace_parts is about to replace.
  struct UndoEntry {
    SlotIndex slot = kNoSlot;
    PartLink link{};
    PackedPart newest_part;
  };

  struct alignas(64) Header {
    uint64_t format;
    uint32_t capacity;
    uint32_t pool_capacity;
    uint32_t used_slot_count = 0;
    uint32_t last_used_node = kNoNode;
    UndoEntry undo;
    TableStatus status;
    uint32_t flood_count = 0;  // Padding in format 1.
  };

  static size_t compute_node_count(uint32_t pool_capacity);
  static size_t compute_size(uint32_t capacity, uint32_t pool_capacity, size_t flood_capacity);
  FloodStatus* get_flood_array() const { return reinterpret_cast<FloodStatus*>(header_ + 1); }
  size_t get_flood_capacity() const;
  void locate_arrays();
  void add_free_slot(SlotIndex slot);
  NodeIndex allocate_node(const PackedPart& part, NodeIndex next);
  void replace_parts(SlotIndex slot, PartLink link, PackedPart newest_part);
  void free_nodes(NodeIndex first);
  void validate_header() const;
  void undo_interrupted_write();
  void rebuild_free_lists(size_t context_count);

  TableMemory memory_;
  Header* header_;
  Slot* slots_ = nullptr;
  Node* nodes_ = nullptr;
  SlotDetails* details_ = nullptr;
  uint32_t capacity_ = 0;
  uint32_t used_slot_count_ = 0;
  uint32_t record_count_ = 0;
  uint32_t pooled_part_count_ = 0;
  SlotIndex first_free_slot_ = kNoSlot;
  NodeIndex first_free_node_ = kNoNode;
};

}  // namespace flowstitch::router
