#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "router/capture/byte_view.h"

namespace flowstitch::router {

// A sliding window over a file or pipe, from which records are parsed without another copy.
class InputBuffer {
 public:
  // "-" is standard input. Throws InputError.
  explicit InputBuffer(const std::string& path);
  InputBuffer(const InputBuffer&) = delete;
  InputBuffer& operator=(const InputBuffer&) = delete;
  ~InputBuffer();

  // The bytes that have been read and not consumed.
  ByteView get_bytes() const { return {storage_.data() + begin_, end_ - begin_}; }
  void consume_bytes(size_t count) { begin_ += count; }

  // Reads until get_bytes() has `count` bytes, which invalidates earlier views. Returns false if
  // the input ends first. Throws InputError.
  bool fill_to(size_t count);

  const std::string& get_name() const { return name_; }
  // The position of get_bytes() in the input.
  uint64_t get_offset() const { return read_byte_count_ - (end_ - begin_); }

 private:
  std::string name_;
  std::vector<uint8_t> storage_;
  int descriptor_;
  size_t begin_ = 0;
  size_t end_ = 0;
  uint64_t read_byte_count_ = 0;
};

}  // namespace flowstitch::router
