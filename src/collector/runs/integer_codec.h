// Compresses short sequences of integers to about their entropy. Each value is a bin, coded with
// rANS, and an offset within that bin. See docs/formats/run.md.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>

#include "common/batch/byte_io.h"

namespace flowstitch::collector {

// The decoders may load this many bytes past the end of their input.
inline constexpr size_t kDecoderPaddingSize = 16;

enum class Binning {
  kNone,            // One width for all values. It takes a fifth of the time.
  kMagnitudes,      // Bins by the logarithm of the distance from the least value.
  kFrequentValues,  // Also gives each frequent value a bin of its own.
};

void encode_integers(std::span<const uint64_t> values, Binning binning, std::string& output);
// Returns the number of values. Throws CorruptDataError, also if `output` is too short.
size_t decode_integers(ByteCursor& cursor, std::span<uint64_t> output);

// Maps 0, -1, 1, -2 to 0, 1, 2, 3.
inline uint64_t encode_zigzag(uint64_t value) { return value << 1 ^ -(value >> 63); }
inline uint64_t decode_zigzag(uint64_t code) { return code >> 1 ^ -(code & 1); }

// One load or store of a word holds this many bits at any position.
inline constexpr unsigned kMaxShortBitCount = 56;

// Packs values of 0 to 63 bits, least significant bit first.
class BitWriter {
 public:
  // `buffer` must have room for the result and 8 further bytes.
  explicit BitWriter(char* buffer) : begin_(buffer), next_(buffer) {}

  // `value` must be less than 2^width.
  void write_bits(uint64_t value, unsigned width) {
    if (width > kMaxShortBitCount) [[unlikely]] {
      write_short_bits(value & UINT32_MAX, 32);
      return write_short_bits(value >> 32, width - 32);
    }
    write_short_bits(value, width);
  }
  // Appends the byte count as a varint, and the bytes.
  void append_to(std::string& output) const;

  // For at most kMaxShortBitCount bits.
  void write_short_bits(uint64_t value, unsigned width) {
    pending_ |= value << pending_width_;
    pending_width_ += width;
    std::memcpy(next_, &pending_, sizeof pending_);
    next_ += pending_width_ / 8;
    pending_ >>= pending_width_ & ~7U;
    pending_width_ %= 8;
  }

 private:
  char* begin_;
  char* next_;
  uint64_t pending_ = 0;
  unsigned pending_width_ = 0;
};

// Reads the output of BitWriter::append_to. Bits past its end have unspecified values.
class BitReader {
 public:
  // Throws CorruptDataError.
  explicit BitReader(ByteCursor& cursor);

  bool is_empty() const { return size_ == 0; }
  // For at most kMaxShortBitCount bits.
  uint64_t read_short_bits(size_t width) {
    const uint64_t bits =
        load_value<uint64_t>(bytes_ + std::min(position_ / 8, size_)) >> position_ % 8;
    position_ += width;
    return bits & ((uint64_t{1} << width) - 1);
  }
  uint64_t read_bits(unsigned width) {
    const char* bytes = bytes_ + std::min(position_ / 8, size_);
    const unsigned shift = position_ % 8;
    position_ += width;
    uint64_t bits = load_value<uint64_t>(bytes) >> shift;
    if (width > kMaxShortBitCount) [[unlikely]]
      bits |= load_value<uint64_t>(bytes, 1) << 1 << (63 - shift);
    return bits & ((uint64_t{1} << width) - 1);
  }

 private:
  size_t size_;
  const char* bytes_;
  size_t position_ = 0;
};

}  // namespace flowstitch::collector
