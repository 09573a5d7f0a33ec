#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace flowstitch::router {

using ByteView = std::span<const uint8_t>;

// Requires offset + 2 <= bytes.size().
inline uint16_t read_big_endian_16(ByteView bytes, size_t offset) {
  return static_cast<uint16_t>(bytes[offset] << 8 | bytes[offset + 1]);
}

// Returns an empty view if `count` exceeds the size of `bytes`.
inline ByteView skip_bytes(ByteView bytes, size_t count) {
  return bytes.subspan(std::min(count, bytes.size()));
}

}  // namespace flowstitch::router
