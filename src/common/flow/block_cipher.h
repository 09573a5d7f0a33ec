#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>

namespace flowstitch {

// 16 bytes in memory order.
using CipherBlock = std::array<uint64_t, 2>;
using CipherKey = std::array<uint8_t, 16>;

// AES-128 on independent blocks.
class BlockCipher {
 public:
  static constexpr size_t kBlocksPerStep = 16;

  virtual ~BlockCipher() = default;

  // Encrypts in place. The size must be a multiple of kBlocksPerStep. Does not allocate.
  virtual void encrypt_blocks(std::span<CipherBlock> blocks) = 0;
};

// Runs on every processor, with its single-block AES instructions if it has any.
std::unique_ptr<BlockCipher> create_openssl_cipher(const CipherKey& key);

// Uses VAES, which OpenSSL 3.0 does not. Returns nullptr if the processor lacks it.
std::unique_ptr<BlockCipher> create_vector_cipher(const CipherKey& key);

}  // namespace flowstitch
