#include "collector/runs/integer_codec.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "collector/index/varint.h"
#include "collector/runs/instruction_sets.h"

namespace flowstitch::collector {
namespace {

enum class SequenceType : uint8_t { kConstant = 0, kVarints = 1, kBins = 2, kPacked = 3 };

constexpr size_t kMinBinnedCount = 16;
constexpr unsigned kExactBinCount = 16;
// Two bins for each bit width from 5 to 64 follow the exact ones.
constexpr unsigned kMagnitudeBinCount = kExactBinCount + 2 * 60;
constexpr unsigned kMaxBinCount = 256;
constexpr unsigned kWeightWidth = 10;
constexpr uint32_t kTotalWeight = 1 << kWeightWidth;
constexpr uint32_t kMinState = 1 << 16;
// A rarer value saves fewer bytes than its bin costs.
constexpr uint32_t kMinFrequentCount = 4;

unsigned find_magnitude_bin(uint64_t distance) {
  const unsigned offset_width = std::bit_width(distance | kExactBinCount) - 2;
  const unsigned bin = kExactBinCount - 8 + 2 * offset_width + (distance >> offset_width);
  return distance < kExactBinCount ? distance : bin;
}

constexpr std::array<uint8_t, kMaxBinCount> kOffsetWidths = [] {
  std::array<uint8_t, kMaxBinCount> widths{};
  for (unsigned bin = kExactBinCount; bin < kMagnitudeBinCount; ++bin)
    widths[bin] = (bin - kExactBinCount) / 2 + 3;
  return widths;
}();

uint64_t get_least_distance(unsigned bin) {
  return bin < kExactBinCount ? bin : uint64_t{2 + bin % 2} << kOffsetWidths[bin];
}

// Moves the frequent values among `distances` to bins of their own, and returns those values. A
// value that finds its hash slot occupied keeps its bin.
std::vector<uint64_t> assign_frequent_bins(std::span<const uint64_t> distances, uint8_t* bins) {
  constexpr unsigned kSlotWidth = 10;
  const auto get_slot = [](uint64_t value) {
    return value * 0x9E3779B97F4A7C15 >> (64 - kSlotWidth);
  };
  // A majority vote in each slot gives a value and a lower bound on its count.
  std::array<uint64_t, 1 << kSlotWidth> values{};
  std::array<uint32_t, 1 << kSlotWidth> counts{};
  for (const uint64_t distance : distances) {
    const size_t slot = get_slot(distance);
    values[slot] = counts[slot] == 0 ? distance : values[slot];
    counts[slot] += 2 * (values[slot] == distance) - 1;
  }
  std::vector<uint64_t> frequent;
  std::array<uint8_t, 1 << kSlotWidth> slot_bins{};
  for (size_t slot = 0; slot < values.size(); ++slot) {
    if (counts[slot] >= kMinFrequentCount && values[slot] >= kExactBinCount)
      frequent.push_back(values[slot]);
  }
  if (frequent.empty()) return frequent;
  std::ranges::sort(frequent, std::greater(),
                    [&](uint64_t value) { return std::pair(counts[get_slot(value)], value); });
  frequent.resize(std::min<size_t>(frequent.size(), kMaxBinCount - kMagnitudeBinCount));
  std::ranges::sort(frequent);
  for (unsigned bin = kMagnitudeBinCount; const uint64_t value : frequent)
    slot_bins[get_slot(value)] = bin++;
  for (const uint64_t distance : distances) {
    const size_t slot = get_slot(distance);
    const uint8_t bin = slot_bins[slot] & -(values[slot] == distance);
    *bins = std::max(*bins, bin);
    ++bins;
  }
  return frequent;
}

struct EncoderBin {
  uint32_t weight = 0;
  uint32_t start = 0;
  uint64_t reciprocal = 0;  // Turns the division of a state by `weight` into a multiplication.
};
using EncoderBins = std::array<EncoderBin, kMaxBinCount>;

// Appends the table of the bins that occur.
void write_bin_table(std::span<const uint8_t> bins, std::span<const uint64_t> frequent,
                     EncoderBins& table, std::string& output) {
  std::array<std::array<uint32_t, kMaxBinCount>, 2> partial_counts{};
  for (size_t index = 0; index < bins.size(); ++index) ++partial_counts[index % 2][bins[index]];
  std::array<uint8_t, kMaxBinCount> used_bins;
  unsigned used_count = 0;
  std::array<uint32_t, kMaxBinCount>& counts = partial_counts[0];
  for (unsigned bin = 0; bin < kMaxBinCount; ++bin) {
    counts[bin] += partial_counts[1][bin];
    used_bins[used_count] = bin;
    used_count += counts[bin] > 0;
  }
  output.push_back(static_cast<char>(used_count - 1));
  uint64_t total_count = 0;
  uint64_t previous_value = 0;
  for (unsigned index = 0, start = 0, next_bin = 0; index < used_count; ++index) {
    const unsigned bin = used_bins[index];
    total_count += counts[bin];
    const uint32_t weight =
        index + 1 + total_count * (kTotalWeight - used_count) / bins.size() - start;
    table[bin] = {weight, start, (uint64_t{1} << 48) / weight + 1};
    start += weight;
    append_varint((weight - 1) << 1 | (bin != next_bin), output);
    if (bin != next_bin) output.push_back(static_cast<char>(bin));
    next_bin = bin + 1;
    if (bin < kMagnitudeBinCount) continue;
    const uint64_t value = frequent[bin - kMagnitudeBinCount];
    append_varint(value - std::exchange(previous_value, value), output);
  }
}

// Codes `bins` in reverse with two interleaved states. `buffer` has 2 bytes per bin, and 10 more.
void write_bins(std::span<const uint8_t> bins, const EncoderBins& table, std::span<char> buffer,
                std::string& output) {
  char* const end = buffer.data() + buffer.size();
  char* next = end;
  const auto encode_bin = [&](uint8_t index, uint32_t& state) {
    const EncoderBin& bin = table[index];
    const unsigned is_full = state >> (32 - kWeightWidth) >= bin.weight;
    const auto word = static_cast<uint16_t>(state);
    std::memcpy(next - sizeof word, &word, sizeof word);
    next -= sizeof word * is_full;
    state >>= 16 * is_full;
    const auto quotient =
        static_cast<uint32_t>(__uint128_t{uint64_t{state} << 16} * bin.reciprocal >> 64);
    state += quotient * (kTotalWeight - bin.weight) + bin.start;
  };
  uint32_t even_state = kMinState;
  uint32_t odd_state = kMinState;
  size_t count = bins.size();
  if (count % 2 == 1) encode_bin(bins[--count], even_state);
  for (; count > 0; count -= 2) {
    encode_bin(bins[count - 1], odd_state);
    encode_bin(bins[count - 2], even_state);
  }
  append_value(even_state, output);
  append_value(odd_state, output);
  append_varint(end - next, output);
  output.append(next, end);
}

// The lowest `shift` bits of all `values` are equal.
void write_binned_values(std::span<const uint64_t> values, uint64_t least, int shift,
                         Binning binning, std::string& output) {
  thread_local std::vector<uint64_t> distance_buffer;
  thread_local std::vector<uint8_t> bin_buffer;
  thread_local std::vector<char> byte_buffer;
  const size_t count = values.size();
  if (distance_buffer.size() < count) {
    distance_buffer.resize(count);
    bin_buffer.resize(count);
    byte_buffer.resize(8 * count + 16);
  }
  uint64_t* const distances = distance_buffer.data();
  uint8_t* const bins = bin_buffer.data();
  uint64_t used_bits = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint64_t distance = (values[index] - least) >> shift;
    used_bits |= distance;
    distances[index] = distance;
    bins[index] = find_magnitude_bin(distance);
  }
  const bool has_offsets = used_bits >= kExactBinCount;
  std::vector<uint64_t> frequent;
  if (binning == Binning::kFrequentValues && has_offsets)
    frequent = assign_frequent_bins({distances, count}, bins);
  output.push_back(static_cast<char>(shift));
  EncoderBins table;
  write_bin_table({bins, count}, frequent, table, output);
  write_bins({bins, count}, table, byte_buffer, output);
  BitWriter offsets(byte_buffer.data());
  for (size_t index = 0; has_offsets && index < count; ++index) {
    const unsigned width = kOffsetWidths[bins[index]];
    offsets.write_bits(distances[index] & ((uint64_t{1} << width) - 1), width);
  }
  offsets.append_to(output);
}

struct DecoderBin {
  uint64_t least_value;
  uint16_t weight;
  uint16_t start;
  uint32_t offset_width;
};

struct DecoderTable {
  std::array<DecoderBin, kMaxBinCount> bins;
  std::array<uint8_t, kTotalWeight> bin_indexes;  // By the low bits of a state.
};

void read_bin_table(ByteCursor& cursor, uint64_t least, unsigned shift, DecoderTable& table) {
  const unsigned used_count = cursor.read_value<uint8_t>() + 1;
  uint64_t start = 0;
  uint64_t frequent_value = 0;
  for (unsigned index = 0, bin = 0; index < used_count; ++index, ++bin) {
    const uint64_t code = read_varint(cursor);
    const uint64_t weight = (code >> 1) + 1;
    if (code % 2 == 1) bin = cursor.read_value<uint8_t>();
    if (bin >= kMaxBinCount || weight > kTotalWeight - start)
      throw CorruptDataError("bin {} has the weight {} after {}", bin, weight, start);
    const uint64_t distance =
        bin < kMagnitudeBinCount ? get_least_distance(bin) : frequent_value += read_varint(cursor);
    table.bins[index] = {least + (distance << shift), static_cast<uint16_t>(weight),
                         static_cast<uint16_t>(start), kOffsetWidths[bin]};
    std::fill_n(&table.bin_indexes[start], weight, index);
    start += weight;
  }
  if (start != kTotalWeight) throw CorruptDataError("the weights of all bins sum to {}", start);
}

void read_binned_values(ByteCursor& cursor, uint64_t least, std::span<uint64_t> output) {
  const unsigned shift = cursor.read_value<uint8_t>() % 64;
  DecoderTable table;
  read_bin_table(cursor, least, shift, table);
  auto even_state = cursor.read_value<uint32_t>();
  auto odd_state = cursor.read_value<uint32_t>();
  const uint64_t word_size = read_varint(cursor);
  const char* words = cursor.read_bytes(word_size);
  const char* const words_end = words + word_size;
  BitReader offsets(cursor);
  const auto decode_bin = [&](uint32_t& state) -> const DecoderBin& {
    const uint32_t slot = state % kTotalWeight;
    const DecoderBin& bin = table.bins[table.bin_indexes[slot]];
    state = bin.weight * (state >> kWeightWidth) + slot - bin.start;
    // Arithmetic instead of a branch, which would be unpredictable.
    const auto width = static_cast<uint32_t>((uint64_t{state} - kMinState) >> 59 & 16);
    state = state << width | (load_value<uint32_t>(words) & ((1U << width) - 1));
    words += width / 8;
    return bin;
  };
  const auto decode_values = [&](auto get_value) {
    size_t index = 0;
    for (; index + 1 < output.size() && words <= words_end; index += 2) {
      output[index] = get_value(decode_bin(even_state));
      output[index + 1] = get_value(decode_bin(odd_state));
    }
    if (index < output.size()) output[index] = get_value(decode_bin(even_state));
  };
  if (offsets.is_empty()) {
    decode_values([](const DecoderBin& bin) { return bin.least_value; });
  } else {
    decode_values([&](const DecoderBin& bin) {
      return bin.least_value + (offsets.read_bits(bin.offset_width) << shift);
    });
  }
  if (words != words_end || even_state != kMinState || odd_state != kMinState)
    throw CorruptDataError("the bins of {} integers are malformed", output.size());
}

void write_packed_values(std::span<const uint64_t> values, uint64_t least, int shift,
                         unsigned width, std::string& output) {
  thread_local std::vector<char> buffer;
  buffer.resize(std::max(buffer.size(), 8 * values.size() + 8));
  BitWriter bits(buffer.data());
  for (const uint64_t value : values) bits.write_bits((value - least) >> shift, width);
  append_value(std::array{static_cast<uint8_t>(shift), static_cast<uint8_t>(width)}, output);
  bits.append_to(output);
}

void read_packed_values(ByteCursor& cursor, uint64_t least, std::span<uint64_t> output) {
  const unsigned shift = cursor.read_value<uint8_t>() % 64;
  const unsigned width = cursor.read_value<uint8_t>() % 64;
  BitReader bits(cursor);
  for (uint64_t& value : output) value = least + (bits.read_bits(width) << shift);
}

}  // namespace

