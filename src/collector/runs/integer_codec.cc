#include "collector/runs/integer_codec.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <tuple>
#include <utility>
#include <vector>

#include "collector/index/varint.h"
#include "common/base/instruction_sets.h"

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
// Two coders alternate, because each step waits for the previous one of its coder. A state is less
// than 2^63, and exchanges a word of 32 bits with the stream at most once in a turn of three bins.
constexpr uint64_t kMinState = uint64_t{1} << 31;
constexpr size_t kTurnBinCount = 3;
constexpr size_t kRoundBinCount = 2 * kTurnBinCount;
// Frequent values are sought among one value in this many. It is odd, because requests and replies
// alternate.
constexpr size_t kVoteStep = 3;
// A value with fewer votes saves fewer bytes than its bin costs.
constexpr uint32_t kMinFrequentCount = 2;

// The least value, the greatest, and the bits that are not equal in all.
std::tuple<uint64_t, uint64_t, uint64_t> summarize_values(std::span<const uint64_t> values) {
  uint64_t least = UINT64_MAX;
  uint64_t greatest = 0;
  uint64_t varying_bits = 0;
  for (const uint64_t first = values[0]; const uint64_t value : values) {
    least = value < least ? value : least;
    greatest = value > greatest ? value : greatest;
    varying_bits |= value ^ first;
  }
  return {least, greatest, varying_bits};
}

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
  std::bitset<1 << kSlotWidth> is_listed;
  std::vector<uint16_t> listed_slots;
  for (size_t index = 0; index < distances.size(); index += kVoteStep) {
    const uint64_t distance = distances[index];
    const size_t slot = get_slot(distance);
    const uint64_t value = counts[slot] == 0 ? distance : values[slot];
    values[slot] = value;
    counts[slot] += 2 * (value == distance) - 1;
    if ((counts[slot] >= kMinFrequentCount) & !is_listed[slot]) {
      is_listed[slot] = true;
      listed_slots.push_back(slot);
    }
  }
  std::vector<uint64_t> frequent;
  std::array<uint8_t, 1 << kSlotWidth> slot_bins{};
  for (const size_t slot : listed_slots) {
    if (counts[slot] >= kMinFrequentCount && values[slot] >= kExactBinCount)
      frequent.push_back(values[slot]);
  }
  if (frequent.empty()) return frequent;
  if (frequent.size() > kMaxBinCount - kMagnitudeBinCount) {
    std::ranges::sort(frequent, std::greater(),
                      [&](uint64_t value) { return std::pair(counts[get_slot(value)], value); });
    frequent.resize(kMaxBinCount - kMagnitudeBinCount);
  }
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
  // With `shift`, it turns the division of a state by `weight` into a multiplication.
  uint64_t reciprocal;
  uint16_t shift;
  uint16_t weight;
  uint16_t other_weight;
  uint16_t bias;
};

// By weight, for a bin that starts at 0. The quotient by 1 is too small by 1, which `bias`
// corrects.
constexpr auto kEncoderBins = [] {
  std::array<EncoderBin, kTotalWeight + 1> bins{};
  bins[1] = {UINT64_MAX, 0, 1, kTotalWeight - 1, kTotalWeight - 1};
  for (uint16_t weight = 2; weight <= kTotalWeight; ++weight) {
    const uint16_t shift = std::bit_width(weight - 1U) - 1;
    bins[weight] = {static_cast<uint64_t>(((__uint128_t{1} << (shift + 64)) + weight - 1) / weight),
                    shift, weight, static_cast<uint16_t>(kTotalWeight - weight), 0};
  }
  return bins;
}();
using EncoderBins = std::array<EncoderBin, kMaxBinCount>;

