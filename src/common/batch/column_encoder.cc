#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "common/batch/column.h"

namespace flowstitch {
namespace {

// A bitmap takes 1.25 bits per value. The rest is a charge for the time to decode another level.
constexpr uint64_t kBitmapCostBits = 2;
constexpr uint64_t kLevelCostBits = 160;

// Element `shift` is the number of values that a level starting at that bit would hold.
using LevelSizes = std::array<uint64_t, 65>;

LevelSizes compute_level_sizes(const std::vector<uint64_t>& values, bool has_runs) {
  // Neighbors mostly have equal widths, so one counter per width would serialize the loop.
  std::array<std::array<uint32_t, 4>, 65> width_counts{};
  const uint64_t run_mask = has_runs ? UINT64_MAX : 0;
  uint64_t previous = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const uint64_t bits = values[index] ^ previous;
    ++width_counts[std::bit_width(bits | 1) - (bits == 0)][index % 4];
    previous = values[index] & run_mask;
  }
  LevelSizes sizes{};
  for (size_t shift = 64; shift-- > 0;) {
    const auto& counts = width_counts[shift + 1];
    sizes[shift] = std::reduce(counts.begin(), counts.end(), sizes[shift + 1]);
  }
  return sizes;
}

// Dynamic programming over (level, first bit of the level), from the last level backwards.
void choose_widths(uint64_t value_count, const LevelSizes& sizes, ColumnHeader& header) {
  struct Choice {
    uint64_t cost_bits = UINT32_MAX;
    unsigned width = 0;
  };
  const auto total_width = static_cast<unsigned>(std::ranges::find(sizes, 0) - sizes.begin());
  std::array<std::array<Choice, 65>, kMaxLevelCount + 1> choices;
  for (size_t level = kMaxLevelCount; level-- > 0;) {
    for (unsigned shift = 0; shift < (level == 0 ? 1 : total_width); ++shift) {
      const uint64_t size = level == 0 ? value_count : sizes[shift];
      Choice best;
      for (unsigned width = 0; shift + width <= total_width; ++width) {
        uint64_t cost_bits = size * width + kLevelCostBits;
        if (cost_bits >= best.cost_bits) break;
        if (shift + width < total_width) {
          cost_bits += size * kBitmapCostBits + choices[level + 1][shift + width].cost_bits;
        }
        if (is_valid_width(width) && cost_bits < best.cost_bits) best = {cost_bits, width};
      }
      choices[level][shift] = best;
    }
  }
  unsigned shift = 0;
  do {
    const unsigned width = choices[header.level_count][shift].width;
    header.widths[header.level_count++] = static_cast<uint8_t>(width);
    shift += width;
  } while (shift < total_width);
}

// Replaces each value by its index in the returned table.
std::vector<uint32_t> build_table(std::vector<uint64_t>& values) {
  struct Entry {
    uint32_t value = 0;
    uint32_t first_code = 0;
    uint32_t frequency = 0;
  };
  if (!values.empty() && std::ranges::adjacent_find(values, std::not_equal_to()) == values.end()) {
    const auto value = static_cast<uint32_t>(values[0]);
    std::ranges::fill(values, 0);
    return {value};
  }
  absl::flat_hash_map<uint32_t, uint32_t> first_codes;
  std::vector<Entry> entries;
  // A direct-mapped cache of `first_codes`.
  constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
  constexpr int kCacheIndexWidth = 11;
  std::array<uint16_t, 1 << kCacheIndexWidth> cached_codes{};
  for (uint64_t& value : values) {
    uint16_t& code = cached_codes[value * kMultiplier >> (64 - kCacheIndexWidth)];
    if (entries.empty() || entries[code].value != value) [[unlikely]] {
      const auto [position, is_new] = first_codes.try_emplace(value, entries.size());
      if (is_new) entries.push_back({position->first, position->second});
      code = static_cast<uint16_t>(position->second);
    }
    value = code;
    ++entries[value].frequency;
  }
  std::ranges::stable_sort(entries, std::greater<>(), &Entry::frequency);
  std::vector<uint32_t> table;
  std::vector<uint32_t> codes(entries.size());
  for (const Entry& entry : entries) {
    codes[entry.first_code] = static_cast<uint32_t>(table.size());
    table.push_back(entry.value);
  }
  for (uint64_t& value : values) value = codes[value];
  return table;
}

void append_low_bits(const std::vector<uint64_t>& values, unsigned width, std::string& output) {
  const size_t offset = output.size();
  output.resize(offset + values.size() * width / 8 + sizeof(uint64_t));
  if (width == 0) return;
  char* position = output.data() + offset;
  const uint64_t mask = get_width_mask(width);
  uint64_t pending_bits = 0;
  unsigned pending_width = 0;
  for (const uint64_t value : values) {
    const uint64_t bits = value & mask;
    pending_bits |= bits << pending_width;
    pending_width += width;
    if (pending_width < 64) continue;
    std::memcpy(position, &pending_bits, sizeof pending_bits);
    position += sizeof pending_bits;
    pending_width -= 64;
    pending_bits = bits >> 1 >> (width - 1 - pending_width);  // The shift may total 64.
  }
  std::memcpy(position, &pending_bits, sizeof pending_bits);
}

// Appends the bitmap of a level of `width` bits and leaves the next level's values in `values`.
void append_continuations(std::vector<uint64_t>& values, unsigned width, bool has_runs,
                          std::string& output) {
  RankBitmapBuilder bitmap(values.size());
  size_t kept_count = 0;
  uint64_t implied_bits = has_runs ? ~(values.front() >> width) : 0;
  for (size_t begin = 0; begin < values.size(); begin += 64) {
    uint64_t word = 0;
    uint64_t bit = 1;
    for (const uint64_t value :
         std::span(values).subspan(begin, std::min<size_t>(64, values.size() - begin))) {
      const uint64_t high_bits = value >> width;
      const uint64_t is_stored = high_bits != implied_bits;
      word |= bit & -is_stored;
      bit <<= 1;
      values[kept_count] = high_bits;
      kept_count += is_stored;
      if (has_runs) implied_bits = high_bits;
    }
    bitmap.set_word(begin / 64, word);
  }
  values.resize(kept_count);
  bitmap.append_to(output);
}

// `values` are those of `first_level`.
void append_levels(std::vector<uint64_t>& values, const ColumnHeader& header, size_t first_level,
                   std::string& output) {
  const bool has_runs = header.encoding == ColumnEncoding::kRunLength;
  for (size_t level = first_level; level < header.level_count; ++level) {
    if (level > first_level)
      append_continuations(values, header.widths[level - 1], has_runs, output);
    append_low_bits(values, header.widths[level], output);
  }
}

}  // namespace

