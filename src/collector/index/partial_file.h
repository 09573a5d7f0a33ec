#pragma once

#include <string>
#include <string_view>

#include "common/base/file_descriptor.h"

namespace flowstitch::collector {

// Streams a file to disk under a temporary name. Functions throw Error.
class PartialFile {
 public:
  // Only one writer of `path` may exist at a time.
  explicit PartialFile(std::string path);
  ~PartialFile();

  uint64_t get_size() const { return size_; }
  void append_bytes(std::string_view bytes);
  void sync_content();
  // Replaces `path`.
  void finish_file();

 private:
  const std::string path_;
  const std::string partial_path_;
  const FileDescriptor file_;
  uint64_t size_ = 0;
};

}  // namespace flowstitch::collector
