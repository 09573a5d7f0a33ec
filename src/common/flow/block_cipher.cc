#include "common/flow/block_cipher.h"

#include <openssl/evp.h>

#include <cstring>

#include "common/base/error.h"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

namespace flowstitch {
namespace {

class OpenSslCipher final : public BlockCipher {
 public:
  explicit OpenSslCipher(const CipherKey& key) {
    if (!context_ ||
        EVP_EncryptInit_ex(context_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr) != 1) {
      throw Error("cannot initialize AES-128 for the flow hash");
    }
  }

  void encrypt_blocks(std::span<CipherBlock> blocks) override {
    auto* bytes = reinterpret_cast<uint8_t*>(blocks.data());
    int size = static_cast<int>(blocks.size_bytes());
    if (EVP_EncryptUpdate(context_.get(), bytes, &size, bytes, size) != 1) {
      throw Error("cannot encrypt {} blocks for the flow hash", blocks.size());
    }
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
};

#ifdef __x86_64__
constexpr size_t kRoundCount = 10;

// Several blocks in one register.
struct Avx2State {
  [[gnu::target("avx2,vaes")]] void apply_round(size_t round, const __m128i& round_key) {
    const __m256i key = _mm256_broadcastsi128_si256(round_key);
    bits = round == 0            ? bits ^ key
           : round < kRoundCount ? _mm256_aesenc_epi128(bits, key)
                                 : _mm256_aesenclast_epi128(bits, key);
  }

  __m256i bits;
};

struct Avx512State {
  [[gnu::target("avx512f,vaes")]] void apply_round(size_t round, const __m128i& round_key) {
    const __m512i key = _mm512_maskz_broadcast_i32x4(UINT16_MAX, round_key);
    bits = round == 0            ? bits ^ key
           : round < kRoundCount ? _mm512_aesenc_epi128(bits, key)
                                 : _mm512_aesenclast_epi128(bits, key);
  }

  __m512i bits;
};

class VectorCipher final : public BlockCipher {
 public:
  explicit VectorCipher(const CipherKey& key) {
    round_keys_[0] = _mm_loadu_si128(reinterpret_cast<const __m128i*>(key.data()));
    expand_key<1>();
  }

  void encrypt_blocks(std::span<CipherBlock> blocks) override {
    __builtin_cpu_supports("avx512f") ? encrypt_with_avx512(blocks) : encrypt_with_avx2(blocks);
  }

 private:
  [[gnu::target("avx2,vaes"), gnu::flatten]] void encrypt_with_avx2(std::span<CipherBlock> blocks) {
    encrypt_states<Avx2State>(blocks);
  }

  [[gnu::target("avx512f,vaes"), gnu::flatten]] void encrypt_with_avx512(
      std::span<CipherBlock> blocks) {
    encrypt_states<Avx512State>(blocks);
  }

  template <typename State>
  void encrypt_states(std::span<CipherBlock> blocks) {
    constexpr size_t kBlocksPerState = sizeof(State) / sizeof(CipherBlock);
    constexpr size_t kStateCount = kBlocksPerStep / kBlocksPerState;
    for (size_t offset = 0; offset < blocks.size(); offset += kBlocksPerStep) {
      std::array<State, kStateCount> states;
#pragma GCC unroll 11
      for (size_t round = 0; round <= kRoundCount; ++round) {
#pragma GCC unroll 8
        for (size_t index = 0; index < kStateCount; ++index) {
          CipherBlock* block = &blocks[offset + index * kBlocksPerState];
          if (round == 0) memcpy(&states[index].bits, block, sizeof(State));
          states[index].apply_round(round, round_keys_[round]);
          if (round == kRoundCount) memcpy(block, &states[index].bits, sizeof(State));
        }
      }
    }
  }

  template <size_t kRound>
  [[gnu::target("aes")]] void expand_key() {
    constexpr int kRoundConstant = kRound <= 8 ? 1 << (kRound - 1) : 0x1B * (kRound - 8);
    __m128i key = round_keys_[kRound - 1];
    const __m128i last_word =
        _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, kRoundConstant), 0xFF);
    key = _mm_xor_si128(key, _mm_slli_si128(key, 4));
    key = _mm_xor_si128(key, _mm_slli_si128(key, 8));
    round_keys_[kRound] = _mm_xor_si128(key, last_word);
    if constexpr (kRound < kRoundCount) expand_key<kRound + 1>();
  }

  __m128i round_keys_[kRoundCount + 1]{};
};
#endif

}  // namespace

std::unique_ptr<BlockCipher> create_openssl_cipher(const CipherKey& key) {
  return std::make_unique<OpenSslCipher>(key);
}

std::unique_ptr<BlockCipher> create_vector_cipher([[maybe_unused]] const CipherKey& key) {
#ifdef __x86_64__
  // Clang 14 does not know __builtin_cpu_supports("vaes").
  unsigned int unused = 0;
  unsigned int features = 0;
  __get_cpuid_count(7, 0, &unused, &unused, &features, &unused);
  if ((features & bit_VAES) != 0 && __builtin_cpu_supports("avx2")) {
    return std::make_unique<VectorCipher>(key);
  }
#endif
  return nullptr;
}

}  // namespace flowstitch
