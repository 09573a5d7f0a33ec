#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "collector/merge/key_partitions.h"

namespace flowstitch::collector {

struct RecordReference {
  uint32_t batch_index = 0;
  uint32_t row = 0;
};

struct LoadedRecord {
  RecordReference reference;
  const FlowRecord* record = nullptr;
};

// The records of one flow, in the order of their batches.
using RecordGroup = std::span<const LoadedRecord>;

// Finds and decodes the flows whose records may share a packet. Holds one thread's buffers.
class KeyGrouper {
 public:
  using GroupHandler = std::function<void(RecordGroup group)>;

  // The first `own_batch_count` of `batches` are the epoch's, and the others the previous epoch's.
  KeyGrouper(std::span<const BatchReader> batches, size_t own_batch_count,
             const KeyPartitions& partitions);

  // Passes all records of a flow in `partition` to `handle_group`, unless their TTL classes show
  // that the epoch has only one of them and that it counts in full.
  void find_groups(size_t partition, const GroupHandler& handle_group);

 private:
  // One for each record of the epoch in the partition. The first one with a hash is its leader.
  struct Entry {
    uint32_t hash;
    uint32_t leader;  // An index into entries_.
    TtlClass ttl_class;
    bool is_marked;  // In a leader: the records with this hash must be decoded.
  };

  struct Member {
    RecordReference reference;
    uint32_t leader;
    uint32_t next_member;  // With the same leader.
  };

  // Calls visit(RecordReference, hash, TtlClass) for the partition's rows in these batches.
  void visit_rows(size_t partition, size_t begin_batch, size_t end_batch, const auto& visit) const;
  // The slot that holds the leader of `hash`, or the empty one that would.
  uint32_t& find_slot(uint32_t hash);
  void index_own_records(size_t partition);
  void match_previous_records(size_t partition);
  void list_members(size_t partition);
  void load_members();
  void group_members(const GroupHandler& handle_group);

  std::span<const BatchReader> batches_;
  size_t own_batch_count_;
  const KeyPartitions& partitions_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> slots_;           // Indexes of leaders, with linear probing.
  std::vector<Member> previous_matches_;  // The previous epoch's records that have a leader.
  std::vector<Member> members_;           // The records with a marked leader, ascending.
  std::vector<uint32_t> first_members_;   // Parallel to entries_; valid for marked leaders.
  std::vector<FlowRecord> records_;       // Parallel to members_, and possibly longer.
};

}  // namespace flowstitch::collector
