#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "collector/merge/batch_keys.h"
#include "collector/merge/part_prover.h"

namespace flowstitch::collector {

struct JoinedBatch {
  const BatchKeys* keys = nullptr;
  int64_t clock_error_us = 0;
  bool is_changed = true;  // Since the flows were last resolved.
  TtlClass max_class = UINT8_MAX;
  const std::vector<bool>* marked_rows = nullptr;  // If set, these have kSelfConflictingClass.
};

struct RecordReference {
  uint32_t batch_index = 0;
  uint32_t row = 0;

  auto operator<=>(const RecordReference&) const = default;
};

// Sets of records with equal key hashes. Each set is ascending.
struct RecordGroups {
  std::vector<RecordReference> members;
  std::vector<uint32_t> group_ends;  // Indexes into `members`.
};

// Finds the flows whose records may share a packet. Holds one thread's buffers.
//
// A bucket is large enough to be read sequentially from each batch. Its entries are divided into
// partitions whose hash tables fit the processor's cache, and a bitmap of the changed entries'
// hashes keeps most other entries out of those.
class KeyJoiner {
 public:
  // The first `own_batch_count` of `batches` are the epoch's, and the others the previous epoch's.
  KeyJoiner(std::span<const JoinedBatch> batches, size_t own_batch_count, const Timing& timing,
            const PartProver& prover, size_t partition_size);

  // The flows in `bucket` that have a record in a changed batch, except those with one record
  // in the epoch that certainly counts in full. A group omits the previous epoch's records if they
  // are all disjoint from the epoch's.
  RecordGroups find_groups(size_t bucket);

 private:
  struct Node {
    KeyEntry entry;
    uint32_t batch_index;
  };

  // Its nodes are in the order of these ranges.
  struct Partition {
    std::vector<Node> nodes;
    uint32_t changed_own_end = 0;
    uint32_t changed_previous_end = 0;
    uint32_t unchanged_own_end = 0;  // The remaining nodes are the unchanged previous ones.
  };

  struct Slot {
    uint32_t hash;
    uint32_t first_node;  // Of the epoch's records with this hash.
  };

  // One for each node. The flags are valid for the first node of a slot.
  struct Link {
    uint32_t next_node;
    bool needs_resolution;
    bool needs_previous;
  };

  // Calls visit(batch_index, entries) for the bucket's entries in each of `batch_indexes`.
  void visit_batches(std::span<const uint32_t> batch_indexes, const auto& visit) const;
  static void add_node(std::span<Partition> partitions, const KeyEntry& entry,
                       uint32_t batch_index);
  void add_changed_entries(std::span<const uint32_t> batch_indexes);
  void add_matching_entries(std::span<const uint32_t> batch_indexes);
  void fill_partitions();

  // The slot that holds `hash`, or the unused one that would.
  Slot& find_slot(uint32_t hash);
  TtlClass get_ttl_class(const Node& node) const;
  bool are_disjoint(const Node& previous, const Node& own) const;
  void link_own_node(std::span<const Node> nodes, uint32_t index, Slot& slot);
  void match_previous_node(std::span<const Node> nodes, uint32_t index);
  void join_partition(const Partition& partition, RecordGroups& groups);

  std::span<const JoinedBatch> batches_;
  int step_shift_;
  const PartProver& prover_;
  size_t partition_size_;
  // Indexes into batches_. A batch of the previous epoch counts as unchanged if all of the epoch's
  // batches have changed.
  std::vector<uint32_t> changed_own_, changed_previous_, unchanged_own_, unchanged_previous_;

  std::vector<std::span<const KeyEntry>> entries_;  // The bucket's, by batch.
  std::vector<uint64_t> filter_;                    // A bit for each changed hash.
  std::vector<Partition> partitions_;
  std::vector<Slot> slots_;  // With linear probing.
  std::vector<Link> links_;
  std::vector<uint32_t> resolved_nodes_;                // Those whose needs_resolution is set.
  std::vector<std::pair<uint32_t, uint32_t>> matches_;  // A previous node and a first node.
};

}  // namespace flowstitch::collector
