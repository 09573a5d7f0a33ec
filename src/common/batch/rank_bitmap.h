#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <vector>

#include "common/batch/byte_io.h"

namespace flowstitch {

// The limit on the size of a bitmap or a column, because ranks are stored in 16 bits.
inline constexpr uint32_t kMaxColumnSize = UINT16_MAX;

class RankBitmapBuilder {
 public:
  explicit RankBitmapBuilder(size_t size) : words_(size / 64 + 1) {}

  // Each bit may be set once.
  void set_bit(size_t index, bool value) { words_[index / 64] |= uint64_t{value} << index % 64; }
  void set_word(size_t word_index, uint64_t word) { words_[word_index] = word; }
  void append_to(std::string& output) const;

 private:
  std::vector<uint64_t> words_;
};

// A view of an encoded bitmap that counts the set bits before any index in constant time.
class RankBitmap {
 public:
  RankBitmap() = default;
  // Reads a bitmap of `size` bits. Throws CorruptDataError.
  RankBitmap(ByteCursor& cursor, uint32_t size);

  uint64_t get_word(uint32_t word_index) const { return load_value<uint64_t>(words_, word_index); }
  bool get_bit(uint32_t index) const { return get_word(index / 64) >> index % 64 & 1; }

  // The number of set bits in [0, index), for index <= size.
  uint32_t get_rank(uint32_t index) const {
    const uint64_t lower_bits = get_word(index / 64) & ((uint64_t{1} << index % 64) - 1);
    return load_value<uint16_t>(ranks_, index / 64) + std::popcount(lower_bits);
  }

  // Calls `visit` with the index of each set bit in [begin, end), ascending.
  template <typename Visitor>
  void visit_set_bits(uint32_t begin, uint32_t end, Visitor visit) const {
    for (uint32_t word_begin = begin / 64 * 64; word_begin < end; word_begin += 64) {
      uint64_t word = get_word(word_begin / 64);
      if (word_begin < begin) word &= ~uint64_t{0} << (begin - word_begin);
      if (end - word_begin < 64) word &= (uint64_t{1} << (end - word_begin)) - 1;
      for (; word != 0; word &= word - 1) visit(word_begin + std::countr_zero(word));
    }
  }

 private:
  const char* words_ = nullptr;
  const char* ranks_ = nullptr;
};

}  // namespace flowstitch
