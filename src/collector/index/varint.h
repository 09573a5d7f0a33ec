// Integers in groups of 7 bits, least significant first. Bit 7 marks a byte that has a successor.
#pragma once

#include <cstdint>
#include <string>

#include "common/batch/byte_io.h"

namespace flowstitch::collector {

inline constexpr size_t kMaxVarintSize = 10;

// Returns the end of the written bytes.
inline char* write_varint(uint64_t value, char* output) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

inline void append_varint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

// Throws CorruptDataError.
inline uint64_t read_varint(ByteCursor& cursor) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const uint64_t byte = cursor.read_value<uint8_t>();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) return value;
  }
  throw CorruptDataError("a varint exceeds 64 bits");
}

}  // namespace flowstitch::collector
