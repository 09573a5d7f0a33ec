#include "collector/index/sorted_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "collector/index/varint.h"
#include "common/storage/object_file.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kMaxLeafReadBytes = size_t{256} << 10;
// Reading this many unused bytes between two leaves costs less than another request to the disk.
constexpr size_t kMaxLeafGapBytes = size_t{16} << 10;

void verify_block(std::string_view block, const BlockLocation& location) {
  if (compute_checksum(block) != location.checksum) {
    throw CorruptDataError("checksum mismatch in the block at offset {}", location.offset);
  }
}

}  // namespace

SortedFile::SortedFile(FileDescriptor file) : file_(std::move(file)) {
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
  struct stat status {};
  if (fstat(file_.get(), &status) != 0 || static_cast<size_t>(status.st_size) < sizeof trailer_) {
    throw CorruptDataError("the file has no trailer");
  }
  const uint64_t file_size = status.st_size;
  read_bytes(file_size - sizeof trailer_, sizeof trailer_, tail_);
  trailer_ = load_value<SortedFileTrailer>(tail_.data());
  const uint64_t tail_size = sizeof trailer_ + trailer_.root_size + trailer_.metadata_size;
  if (trailer_.magic != SortedFileTrailer().magic ||
      trailer_.version != SortedFileTrailer().version || tail_size > file_size ||
      tail_size > kMaxLeafReadBytes) {
    throw CorruptDataError("the trailer is invalid or has another format version");
  }
  read_bytes(file_size - tail_size, tail_size, tail_);
  verify_block({tail_.data(), tail_size - sizeof trailer_.checksum},
               {file_size - tail_size, tail_size, trailer_.checksum});
}

void SortedFile::read_bytes(uint64_t offset, size_t size, std::string& output) const {
  output.resize(size);
  if (pread(file_.get(), output.data(), size, static_cast<off_t>(offset)) != std::ssize(output)) {
    throw CorruptDataError("cannot read {} bytes at offset {}", size, offset);
  }
}

void SortedFile::add_leaves(std::string_view block, size_t level,
                            std::span<const SortKeyRange> ranges,
                            std::vector<BlockLocation>& leaves) const {
  std::string child;
  for (BlockCursor cursor(block); !ranges.empty() && cursor.read_entry();) {
    if (cursor.get_key() < ranges.front().first) continue;
    ByteCursor value(cursor.get_value());
    const BlockLocation location{read_varint(value), read_varint(value),
                                 value.read_value<uint64_t>()};
    if (level == 1) {
      leaves.push_back(location);
    } else {
      read_bytes(location.offset, location.size, child);
      verify_block(child, location);
      add_leaves(child, level - 1, ranges, leaves);
    }
    ranges = {std::ranges::upper_bound(ranges, cursor.get_key(), {}, &SortKeyRange::last),
              ranges.end()};
  }
}

std::vector<BlockLocation> SortedFile::find_leaves(std::span<const SortKeyRange> ranges) const {
  std::vector<BlockLocation> leaves;
  add_leaves({tail_.data(), trailer_.root_size}, trailer_.root_level, ranges, leaves);
  return leaves;
}

bool BlockCursor::read_entry() {
  if (bytes_.get_remaining_size() == 0) return false;
  const size_t begin = bytes_.read_value<uint8_t>();
  const size_t end = bytes_.read_value<uint8_t>();
  if (begin > end || end > sizeof key_) {
    throw CorruptDataError("a key has the bytes from {} to {}", begin, end);
  }
  std::memcpy(&stored_key_[begin], bytes_.read_bytes(end - begin), end - begin);
  std::memset(&stored_key_[end], 0, sizeof key_);
  const size_t value_size = read_varint(bytes_);
  value_ = {bytes_.read_bytes(value_size), value_size};
  key_ = swap_key_bytes(load_value<SortKey>(stored_key_.data()));
  return true;
}

std::string_view SortedFileCursor::read_leaf(size_t index) {
  const BlockLocation& leaf = leaves_[index];
  uint64_t end = leaf.offset + leaf.size;
  if (leaf.offset < buffer_offset_ || end > buffer_offset_ + buffer_.size()) {
    for (const BlockLocation& next : std::span(leaves_).subspan(index + 1)) {
      if (next.offset > end + kMaxLeafGapBytes || end >= leaf.offset + kMaxLeafReadBytes) break;
      end = next.offset + next.size;
    }
    file_.read_bytes(leaf.offset, end - leaf.offset, buffer_);
    buffer_offset_ = leaf.offset;
  }
  const std::string_view block(buffer_.data() + (leaf.offset - buffer_offset_), leaf.size);
  verify_block(block, leaf);
  return block;
}

void SortedFileCursor::verify_leaves() {
  for (size_t index = 0; index < leaves_.size(); ++index) read_leaf(index);
}

bool SortedFileCursor::read_entry() {
  while (!ranges_.empty()) {
    if (block_.read_entry()) {
      while (!ranges_.empty() && ranges_.front().last < get_key()) ranges_ = ranges_.subspan(1);
      if (!ranges_.empty() && ranges_.front().first <= get_key()) return true;
    } else if (next_leaf_ < leaves_.size()) {
      block_ = BlockCursor(read_leaf(next_leaf_++));
    } else {
      break;
    }
  }
  return false;
}

}  // namespace flowstitch::collector