// Appends the table of the bins that occur.
void write_bin_table(std::span<const uint8_t> bins, std::span<const uint64_t> frequent,
                     EncoderBins& table, std::string& output) {
  // An increment would wait for the previous one of the same bin.
  constexpr size_t kTableCount = 4;
  std::array<std::array<uint32_t, kMaxBinCount>, kTableCount> partial_counts{};
  std::array<uint32_t, kMaxBinCount>& counts = partial_counts[0];
  for (const uint8_t bin : bins.last(bins.size() % kTableCount)) ++counts[bin];
  for (size_t index = 0; index + kTableCount <= bins.size(); index += kTableCount) {
    for (size_t lane = 0; lane < kTableCount; ++lane) ++partial_counts[lane][bins[index + lane]];
  }
  for (unsigned bin = 0; bin < kMaxBinCount; ++bin)
    counts[bin] += partial_counts[1][bin] + partial_counts[2][bin] + partial_counts[3][bin];
  std::array<uint8_t, kMaxBinCount> used_bins;
  unsigned used_count = 0;
  for (unsigned bin = 0; bin < kMagnitudeBinCount + frequent.size(); ++bin) {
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
    table[bin] = kEncoderBins[weight];
    table[bin].bias += start;
    start += weight;
    append_varint((weight - 1) << 1 | (bin != next_bin), output);
    if (bin != next_bin) output.push_back(static_cast<char>(bin));
    next_bin = bin + 1;
    if (bin < kMagnitudeBinCount) continue;
    const uint64_t value = frequent[bin - kMagnitudeBinCount];
    append_varint(value - std::exchange(previous_value, value), output);
  }
}

// Codes `bins` in reverse. `buffer` has 2 bytes per bin, and 16 more.
void write_bins(std::span<const uint8_t> bins, const EncoderBins& table, std::span<char> buffer,
                std::string& output) {
  char* const end = buffer.data() + buffer.size();
  char* next = end;
  const auto emit_word_if_above = [&](uint64_t limit, uint64_t& state) {
    const uint64_t is_full = state >= limit;
    const auto word = static_cast<uint32_t>(state);
    std::memcpy(next - sizeof word, &word, sizeof word);
    next -= sizeof word * is_full;
    state >>= 32 * is_full;
  };
  const auto encode_bin = [](const EncoderBin& bin, uint64_t& state) {
    const uint64_t quotient =
        static_cast<uint64_t>(__uint128_t{state} * bin.reciprocal >> 64) >> bin.shift;
    state += quotient * bin.other_weight + bin.bias;
  };
  const auto encode_turn = [&](const uint8_t* turn, uint64_t& state) {
    const EncoderBin& first = table[turn[0]];
    const EncoderBin& second = table[turn[2]];
    const EncoderBin& third = table[turn[4]];
    emit_word_if_above(uint64_t{first.weight} * second.weight * third.weight
                           << (63 - kTurnBinCount * kWeightWidth),
                       state);
    for (const EncoderBin* bin : {&third, &second, &first}) encode_bin(*bin, state);
  };
  uint64_t even_state = kMinState;
  uint64_t odd_state = kMinState;
  // After the last round, the first coder takes one bin in each turn.
  size_t count = bins.size();
  while (count % kRoundBinCount != 0) {
    const EncoderBin& bin = table[bins[--count]];
    emit_word_if_above(uint64_t{bin.weight} << (63 - kWeightWidth), even_state);
    encode_bin(bin, even_state);
  }
  for (; count > 0; count -= kRoundBinCount) {
    encode_turn(&bins[count - kRoundBinCount + 1], odd_state);
    encode_turn(&bins[count - kRoundBinCount], even_state);
  }
  append_value(std::array{even_state, odd_state}, output);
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
  const auto get_offset = [&](size_t index) {
    return distances[index] & ((uint64_t{1} << kOffsetWidths[bins[index]]) - 1);
  };
  size_t index = has_offsets ? 0 : count;
  // Two short offsets take one write.
  for (; used_bits >> 30 == 0 && index + 1 < count; index += 2) {
    const unsigned width = kOffsetWidths[bins[index]];
    offsets.write_short_bits(get_offset(index) | get_offset(index + 1) << width,
                             width + kOffsetWidths[bins[index + 1]]);
  }
  for (; index < count; ++index) offsets.write_bits(get_offset(index), kOffsetWidths[bins[index]]);
  offsets.append_to(output);
}