void append_column(std::vector<uint64_t> values, ColumnEncoding encoding, std::string& output) {
  ColumnHeader header{.encoding = encoding};
  std::vector<uint32_t> table;
  if (encoding == ColumnEncoding::kDictionary) {
    table = build_table(values);
    header.base = table.size();
  } else if (!values.empty()) {
    const uint64_t base = std::ranges::min(values);
    for (uint64_t& value : values) value -= base;
    header.base = base;
  }
  const bool has_runs = encoding == ColumnEncoding::kRunLength;
  choose_widths(values.size(), compute_level_sizes(values, has_runs), header);
  append_value(header, output);
  append_values(table, output);
  append_levels(values, header, 0, output);
}

void append_sparse_column(uint32_t size, std::span<const uint32_t> indexes,
                          std::vector<uint64_t> values, std::string& output) {
  ColumnHeader header;
  choose_widths(size, compute_level_sizes(values, /*has_runs=*/false), header);
  if (header.widths[0] != 0 || header.level_count == 1 || values.size() == size) {
    std::vector<uint64_t> all_values(size);
    for (size_t index = 0; index < values.size(); ++index)
      all_values[indexes[index]] = values[index];
    return append_column(std::move(all_values), ColumnEncoding::kSparse, output);
  }
  append_value(header, output);
  append_low_bits({}, 0, output);
  RankBitmapBuilder bitmap(size);
  for (size_t index = 0; index < values.size(); ++index)
    bitmap.set_bit(indexes[index], values[index] != 0);
  bitmap.append_to(output);
  std::erase(values, 0);
  append_levels(values, header, 1, output);
}

}  // namespace flowstitch
