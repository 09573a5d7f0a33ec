// A compressed array of integers with constant-time random access.
//
// Level 0 packs the low bits of every value. A bitmap marks the values whose higher bits are in the
// next level, which has the same structure. See docs/formats/batch.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/batch/rank_bitmap.h"

namespace flowstitch {

// The greatest number of values that one call decodes.
inline constexpr uint32_t kBlockSize = 1024;
using ValueBlock = std::array<uint64_t, kBlockSize>;

// Ascending, distinct indexes whose first and last differ by less than kBlockSize.
using RowSelection = std::span<const uint32_t>;

// The values are stored.
enum class ColumnEncoding : uint8_t {
  kSparse = 0,      // Stores higher bits only where they are not zero. For skewed values.
  kRunLength = 1,   // Stores higher bits only where they change. For sorted values.
  kDictionary = 2,  // kSparse over indexes into a table by descending frequency. For 32-bit values.
};

// Chooses the bit widths that give the least size. At most kMaxColumnSize values.
void append_column(std::vector<uint64_t> values, ColumnEncoding encoding, std::string& output);
// The same bytes as append_column with kSparse for `size` values, which are 0 except that `values`
// are at the ascending `indexes`. It takes no time for the zeros if those are most.
void append_sparse_column(uint32_t size, std::span<const uint32_t> indexes,
                          std::vector<uint64_t> values, std::string& output);

inline constexpr size_t kMaxLevelCount = 6;

struct ColumnHeader {
  uint64_t base = 0;  // Added to each value. For kDictionary, the size of the table instead.
  ColumnEncoding encoding = ColumnEncoding::kSparse;
  uint8_t level_count = 0;
  std::array<uint8_t, kMaxLevelCount> widths{};
};

// Whether one unaligned 8-byte load holds every packed value of `width` bits.
constexpr bool is_valid_width(unsigned width) { return width <= 57 || width == 64; }

constexpr uint64_t get_width_mask(unsigned width) {
  return width == 0 ? 0 : UINT64_MAX >> (64 - width);
}

inline uint64_t load_packed_bits(const char* bits, uint32_t bit_offset) {
  return load_value<uint64_t>(bits + bit_offset / 8) >> bit_offset % 8;
}

// A view of an encoded column. Indexes must be less than its size.
class Column {
 public:
  Column() = default;
  // Reads a column of `size` values. Throws CorruptDataError.
  Column(ByteCursor& cursor, uint32_t size);

  uint64_t get_value(uint32_t index) const;
  // Decodes [begin, begin + count), with count <= kBlockSize.
  void read_range(uint32_t begin, uint32_t count, uint64_t* output) const;
  // Up to kBlockSize indexes in any order. Unlike calls of get_value, their cache misses overlap.
  void gather_values(std::span<const uint32_t> indexes, uint64_t* output) const;

  // `output` must have room for kBlockSize values.
  void read_selection(RowSelection rows, uint64_t* output) const;

 private:
  struct Level {
    const char* bits = nullptr;
    uint64_t mask = 0;
    uint32_t width = 0;
    RankBitmap continuations;

    uint64_t get_bits(uint32_t index) const { return load_packed_bits(bits, index * width) & mask; }
    void unpack_range(uint32_t begin, uint32_t count, uint64_t* output) const;
  };

  void read_level(size_t level_index, uint32_t begin, uint32_t count, uint64_t* output) const;
  uint64_t get_table_value(uint64_t code) const;
  void convert_codes(std::span<uint64_t> values) const;

  ColumnHeader header_;
  const char* table_ = nullptr;
  std::array<Level, kMaxLevelCount> levels_;
};

}  // namespace flowstitch