constexpr size_t kFillSize = 32;

struct DecoderTable {
  // These four are by the index of a bin among those that occur.
  std::array<uint64_t, kMaxBinCount> least_values;
  std::array<uint8_t, kMaxBinCount> offset_widths;
  std::array<uint16_t, kMaxBinCount> weights;
  std::array<uint64_t, kMaxBinCount> starts;
  // By the low bits of a state. The padding allows writes of a fixed size.
  std::array<uint8_t, kTotalWeight + kFillSize> bin_indexes;
  unsigned max_offset_width = 0;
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
    table.least_values[index] = least + (distance << shift);
    table.offset_widths[index] = kOffsetWidths[bin];
    table.max_offset_width = std::max<unsigned>(table.max_offset_width, kOffsetWidths[bin]);
    table.weights[index] = weight;
    table.starts[index] = start;
    for (size_t offset = 0; offset < weight; offset += kFillSize)
      std::memset(&table.bin_indexes[start + offset], static_cast<int>(index), kFillSize);
    start += weight;
  }
  if (start != kTotalWeight) throw CorruptDataError("the weights of all bins sum to {}", start);
}

void read_binned_values(ByteCursor& cursor, uint64_t least, std::span<uint64_t> output) {
  const unsigned shift = cursor.read_value<uint8_t>() % 64;
  DecoderTable table;
  read_bin_table(cursor, least, shift, table);
  auto even_state = cursor.read_value<uint64_t>();
  auto odd_state = cursor.read_value<uint64_t>();
  const uint64_t word_size = read_varint(cursor);
  const char* words = cursor.read_bytes(word_size);
  const char* const words_end = words + word_size;
  BitReader offsets(cursor);
  const auto decode_bin = [&](uint64_t& state) {
    const uint64_t slot = state % kTotalWeight;
    const size_t bin = table.bin_indexes[slot];
    state = table.weights[bin] * (state >> kWeightWidth) + (slot - table.starts[bin]);
    return bin;
  };
  const auto refill_state = [&](uint64_t& state) {
    // Arithmetic instead of a branch, which would be unpredictable.
    const uint64_t width = (state - kMinState) >> 63 << 5;
    state = state << width | (load_value<uint64_t>(words) & ((uint64_t{1} << width) - 1));
    words += width / 8;
  };
  const auto decode_values = [&](auto get_value) {
    uint64_t* next = output.data();
    for (const uint64_t* const end = next + output.size() / kRoundBinCount * kRoundBinCount;
         next < end && words <= words_end;) {
#pragma GCC unroll 3
      for (size_t step = 0; step < kTurnBinCount; ++step) {
        *next++ = get_value(decode_bin(even_state));
        *next++ = get_value(decode_bin(odd_state));
      }
      refill_state(even_state);
      refill_state(odd_state);
    }
    while (next < output.data() + output.size() && words <= words_end) {
      *next++ = get_value(decode_bin(even_state));
      refill_state(even_state);
    }
  };
  if (offsets.is_empty()) {
    decode_values([&](size_t bin) { return table.least_values[bin]; });
  } else if (table.max_offset_width <= kMaxShortBitCount) {
    decode_values([&](size_t bin) {
      return table.least_values[bin] + (offsets.read_short_bits(table.offset_widths[bin]) << shift);
    });
  } else {
    decode_values([&](size_t bin) {
      return table.least_values[bin] + (offsets.read_bits(table.offset_widths[bin]) << shift);
    });
  }
  if (words != words_end || even_state != kMinState || odd_state != kMinState)
    throw CorruptDataError("the bins of {} integers are malformed", output.size());
}

// Packed values are dealt to this many lanes, whose words are interleaved, so that one vector
// instruction handles a value of each lane.
constexpr size_t kLaneCount = 4;
using Lanes [[gnu::vector_size(kLaneCount * sizeof(uint64_t))]] = uint64_t;

