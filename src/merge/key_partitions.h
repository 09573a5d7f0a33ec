// Finds the records that share a flow key, in memory that does not grow with the epoch.
//
// Batches are sorted by key, so a range of keys is a range of rows in each of them. Each partition
// is one such range, small enough for its hash table to stay in the processor's cache.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/parallel.h"
#include "batch/batch_reader.h"

namespace flowstitch {

struct RecordReference {
  uint32_t batch_index = 0;
  uint32_t row = 0;

  auto operator<=>(const RecordReference&) const = default;
};

class KeyPartitions {
 public:
  // Partitions have about `partition_size` records.
  KeyPartitions(std::span<const BatchReader> batches, size_t partition_size,
                const ThreadOptions& threads);

  size_t get_partition_count() const { return boundaries_.size() + 1; }
  size_t get_batch_count() const { return first_rows_.size(); }
  size_t find_partition(const NumericKey& key) const;
  // `partition` may equal the partition count, which gives the end of the batch.
  uint32_t get_first_row(size_t batch_index, size_t partition) const {
    return first_rows_[batch_index][partition];
  }

  // A short hash of each address in the batch's destination dictionary. Reading one costs a single
  // cache miss, where decoding the address costs several dependent ones.
  std::span<const uint16_t> get_destination_hashes(size_t batch_index) const {
    return destination_hashes_[batch_index];
  }
  // Random, so that chosen flows cannot collide. It does not affect the groups.
  uint64_t get_hash_seed() const { return hash_seed_; }

 private:
  uint64_t hash_seed_ = generate_hash_seed();
  std::vector<NumericKey> boundaries_;  // The least key of each partition after the first.
  std::vector<std::vector<uint16_t>> first_rows_;
  std::vector<std::vector<uint16_t>> destination_hashes_;
};

// Holds one thread's buffers.
class KeyGrouper {
 public:
  using GroupHandler = std::function<void(std::span<const RecordReference> group)>;

  // `batches` starts with those of `partitions`.
  KeyGrouper(std::span<const BatchReader> batches, const KeyPartitions& partitions);

  // Passes each set of two or more records with one key, in ascending order, to `handle_group`.
  // `extra_records` belong to `partition` but to batches beyond those that were partitioned.
  void find_groups(size_t partition, std::span<const RecordReference> extra_records,
                   const GroupHandler& handle_group);

 private:
  static constexpr uint32_t kNoEntry = UINT32_MAX;

  struct Entry {
    RecordReference record;
    uint32_t key_hash = 0;
    uint32_t next_index = kNoEntry;  // Another entry with this hash.
  };

  void add_entries(uint32_t batch_index, uint32_t begin, uint32_t count);
  void find_repeated_hashes();
  void split_group_by_key(const GroupHandler& handle_group);

  std::span<const BatchReader> batches_;
  const KeyPartitions& partitions_;
  std::vector<NumericAddress> sources_;
  std::vector<Entry> entries_;
  std::vector<uint32_t> slots_;  // Entry indexes, with linear probing.
  std::vector<uint32_t> first_repeated_indexes_;
  std::vector<RecordReference> group_;
};

}  // namespace flowstitch
