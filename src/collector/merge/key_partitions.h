// Finds the records that share a flow key, in about 4 bytes of memory per record.
//
// Batches are sorted by key, so a range of keys is a range of rows in each of them. Each partition
// is one such range, small enough for its hash table to stay in the processor's cache.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "collector/merge/batch_keys.h"

namespace flowstitch::collector {

struct RecordReference {
  uint32_t batch_index = 0;
  uint32_t row = 0;

  auto operator<=>(const RecordReference&) const = default;
};

struct HashedRecord {
  RecordReference reference;
  uint32_t key_hash = 0;
};

struct LoadedRecord {
  RecordReference reference;
  const FlowRecord* record = nullptr;
};

// The records of one flow, ascending by reference.
using RecordGroup = std::span<const LoadedRecord>;

class KeyPartitions {
 public:
  // Partitions have about `partition_size` records. Each batch must then be added.
  KeyPartitions(std::span<const BatchReader> batches, size_t partition_size);

  // Threads may add different batches at once.
  void add_batch(size_t batch_index, const BatchKeys& keys);

  size_t get_partition_count() const { return boundaries_.size() + 1; }
  size_t get_batch_count() const { return key_hashes_.size(); }
  size_t find_partition(const NumericKey& key) const;

  // `partition` may equal the partition count, which gives the end of the batch.
  uint32_t get_first_row(size_t batch_index, size_t partition) const {
    return first_rows_[partition * get_batch_count() + batch_index];
  }

  // By row.
  std::span<const uint32_t> get_key_hashes(size_t batch_index) const {
    return key_hashes_[batch_index];
  }

  uint32_t compute_key_hash(const NumericKey& key) const {
    return BatchKeys::compute_key_hash(hash_seed_, key);
  }

 private:
  uint64_t hash_seed_ = generate_hash_seed();  // It does not affect the groups.
  std::vector<NumericKey> boundaries_;         // The least key of each partition after the first.
  std::vector<uint16_t> first_rows_;
  std::vector<std::vector<uint32_t>> key_hashes_;
};

// Holds one thread's buffers.
class KeyGrouper {
 public:
  using GroupHandler = std::function<void(RecordGroup group)>;

  // `batches` starts with those of `partitions`.
  KeyGrouper(std::span<const BatchReader> batches, const KeyPartitions& partitions);

  // Passes each set of two or more records with one key to `handle_group`.
  // The ascending `extra_records` belong to `partition`, but to batches that were not partitioned.
  void find_groups(size_t partition, std::span<const HashedRecord> extra_records,
                   const GroupHandler& handle_group);

 private:
  void mark_repeated_hashes();
  void load_marked_records(size_t partition, std::span<const HashedRecord> extra_records);
  void group_records_by_key(const GroupHandler& handle_group);

  std::span<const BatchReader> batches_;
  const KeyPartitions& partitions_;
  std::vector<uint32_t> hashes_;      // Of the partition's records, batch after batch.
  std::vector<uint8_t> is_repeated_;  // Parallel to hashes_.
  std::vector<uint32_t> slots_;       // Indexes into hashes_, with linear probing.
  // Pairs of indexes into hashes_: an entry, ascending, and the previous one with its hash.
  std::vector<std::pair<uint32_t, uint32_t>> repetitions_;
  std::vector<uint32_t> record_indexes_;     // Parallel to hashes_; valid for repeated entries.
  std::vector<RecordReference> references_;  // Of the repeated entries.
  std::vector<FlowRecord> records_;          // Parallel to references_, and possibly longer.
};

}  // namespace flowstitch::collector
