#include "flow/flow_hash.h"

#include <bit>

namespace flowstitch {
namespace {

// Both the encoding and the result reinterpret bytes as little-endian integers.
static_assert(std::endian::native == std::endian::little);
static_assert(FlowHasher::kMaxKeyCount % BlockCipher::kBlocksPerStep == 0);

// The IP version in this block determines the number of blocks that follow.
CipherBlock encode_first_block(const FlowKey& key) {
  const auto words = std::bit_cast<std::array<uint64_t, 5>>(key);
  return {words[2] << 32 | static_cast<uint32_t>(words[0]), words[4]};
}

CipherBlock chain_block(const CipherBlock& block, const IpAddress& address) {
  const auto words = std::bit_cast<CipherBlock>(address);
  return {block[0] ^ words[0], block[1] ^ words[1]};
}

}  // namespace

FlowHasher::FlowHasher(const HashKey& key) : cipher_(create_vector_cipher(key)) {
  if (!cipher_) cipher_ = create_openssl_cipher(key);
}

void FlowHasher::encrypt_prefix(size_t count) {
  constexpr size_t kStep = BlockCipher::kBlocksPerStep;
  cipher_->encrypt_blocks({blocks_.data(), (count + kStep - 1) / kStep * kStep});
}

void FlowHasher::hash_keys(std::span<const FlowKey* const> keys, std::span<FlowHash> hashes) {
  std::array<uint16_t, kMaxKeyCount> ipv6_indexes;
  size_t ipv6_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    const FlowKey& key = *keys[index];
    blocks_[index] = encode_first_block(key);
    ipv6_indexes[ipv6_count] = static_cast<uint16_t>(index);
    ipv6_count += key.ip_version == 6;
  }
  encrypt_prefix(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    hashes[index] = std::bit_cast<FlowHash>(blocks_[index][0]);
  }

  // The IPv6 keys continue with both addresses. Their blocks move to the front.
  for (size_t rank = 0; rank < ipv6_count; ++rank) {
    blocks_[rank] = chain_block(blocks_[ipv6_indexes[rank]], keys[ipv6_indexes[rank]]->src_addr);
  }
  encrypt_prefix(ipv6_count);
  for (size_t rank = 0; rank < ipv6_count; ++rank) {
    blocks_[rank] = chain_block(blocks_[rank], keys[ipv6_indexes[rank]]->dst_addr);
  }
  encrypt_prefix(ipv6_count);
  for (size_t rank = 0; rank < ipv6_count; ++rank) {
    hashes[ipv6_indexes[rank]] = std::bit_cast<FlowHash>(blocks_[rank][0]);
  }
}

FlowHash FlowHasher::hash_key(const FlowKey& key) {
  FlowHash hash;
  hash_keys(std::array{&key}, {&hash, 1});
  return hash;
}

}  // namespace flowstitch
