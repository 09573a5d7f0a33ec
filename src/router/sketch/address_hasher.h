#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <random>

#include "common/flow/record.h"

namespace flowstitch::router {

// A fast keyed hash for HeavyHitterSketch. Without the seed, a sender cannot choose addresses that
// share a bucket with another address.
class AddressHasher {
 public:
  explicit AddressHasher(uint64_t seed) {
    std::mt19937_64 random(seed);
    for (uint64_t& key : keys_) key = random();
  }

  // `salt` holds the rest of the sketch's key, such as the IP version or a prefix length.
  uint64_t hash_address(const IpAddress& address, uint32_t salt) const {
    const auto words = std::bit_cast<std::array<uint64_t, 2>>(address);
    return fold_product(fold_product(words[0] ^ keys_[0], words[1] ^ keys_[1]) + salt, keys_[2]);
  }

 private:
  static uint64_t fold_product(uint64_t first, uint64_t second) {
    const __uint128_t product = static_cast<__uint128_t>(first) * second;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }

  std::array<uint64_t, 3> keys_{};
};

}  // namespace flowstitch::router
