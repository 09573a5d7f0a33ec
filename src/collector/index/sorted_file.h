#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "collector/index/sorted_file_format.h"
#include "common/base/file_descriptor.h"
#include "common/batch/byte_io.h"

namespace flowstitch::collector {

// An open sorted file. Thread-safe. Everything in this header throws CorruptDataError, also for a
// failed read. Lists of ranges must be ascending and disjoint.
class SortedFile {
 public:
  explicit SortedFile(FileDescriptor file);

  std::string_view get_metadata() const {
    return std::string_view(tail_).substr(trailer_.root_size, trailer_.metadata_size);
  }
  // The leaves that may have keys of `ranges`, ascending.
  std::vector<BlockLocation> find_leaves(std::span<const SortKeyRange> ranges) const;
  void read_bytes(uint64_t offset, size_t size, std::string& output) const;

 private:
  void add_leaves(std::string_view block, size_t level, std::span<const SortKeyRange> ranges,
                  std::vector<BlockLocation>& leaves) const;

  FileDescriptor file_;
  SortedFileTrailer trailer_;
  std::string tail_;  // From the root block on.
};

// Iterates over the entries of one verified block.
class BlockCursor {
 public:
  explicit BlockCursor(std::string_view block = {}) : bytes_(block) {}

  // Returns false after the last entry.
  bool read_entry();
  const SortKey& get_key() const { return key_; }
  std::string_view get_value() const { return value_; }

 private:
  ByteCursor bytes_;
  std::array<char, 2 * sizeof(SortKey)> stored_key_{};  // The second half is scratch space.
  SortKey key_;
  std::string_view value_;
};

// Iterates over the entries of a file that lie in some ranges. Both must outlive the cursor.
class SortedFileCursor {
 public:
  SortedFileCursor(const SortedFile& file, std::span<const SortKeyRange> ranges)
      : file_(file), ranges_(ranges), leaves_(file.find_leaves(ranges)) {}
  SortedFileCursor(const SortedFileCursor&) = delete;

  // Reads all leaves in advance, without keeping them.
  void verify_leaves();

  // Returns false after the last entry.
  bool read_entry();
  const SortKey& get_key() const { return block_.get_key(); }
  // Valid until the next read_entry.
  std::string_view get_value() const { return block_.get_value(); }

 private:
  std::string_view read_leaf(size_t index);

  const SortedFile& file_;
  std::span<const SortKeyRange> ranges_;
  const std::vector<BlockLocation> leaves_;
  size_t next_leaf_ = 0;
  uint64_t buffer_offset_ = 0;
  std::string buffer_;
  BlockCursor block_;
};

// Calls `visit(key, value)` for each entry in `ranges`, for a caller that cannot undo those calls.
// CorruptDataError precedes the first of them. A later failure throws UnavailableError.
template <typename Visitor>
void visit_verified_entries(const SortedFile& file, std::span<const SortKeyRange> ranges,
                            Visitor visit) {
  SortedFileCursor cursor(file, ranges);
  cursor.verify_leaves();
  try {
    while (cursor.read_entry()) visit(cursor.get_key(), cursor.get_value());
  } catch (const CorruptDataError& error) {
    throw UnavailableError("a verified rollup became unreadable: {}", error.what());
  }
}

}  // namespace flowstitch::collector
