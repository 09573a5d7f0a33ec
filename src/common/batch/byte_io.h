// Unaligned little-endian reads and writes of trivially copyable values.
#pragma once

#include <bit>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/error.h"

namespace flowstitch {

static_assert(std::endian::native == std::endian::little);

// Encoded data failed a checksum or is malformed.
class CorruptDataError : public Error {
 public:
  using Error::Error;
};

// Reads element `index` of an array of Value that starts at `data`.
template <typename Value>
Value load_value(const char* data, size_t index = 0) {
  Value value;
  std::memcpy(&value, data + index * sizeof value, sizeof value);
  return value;
}

template <typename Value>
void append_value(const Value& value, std::string& output) {
  static_assert(std::has_unique_object_representations_v<Value>);
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

template <typename Value>
void append_values(const std::vector<Value>& values, std::string& output) {
  output.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value));
}

// Reads consecutive fields. Throws CorruptDataError at the end of the input.
class ByteCursor {
 public:
  explicit ByteCursor(std::string_view bytes) : bytes_(bytes) {}

  size_t get_remaining_size() const { return bytes_.size(); }

  const char* read_bytes(size_t size) {
    if (size > bytes_.size()) {
      throw CorruptDataError("a field needs {} bytes but {} remain", size, bytes_.size());
    }
    const char* data = bytes_.data();
    bytes_.remove_prefix(size);
    return data;
  }

  template <typename Value>
  Value read_value() {
    return load_value<Value>(read_bytes(sizeof(Value)));
  }

 private:
  std::string_view bytes_;
};

}  // namespace flowstitch
