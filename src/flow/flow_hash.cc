#include "flow/flow_hash.h"

#include <endian.h>
#include <openssl/evp.h>

#include <cstring>

#include "base/error.h"

namespace flowstitch {
namespace {

// The IP version in this block determines the number of blocks that follow.
void encode_first_block(const FlowKey& key, std::array<uint8_t, 16>& block) {
  const uint64_t fields = htole64(uint64_t{key.ip_version} << 40 | uint64_t{key.protocol} << 32 |
                                  uint64_t{key.dst_port} << 16 | key.src_port);
  memcpy(&block[0], key.src_addr.data(), 4);
  memcpy(&block[4], key.dst_addr.data(), 4);
  memcpy(&block[8], &fields, sizeof(fields));
}

}  // namespace

FlowHasher::FlowHasher(const HashKey& key) : cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  if (!cipher_ ||
      EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr) != 1) {
    throw Error("cannot initialize AES-128 for the flow hash");
  }
}

void FlowHasher::encrypt_blocks(std::span<Block> blocks) {
  if (blocks.empty()) return;
  uint8_t* bytes = blocks.front().data();
  int size = static_cast<int>(blocks.size_bytes());
  if (EVP_EncryptUpdate(cipher_.get(), bytes, &size, bytes, size) != 1) {
    throw Error("cannot encrypt {} blocks for the flow hash", blocks.size());
  }
}

void FlowHasher::hash_keys(std::span<const FlowKey* const> keys, std::span<FlowHash> hashes) {
  std::array<Block, kMaxKeyCount> blocks;
  std::array<uint8_t, kMaxKeyCount> ipv6_indexes;
  size_t ipv6_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    encode_first_block(*keys[index], blocks[index]);
    if (keys[index]->ip_version == 6) ipv6_indexes[ipv6_count++] = static_cast<uint8_t>(index);
  }
  encrypt_blocks({blocks.data(), keys.size()});

  for (const auto address : {&FlowKey::src_addr, &FlowKey::dst_addr}) {
    std::array<Block, kMaxKeyCount> chained;
    for (size_t rank = 0; rank < ipv6_count; ++rank) {
      const size_t index = ipv6_indexes[rank];
      for (size_t byte = 0; byte < sizeof(Block); ++byte) {
        chained[rank][byte] = blocks[index][byte] ^ (keys[index]->*address)[byte];
      }
    }
    encrypt_blocks({chained.data(), ipv6_count});
    for (size_t rank = 0; rank < ipv6_count; ++rank) blocks[ipv6_indexes[rank]] = chained[rank];
  }

  for (size_t index = 0; index < keys.size(); ++index) {
    std::array<uint32_t, 2> words{};
    memcpy(words.data(), blocks[index].data(), sizeof(words));
    hashes[index] = {le32toh(words[0]), le32toh(words[1])};
  }
}

FlowHash FlowHasher::hash_key(const FlowKey& key) {
  FlowHash hash;
  hash_keys(std::array{&key}, {&hash, 1});
  return hash;
}

}  // namespace flowstitch
