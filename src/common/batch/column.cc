#include "common/batch/column.h"

#include <algorithm>
#include <utility>

namespace flowstitch {
namespace {

// Decoding a whole range is cheaper than random access once 1 in this many values is selected.
constexpr uint32_t kRangeDecodingRatio = 4;

// This many packed values fill a whole number of bytes.
constexpr uint32_t kGroupSize = 8;

// With a constant width, every offset and shift is an immediate operand.
template <uint32_t kWidth>
void unpack_groups(const char* bits, uint32_t group_count, uint64_t* output) {
  for (; group_count > 0; --group_count, bits += kWidth, output += kGroupSize) {
#pragma GCC unroll 8
    for (uint32_t index = 0; index < kGroupSize; ++index) {
      output[index] = load_packed_bits(bits, index * kWidth) & get_width_mask(kWidth);
    }
  }
}

// Indexed by width.
constexpr auto kUnpackers = []<uint32_t... kWidths>(std::integer_sequence<uint32_t, kWidths...>) {
  return std::array{&unpack_groups<kWidths>...};
}
(std::make_integer_sequence<uint32_t, 65>());

void check_header(const ColumnHeader& header, uint32_t size) {
  if (size > kMaxColumnSize || header.encoding > ColumnEncoding::kDictionary ||
      header.level_count == 0 || header.level_count > kMaxLevelCount) {
    throw CorruptDataError("invalid header of a column with {} values", size);
  }
  unsigned shift = 0;
  for (const uint8_t width : std::span(header.widths).first(header.level_count)) {
    if (shift == 64 || shift + width > 64 || !is_valid_width(width)) {
      throw CorruptDataError("invalid column width {} at bit {}", width, shift);
    }
    shift += width;
  }
  if (header.encoding == ColumnEncoding::kDictionary &&
      (header.base > size || (header.base == 0 && size > 0))) {
    throw CorruptDataError("invalid table size {} for {} values", header.base, size);
  }
}

}  // namespace

Column::Column(ByteCursor& cursor, uint32_t size) : header_(cursor.read_value<ColumnHeader>()) {
  check_header(header_, size);
  if (header_.encoding == ColumnEncoding::kDictionary) {
    table_ = cursor.read_bytes(header_.base * sizeof(uint32_t));
  }
  for (size_t index = 0; index < header_.level_count; ++index) {
    Level& level = levels_[index];
    level.width = header_.widths[index];
    level.mask = get_width_mask(level.width);
    level.bits = cursor.read_bytes(size * level.width / 8 + sizeof(uint64_t));
    if (index + 1 == header_.level_count) break;
    level.continuations = RankBitmap(cursor, size);
    if (header_.encoding == ColumnEncoding::kRunLength && !level.continuations.get_bit(0)) {
      throw CorruptDataError("the first value of a column does not start a run");
    }
    size = level.continuations.get_rank(size);
  }
}

uint64_t Column::get_table_value(uint64_t code) const {
  return load_value<uint32_t>(table_, std::min(code, header_.base - 1));
}

uint64_t Column::get_value(uint32_t index) const {
  uint64_t value = 0;
  uint32_t shift = 0;
  for (size_t level_index = 0;; ++level_index) {
    const Level& level = levels_[level_index];
    value |= level.get_bits(index) << shift;
    if (level_index + 1 == header_.level_count) break;
    if (header_.encoding != ColumnEncoding::kRunLength && !level.continuations.get_bit(index))
      break;
    index = level.continuations.get_rank(index + 1) - 1;
    shift += level.width;
  }
  return table_ != nullptr ? get_table_value(value) : header_.base + value;
}

void Column::Level::unpack_range(uint32_t begin, uint32_t count, uint64_t* output) const {
  const uint32_t end = begin + count;
  for (; begin < end && begin % kGroupSize != 0; ++begin) *output++ = get_bits(begin);
  const uint32_t group_count = (end - begin) / kGroupSize;
  kUnpackers[width](bits + size_t{begin} / kGroupSize * width, group_count, output);
  for (uint32_t index = group_count * kGroupSize; begin + index < end; ++index) {
    output[index] = get_bits(begin + index);
  }
}

void Column::read_level(size_t level_index, uint32_t begin, uint32_t count,
                        uint64_t* output) const {
  const Level level = levels_[level_index];
  level.unpack_range(begin, count, output);
  if (level_index + 1 == header_.level_count || count == 0) return;

  const RankBitmap& bitmap = level.continuations;
  const bool has_runs = header_.encoding == ColumnEncoding::kRunLength;
  const uint32_t high_begin = has_runs ? bitmap.get_rank(begin + 1) - 1 : bitmap.get_rank(begin);
  ValueBlock high_bits;
  read_level(level_index + 1, high_begin, bitmap.get_rank(begin + count) - high_begin,
             high_bits.data());
  const uint64_t* high = high_bits.data();
  if (has_runs) {
    output[0] |= *high << level.width;
    for (uint32_t index = 1; index < count; ++index) {
      high += bitmap.get_bit(begin + index);
      output[index] |= *high << level.width;
    }
  } else {
    bitmap.visit_set_bits(begin, begin + count,
                          [&](uint32_t index) { output[index - begin] |= *high++ << level.width; });
  }
}

void Column::read_range(uint32_t begin, uint32_t count, uint64_t* output) const {
  read_level(0, begin, count, output);
  convert_codes({output, count});
}

void Column::convert_codes(std::span<uint64_t> values) const {
  if (table_ != nullptr) {
    for (uint64_t& value : values) value = get_table_value(value);
  } else if (const uint64_t base = header_.base; base != 0) {
    for (uint64_t& value : values) value += base;
  }
}

void Column::gather_values(std::span<const uint32_t> indexes, uint64_t* output) const {
  // The values that continue in the current level, with their indexes in it.
  struct PendingValue {
    uint32_t index;
    uint32_t output_index;
  };
  std::array<PendingValue, kBlockSize> pending;
  uint32_t count = 0;
  for (const uint32_t index : indexes) {
    output[count] = levels_[0].get_bits(index);
    pending[count] = {index, count};
    ++count;
  }
  const bool has_runs = header_.encoding == ColumnEncoding::kRunLength;
  uint32_t shift = 0;
  for (size_t level_index = 1; level_index < header_.level_count; ++level_index) {
    const RankBitmap bitmap = levels_[level_index - 1].continuations;
    for (const auto [index, output_index] : std::span(pending).first(std::exchange(count, 0))) {
      pending[count] = {bitmap.get_rank(index + 1) - 1, output_index};
      count += has_runs || bitmap.get_bit(index);
    }
    shift += levels_[level_index - 1].width;
    const Level level = levels_[level_index];
    for (const auto [index, output_index] : std::span(pending).first(count)) {
      output[output_index] |= level.get_bits(index) << shift;
    }
  }
  convert_codes({output, indexes.size()});
}

void Column::read_selection(RowSelection rows, uint64_t* output) const {
  if (rows.empty()) return;
  const uint32_t begin = rows.front();
  const uint32_t range_size = rows.back() + 1 - begin;
  if (rows.size() * kRangeDecodingRatio < range_size) return gather_values(rows, output);
  read_range(begin, range_size, output);
  if (range_size == rows.size()) return;
  for (size_t index = 0; index < rows.size(); ++index) output[index] = output[rows[index] - begin];
}

}  // namespace flowstitch
