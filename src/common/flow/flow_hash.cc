#include "common/flow/flow_hash.h"

#include <bit>

namespace flowstitch {
namespace {

// Both the encoding and the result reinterpret bytes as little-endian integers.
static_assert(std::endian::native == std::endian::little);
static_assert(FlowHasher::kMaxKeyCount % BlockCipher::kBlocksPerStep == 0);

}  // namespace

FlowHasher::FlowHasher(const HashKey& key) : cipher_(create_vector_cipher(key)) {
  if (!cipher_) cipher_ = create_openssl_cipher(key);
}

void FlowHasher::encrypt_prefix(Blocks& blocks, size_t count) {
  constexpr size_t kStep = BlockCipher::kBlocksPerStep;
  cipher_->encrypt_blocks({blocks.data(), (count + kStep - 1) / kStep * kStep});
}

FlowHash FlowHasher::hash_key(const FlowKey& key) {
  FlowHash hash;
  hash_keys(std::span(&key, 1), &hash);
  return hash;
}

}  // namespace flowstitch
