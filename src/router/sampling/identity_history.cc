#include "router/sampling/identity_history.h"

#include <algorithm>

#include "common/base/time.h"

namespace flowstitch::router {

int64_t IdentityHistory::find_latest_time_us(uint64_t digest) const {
  const Bucket& bucket = buckets_[digest % kBucketCount];
  uint64_t latest_entry = bucket.latest_evicted_entry;
  for (const uint64_t entry : bucket.entries) {
    if (entry % (1 << kTagBits) == digest >> (64 - kTagBits))
      latest_entry = std::max(latest_entry, entry);
  }
  if (latest_entry == 0) return unknown_until_us_;
  const auto time_ms = static_cast<int64_t>(latest_entry >> kTagBits);
  return std::max(unknown_until_us_, time_ms * kMillisecondUs);
}

void IdentityHistory::add_digest(uint64_t digest, int64_t time_us) {
  Bucket& bucket = buckets_[digest % kBucketCount];
  bucket.latest_evicted_entry = std::max(bucket.latest_evicted_entry, bucket.entries.back());
  std::shift_right(bucket.entries.begin(), bucket.entries.end(), 1);
  const uint64_t time_ms = time_us / kMillisecondUs + 1;
  bucket.entries[0] = time_ms << kTagBits | digest >> (64 - kTagBits);
}

void IdentityHistory::add_unknown_digests(int64_t time_us) {
  unknown_until_us_ = std::max(unknown_until_us_, time_us);
}

}  // namespace flowstitch::router
