#pragma once

#include <string>
#include <string_view>

#include "common/base/file_descriptor.h"

namespace flowstitch::client {

// A file, pipe or device to which a command appends whole messages or rows.
class OutputFile {
 public:
  // The `path` "-" is standard output. Throws InputError if `path` is unusable, and Error if a
  // later attempt may succeed.
  explicit OutputFile(const std::string& path);

  int get_descriptor() const { return descriptor_.get(); }
  // If a write fails, removes the written part of `bytes` from a regular file, and throws Error.
  void append_bytes(std::string_view bytes);
  // Returns false for an empty file, a pipe or a device.
  bool has_content() const;
  // If a regular file does not end with a newline, removes its last line or else adds the newline.
  // Throws Error.
  void end_last_line(bool must_remove);
  // Makes the content of a regular file durable. Throws Error.
  void sync_file();

 private:
  void remove_last_bytes(size_t byte_count);

  std::string name_;
  FileDescriptor descriptor_;
};

}  // namespace flowstitch::client
