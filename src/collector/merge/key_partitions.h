// Divides the records by flow key, in about 5 bytes of memory per record.
//
// Batches are sorted by key, so a range of keys is a range of rows in each of them. Each partition
// is one such range, small enough for its hash table to stay in the processor's cache.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "collector/merge/batch_keys.h"
#include "collector/merge/ttl_classes.h"

namespace flowstitch::collector {

class KeyPartitions {
 public:
  // Partitions have about `partition_size` records of `sampled_batches`. Each of `batch_count`
  // batches must then be added.
  KeyPartitions(std::span<const BatchReader> sampled_batches, size_t partition_size,
                size_t batch_count);

  // Threads may add different batches at once.
  void add_batch(size_t batch_index, const BatchKeys& keys, std::vector<TtlClass> ttl_classes);

  size_t get_partition_count() const { return boundaries_.size() + 1; }
  size_t get_batch_count() const { return key_hashes_.size(); }

  // `partition` may equal the partition count, which gives the end of the batch.
  uint32_t get_first_row(size_t batch_index, size_t partition) const {
    return first_rows_[partition * get_batch_count() + batch_index];
  }

  // By row.
  std::span<const uint32_t> get_key_hashes(size_t batch_index) const {
    return key_hashes_[batch_index];
  }
  std::span<const TtlClass> get_ttl_classes(size_t batch_index) const {
    return ttl_classes_[batch_index];
  }

 private:
  uint64_t hash_seed_ = generate_hash_seed();  // It does not affect the groups.
  std::vector<NumericKey> boundaries_;         // The least key of each partition after the first.
  std::vector<uint16_t> first_rows_;
  std::vector<std::vector<uint32_t>> key_hashes_;
  std::vector<std::vector<TtlClass>> ttl_classes_;
};

}  // namespace flowstitch::collector