void BitWriter::append_to(std::string& output) const {
  const size_t size = next_ - begin_ + (pending_width_ > 0);
  append_varint(size, output);
  output.append(begin_, size);
}

BitReader::BitReader(ByteCursor& cursor)
    : size_(read_varint(cursor)), bytes_(cursor.read_bytes(size_)) {}

void encode_integers(std::span<const uint64_t> values, Binning binning, std::string& output) {
  if (values.empty()) return output.push_back(0);
  uint64_t least = UINT64_MAX;
  uint64_t greatest = 0;
  uint64_t varying_bits = 0;
  for (const uint64_t first = values[0]; const uint64_t value : values) {
    least = std::min(least, value);
    greatest = std::max(greatest, value);
    varying_bits |= value ^ first;
  }
  const auto write_header = [&](SequenceType type) {
    append_varint(values.size() << 2 | static_cast<uint64_t>(type), output);
    append_varint(least, output);
  };
  if (varying_bits == 0) return write_header(SequenceType::kConstant);
  const int shift = std::countr_zero(varying_bits);
  const unsigned width = std::bit_width((greatest - least) >> shift);
  if (values.size() < kMinBinnedCount) {
    write_header(SequenceType::kVarints);
    for (const uint64_t value : values) append_varint(value - least, output);
  } else if (binning == Binning::kNone && width < 64) {
    write_header(SequenceType::kPacked);
    run_with_best_instructions([&] { write_packed_values(values, least, shift, width, output); });
  } else {
    write_header(SequenceType::kBins);
    run_with_best_instructions([&] { write_binned_values(values, least, shift, binning, output); });
  }
}

size_t decode_integers(ByteCursor& cursor, std::span<uint64_t> output) {
  const uint64_t header = read_varint(cursor);
  const uint64_t count = header >> 2;
  if (count == 0) return 0;
  if (count > output.size())
    throw CorruptDataError("a sequence has {} integers, but at most {} fit", count, output.size());
  output = output.first(count);
  const uint64_t least = read_varint(cursor);
  switch (static_cast<SequenceType>(header & 3)) {
    case SequenceType::kConstant:
      std::ranges::fill(output, least);
      return count;
    case SequenceType::kVarints:
      for (uint64_t& value : output) value = least + read_varint(cursor);
      return count;
    case SequenceType::kBins:
      run_with_best_instructions([&] { read_binned_values(cursor, least, output); });
      return count;
    case SequenceType::kPacked:
      run_with_best_instructions([&] { read_packed_values(cursor, least, output); });
  }
  return count;
}

}  // namespace flowstitch::collector
