// Assigns a group to a bucket. Saved bounds depend on these functions.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace flowstitch::collector {

inline constexpr size_t kBucketCount = 1 << 16;
inline constexpr uint64_t kSavedBucketSeed = 0;
// Multiplicative hashing: the upper bits of the product depend on all bits of the value.
inline constexpr uint64_t kBucketHashMultiplier = 0x9E3779B97F4A7C15;

// The code of a key field is its value, or hash_address with seed 0. This adds a further field.
inline uint64_t combine_key_codes(uint64_t code, uint64_t next_code, uint64_t seed) {
  return std::rotl((code ^ seed) * kBucketHashMultiplier, 32) + next_code;
}

inline uint64_t compute_bucket(uint64_t code, uint64_t seed) {
  return (code ^ seed) * kBucketHashMultiplier >> (64 - std::countr_zero(kBucketCount));
}

}  // namespace flowstitch::collector
