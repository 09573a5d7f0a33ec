// The keyed hash from which routers decide who records a flow.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <functional>
#include <memory>
#include <span>

#include "common/flow/block_cipher.h"
#include "common/flow/record.h"

namespace flowstitch {

using HashKey = CipherKey;

// The two fields are independent and uniform.
struct FlowHash {
  uint32_t position = 0;  // Compared with the ranges of a context.
  uint32_t priority = 0;  // A full table sheds the greatest values first.

  bool operator==(const FlowHash&) const = default;

  uint64_t get_bits() const { return std::bit_cast<uint64_t>(*this); }

  // Returns 64 bits for an index or a sketch. They stay uniform when the flows are restricted to
  // some positions and priorities, and differ for each `salt`.
  uint64_t mix_bits(uint32_t salt) const {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    const uint64_t product = (get_bits() + salt) * kMultiplier;
    return product ^ product >> 32;
  }
};

// AES-128 CBC-MAC over a prefix-free encoding of the flow key, which makes it a pseudorandom
// function. docs/internals/router.md gives the encoding. Not thread-safe.
class FlowHasher {
 public:
  static constexpr size_t kMaxKeyCount = 256;

  explicit FlowHasher(const HashKey& key);

  // Sets hashes[i] to the hash of get_key(items[i]), for at most kMaxKeyCount items. Does not
  // allocate.
  template <typename Item, typename Projection = std::identity>
  void hash_keys(std::span<const Item> items, FlowHash* hashes, Projection get_key = {});

  FlowHash hash_key(const FlowKey& key);

 private:
  using Blocks = std::array<CipherBlock, kMaxKeyCount>;

  // The IP version in this block determines the number of blocks that follow.
  static void encode_first_block(const FlowKey& key, CipherBlock& block) {
    using Words [[gnu::vector_size(sizeof(CipherBlock))]] = uint32_t;
    const Words prefixes = __builtin_shufflevector(std::bit_cast<Words>(key.src_addr),
                                                   std::bit_cast<Words>(key.dst_addr), 0, 4, 1, 5);
    memcpy(block.data(), &prefixes, sizeof(uint64_t));
    memcpy(&block[1], reinterpret_cast<const char*>(&key) + offsetof(FlowKey, src_port),
           sizeof(uint64_t));
  }

  static CipherBlock chain_block(const CipherBlock& block, const IpAddress& address) {
    const auto words = std::bit_cast<CipherBlock>(address);
    return {block[0] ^ words[0], block[1] ^ words[1]};
  }

  void encrypt_prefix(Blocks& blocks, size_t count);

  alignas(64) Blocks blocks_{};
  alignas(64) Blocks ipv6_blocks_{};
  std::unique_ptr<BlockCipher> cipher_;
};

template <typename Item, typename Projection>
void FlowHasher::hash_keys(std::span<const Item> items, FlowHash* hashes, Projection get_key) {
  std::array<uint16_t, kMaxKeyCount> ipv6_indexes;
  const size_t count = items.size();
  size_t ipv6_count = 0;
#pragma GCC unroll 4
  for (size_t index = 0; index < count; ++index) {
    const FlowKey& key = get_key(items[index]);
    encode_first_block(key, blocks_[index]);
    ipv6_indexes[ipv6_count] = static_cast<uint16_t>(index);
    ipv6_count += key.ip_version > 4;
  }
  encrypt_prefix(blocks_, count);

  // The IPv6 keys continue with both addresses.
  for (size_t rank = 0; rank < ipv6_count; ++rank) {
    const size_t index = ipv6_indexes[rank];
    ipv6_blocks_[rank] = chain_block(blocks_[index], get_key(items[index]).src_addr);
  }
  encrypt_prefix(ipv6_blocks_, ipv6_count);
  for (size_t rank = 0; rank < ipv6_count; ++rank) {
    ipv6_blocks_[rank] =
        chain_block(ipv6_blocks_[rank], get_key(items[ipv6_indexes[rank]]).dst_addr);
  }
  encrypt_prefix(ipv6_blocks_, ipv6_count);

#pragma GCC unroll 4
  for (size_t index = 0; index < count; ++index) {
    hashes[index] = std::bit_cast<FlowHash>(blocks_[index][0]);
  }
  for (size_t rank = 0; rank < ipv6_count; ++rank) {
    hashes[ipv6_indexes[rank]] = std::bit_cast<FlowHash>(ipv6_blocks_[rank][0]);
  }
}

}  // namespace flowstitch
