#include "common/flow/flow_hash.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>

namespace flowstitch {
namespace {

// The definition in docs/internals/router.md, computed by OpenSSL's CBC mode.
FlowHash compute_reference_hash(const HashKey& hash_key, const FlowKey& key) {
  std::vector<uint8_t> message(key.src_addr.begin(), key.src_addr.begin() + 4);
  std::copy_n(key.dst_addr.begin(), 4, std::back_inserter(message));
  for (const int byte : {key.src_port & 0xFF, key.src_port >> 8, key.dst_port & 0xFF,
                         key.dst_port >> 8, +key.protocol, +key.ip_version, 0, 0}) {
    message.push_back(static_cast<uint8_t>(byte));
  }
  if (key.ip_version == 6) {
    std::ranges::copy(key.src_addr, std::back_inserter(message));
    std::ranges::copy(key.dst_addr, std::back_inserter(message));
  }
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  const std::array<uint8_t, 16> zero_vector{};
  int size = static_cast<int>(message.size());
  EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_cbc(), nullptr, hash_key.data(), zero_vector.data());
  EVP_EncryptUpdate(cipher.get(), message.data(), &size, message.data(), size);
  uint64_t bits = 0;
  for (size_t index = 0; index < 8; ++index) {
    bits |= uint64_t{message[message.size() - 16 + index]} << (8 * index);
  }
  return {static_cast<uint32_t>(bits), static_cast<uint32_t>(bits >> 32)};
}

FlowKey generate_key(std::mt19937& random) {
  FlowKey key{.src_port = static_cast<uint16_t>(random()),
              .dst_port = static_cast<uint16_t>(random()),
              .protocol = static_cast<uint8_t>(random()),
              .ip_version = static_cast<uint8_t>(random() % 2 == 0 ? 4 : 6)};
  for (IpAddress* address : {&key.src_addr, &key.dst_addr}) {
    std::generate_n(address->begin(), key.ip_version == 4 ? 4 : 16, std::ref(random));
  }
  return key;
}

TEST(FlowHashTest, EveryBatchSizeMatchesTheDefinition) {
  std::mt19937 random(1);
  for (size_t key_count = 0; key_count <= FlowHasher::kMaxKeyCount; ++key_count) {
    HashKey hash_key{};
    std::ranges::generate(hash_key, std::ref(random));
    std::vector<FlowKey> keys(key_count);
    for (FlowKey& key : keys) key = generate_key(random);
    std::vector<FlowHash> hashes(key_count);
    FlowHasher(hash_key).hash_keys<FlowKey>(keys, hashes.data());
    for (size_t index = 0; index < key_count; ++index) {
      ASSERT_EQ(hashes[index], compute_reference_hash(hash_key, keys[index]));
    }
  }
}

TEST(FlowHashTest, VectorCipherMatchesOpenSsl) {
  const CipherKey key = {3, 1, 4, 1, 5, 9, 2, 6, 5, 3, 5, 8, 9, 7, 9, 3};
  const auto vector_cipher = create_vector_cipher(key);
  if (!vector_cipher) GTEST_SKIP() << "the processor lacks VAES";
  std::mt19937_64 random(1);
  std::vector<CipherBlock> blocks(3 * BlockCipher::kBlocksPerStep);
  for (CipherBlock& block : blocks) block = {random(), random()};
  std::vector<CipherBlock> expected = blocks;
  create_openssl_cipher(key)->encrypt_blocks({});
  create_openssl_cipher(key)->encrypt_blocks(expected);
  vector_cipher->encrypt_blocks(blocks);
  EXPECT_EQ(blocks, expected);
}

}  // namespace
}  // namespace flowstitch
