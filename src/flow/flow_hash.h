// The keyed hash from which routers decide who records a flow.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "flow/block_cipher.h"
#include "flow/record.h"

namespace flowstitch {

using HashKey = CipherKey;

// The two fields are independent and uniform.
struct FlowHash {
  uint32_t position = 0;  // Compared with the ranges of a context.
  uint32_t priority = 0;  // A full table sheds the greatest values first.

  bool operator==(const FlowHash&) const = default;

  uint64_t get_bits() const { return uint64_t{priority} << 32 | position; }

  // Returns 64 bits for an index or a sketch. They stay uniform when the flows are restricted to
  // some positions and priorities, and differ for each `salt`.
  uint64_t mix_bits(uint32_t salt) const {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    const uint64_t product = (get_bits() + salt) * kMultiplier;
    return product ^ product >> 32;
  }
};

// AES-128 CBC-MAC over a prefix-free encoding of the flow key, which makes it a pseudorandom
// function. docs/router.md gives the encoding. Not thread-safe.
class FlowHasher {
 public:
  static constexpr size_t kMaxKeyCount = 128;

  explicit FlowHasher(const HashKey& key);

  // Sets hashes[i] for each keys[i], of at most kMaxKeyCount. Does not allocate.
  void hash_keys(std::span<const FlowKey* const> keys, std::span<FlowHash> hashes);

  FlowHash hash_key(const FlowKey& key);

 private:
  void encrypt_prefix(size_t count);

  std::unique_ptr<BlockCipher> cipher_;
  alignas(32) std::array<CipherBlock, kMaxKeyCount> blocks_{};
};

}  // namespace flowstitch
