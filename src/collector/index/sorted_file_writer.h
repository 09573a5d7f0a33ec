#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "collector/index/partial_file.h"
#include "collector/index/sorted_file_format.h"

namespace flowstitch::collector {

// Streams a sorted file to disk. `path` is replaced only by finish_file. The file is not synced,
// because a reader detects any lost block. Functions throw Error.
class SortedFileWriter {
 public:
  // Only one writer of `path` may exist at a time.
  explicit SortedFileWriter(std::string path) : file_(std::move(path)) {}

  // Keys must ascend strictly.
  void add_entry(const SortKey& key, std::string_view value) { add_to_level(0, key, value); }
  void finish_file(std::string_view metadata);

 private:
  struct OpenBlock {
    std::string_view get_bytes() const { return {buffer.data(), size}; }

    std::string buffer;
    size_t size = 0;
    SortKey last_key;
  };

  void add_to_level(size_t level, const SortKey& key, std::string_view value);
  void end_block(size_t level);
  void flush_output();

  PartialFile file_;
  std::deque<OpenBlock> blocks_{1};  // By level.
  std::string output_;
};

}  // namespace flowstitch::collector
