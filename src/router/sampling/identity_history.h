#pragma once

#include <array>
#include <cstdint>

#include "router/memory/zeroed_array.h"

namespace flowstitch::router {

// Remembers when digests of packets were added, in fixed memory. It evicts the oldest ones, and
// then reports too late a time, never too early a one. Only the constructor allocates.
class IdentityHistory {
 public:
  static constexpr int64_t kNeverUs = INT64_MIN / 2;

  IdentityHistory() : buckets_(kBucketCount) {}

  // `digest` has not been added with a later time than the result. It must be uniform.
  int64_t find_latest_time_us(uint64_t digest) const;
  void add_digest(uint64_t digest, int64_t time_us);
  // Has the effect of adding every digest.
  void add_unknown_digests(int64_t time_us);

 private:
  static constexpr size_t kBucketCount = 4096;
  static constexpr int kTagBits = 22;

  // An entry has a time in milliseconds, rounded up, above kTagBits of its digest; or it is 0.
  struct alignas(64) Bucket {
    std::array<uint64_t, 15> entries;  // From newer to older.
    uint64_t latest_evicted_entry;
  };

  ZeroedArray<Bucket> buckets_;
  int64_t unknown_until_us_ = kNeverUs;
};

}  // namespace flowstitch::router