size_t count_packed_bytes(size_t value_count, unsigned width) {
  return ((value_count + kLaneCount - 1) / kLaneCount * width + 63) / 64 * sizeof(Lanes);
}

void write_packed_values(std::span<const uint64_t> values, uint64_t least, int shift,
                         unsigned width, std::string& output) {
  append_value(std::array{static_cast<uint8_t>(shift), static_cast<uint8_t>(width)}, output);
  const size_t size = count_packed_bytes(values.size(), width);
  const size_t offset = output.size();
  output.resize(offset + size + sizeof(Lanes));
  char* next = &output[offset];
  Lanes word{};
  unsigned used_width = 0;
  const auto pack_lanes = [&](const uint64_t* input) {
    Lanes lanes;
    std::memcpy(&lanes, input, sizeof lanes);
    lanes = (lanes - least) >> shift;
    word |= lanes << used_width;
    used_width += width;
    if (used_width < 64) return;
    std::memcpy(next, &word, sizeof word);
    next += sizeof word;
    used_width -= 64;
    word = lanes >> (width - used_width);
  };
  const size_t tail_size = values.size() % kLaneCount;
  for (size_t index = 0; index < values.size() - tail_size; index += kLaneCount)
    pack_lanes(&values[index]);
  if (tail_size > 0) {
    std::array<uint64_t, kLaneCount> tail;
    tail.fill(least);
    std::ranges::copy(values.last(tail_size), tail.begin());
    pack_lanes(tail.data());
  }
  std::memcpy(next, &word, sizeof word);
  output.resize(offset + size);
}

void read_packed_values(ByteCursor& cursor, uint64_t least, std::span<uint64_t> output) {
  const unsigned shift = cursor.read_value<uint8_t>() % 64;
  const unsigned width = cursor.read_value<uint8_t>() % 64;
  const char* next = cursor.read_bytes(count_packed_bytes(output.size(), width));
  const uint64_t mask = (uint64_t{1} << width) - 1;
  Lanes word{};
  unsigned unread_width = 0;  // Of `word`, whose other bits are 0.
  const auto unpack_lanes = [&](uint64_t* values) {
    Lanes lanes = word;
    if (unread_width < width) {
      std::memcpy(&word, next, sizeof word);
      next += sizeof word;
      lanes |= word << unread_width;
      word >>= width - unread_width;
      unread_width += 64;
    } else {
      word >>= width;
    }
    unread_width -= width;
    lanes = ((lanes & mask) << shift) + least;
    std::memcpy(values, &lanes, sizeof lanes);
  };
  const size_t tail_size = output.size() % kLaneCount;
  for (size_t index = 0; index < output.size() - tail_size; index += kLaneCount)
    unpack_lanes(&output[index]);
  if (tail_size == 0) return;
  std::array<uint64_t, kLaneCount> tail;
  unpack_lanes(tail.data());
  std::copy_n(tail.begin(), tail_size, output.last(tail_size).begin());
}

}  // namespace

void BitWriter::append_to(std::string& output) const {
  const size_t size = next_ - begin_ + (pending_width_ > 0);
  append_varint(size, output);
  output.append(begin_, size);
}

BitReader::BitReader(ByteCursor& cursor)
    : size_(read_varint(cursor)), bytes_(cursor.read_bytes(size_)) {}

[[gnu::noinline]] void encode_integers(std::span<const uint64_t> values, Binning binning,
                                       std::string& output) {
  if (values.empty()) return output.push_back(0);
  uint64_t least = 0;
  uint64_t greatest = 0;
  uint64_t varying_bits = 0;
  run_with_best_instructions(
      [&] { std::tie(least, greatest, varying_bits) = summarize_values(values); });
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

[[gnu::noinline]] size_t decode_integers(ByteCursor& cursor, std::span<uint64_t> output) {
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
