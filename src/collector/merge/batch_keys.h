// What merge keeps of a batch from its arrival on: 12 bytes per record, from which it finds the few
// records that it must read again. They depend on nothing but the batch and the epoch's length.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "collector/merge/ttl_classes.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {

// Records with equal keys are in the same bucket of every batch.
inline constexpr size_t kKeyBucketCount = 128;

struct KeyEntry {
  uint32_t hash;  // Of the key without its protocol. Independent of the bucket.
  uint16_t row;
  TtlRange ttl;
  TtlClass ttl_class;
  // The whole time steps from the epoch's start to the record, and from the record to the epoch's
  // end, plus 1. Both are 0 if the record exceeds the epoch or has no exact TTL.
  uint8_t leading_steps;
  uint8_t trailing_steps;
};
static_assert(sizeof(KeyEntry) == 12);

// A time step lasts 2 to this power microseconds.
int get_time_step_shift(const Timing& timing);

struct BatchKeys {
  std::span<const KeyEntry> get_entries(size_t bucket) const {
    return {entries.data() + bucket_offsets[bucket], entries.data() + bucket_offsets[bucket + 1]};
  }

  BatchInfo info;
  bool has_ttls = true;
  uint64_t byte_count = 0;        // The sum of the records' counters.
  std::vector<KeyEntry> entries;  // By bucket, then by row.
  std::array<uint16_t, kKeyBucketCount + 1> bucket_offsets{};
};

// Holds one thread's buffers.
class KeyDecoder {
 public:
  // `batch` must have loaded all sections.
  std::shared_ptr<const BatchKeys> decode_keys(const BatchReader& batch, const Timing& timing);

 private:
  void hash_addresses(const AddressDictionary& addresses, std::vector<uint64_t>& hashes) const;
  // Both set their fields of entries_ in the rows [begin, begin + count).
  void decode_hashes(const BatchReader& batch, uint32_t begin, uint32_t count);
  void decode_proofs(const BatchReader& batch, const Timing& timing, uint32_t begin,
                     uint32_t count);

  std::vector<uint64_t> source_hashes_;
  std::vector<uint64_t> destination_hashes_;
  std::vector<KeyEntry> entries_;  // By row.
  std::vector<uint16_t> buckets_;  // By row.
};

}  // namespace flowstitch::collector
