// Divides groups among buckets by a hash of their key.
//
// The sum of a counter over a bucket bounds that counter of each group in it. The sums fit the
// processor's cache, so one cheap scan shows which buckets can hold the largest groups. Buckets
// also divide an aggregation that exceeds its memory limit. See journal/top-groups.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "collector/index/bucket_hash.h"
#include "collector/index/flow_rollup.h"
#include "collector/query/scan/field_reader.h"

namespace flowstitch::collector {

// Writes the bucket of each row's group.
void read_buckets(FieldReader& reader, std::span<const KeyField> keys, uint64_t seed,
                  RowSelection rows, ValueBlock& buckets);
// The same for one group.
uint64_t find_bucket(std::span<const KeyField> keys, std::span<const KeyValue> values,
                     uint64_t seed);

class BucketSet {
 public:
  static constexpr size_t kEncodedSize = kBucketCount / 8;

  // The set of all buckets.
  BucketSet() : bits_(kEncodedSize, '\xFF') {}
  // `bytes` is a result of get_bytes.
  explicit BucketSet(std::string_view bytes);

  std::string_view get_bytes() const { return bits_; }
  bool contains(uint64_t bucket) const { return (bits_[bucket / 8] >> bucket % 8 & 1) != 0; }
  size_t count_buckets() const;

  // The buckets of this set for which `is_selected(bucket)` holds. It is called in ascending order.
  template <typename Predicate>
  BucketSet select_buckets(Predicate is_selected) const {
    BucketSet subset = *this;
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      if (contains(bucket) && !is_selected(bucket)) subset.bits_[bucket / 8] ^= 1 << bucket % 8;
    }
    return subset;
  }

 private:
  std::string bits_;
};

// By bucket, an upper bound on one counter of any group. It is 0 only for an empty bucket.
class BucketBounds {
 public:
  // Whether the bounds apply to `counter`.
  static bool is_supported(Field counter);

  // `buckets` is a result of read_buckets. A group has no more distinct values than flows.
  void add_rows(FieldReader& reader, Field counter, RowSelection rows, const ValueBlock& buckets);
  void add_totals(uint64_t bucket, Field counter, const GroupTotals& totals);
  // `sums` has kBucketCount elements.
  void add_sums(std::span<const uint64_t> sums);

  std::span<const uint64_t> get_sums() const { return sums_; }
  // At most `bucket_count` buckets have a greater bound than the result.
  uint64_t find_cutoff(size_t bucket_count) const;
  // The buckets whose bound is in [min, max].
  BucketSet find_buckets(uint64_t min, uint64_t max) const;

 private:
  std::vector<uint64_t> sums_ = std::vector<uint64_t>(kBucketCount);
};

}  // namespace flowstitch::collector
