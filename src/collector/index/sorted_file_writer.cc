#include "collector/index/sorted_file_writer.h"

#include <algorithm>
#include <bit>
#include <cstddef>

#include "collector/index/varint.h"
#include "common/storage/object_file.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kTargetBlockBytes = 4096;
constexpr size_t kOutputBufferBytes = size_t{1} << 20;

size_t count_leading_zero_bytes(const SortKey& key) {
  if (key.high != 0) return std::countl_zero(key.high) / 8;
  return key.middle != 0 ? 8 + std::countl_zero(key.middle) / 8
                         : 16 + std::countl_zero(key.low) / 8;
}

size_t count_trailing_zero_bytes(const SortKey& key) {
  if (key.low != 0) return std::countr_zero(key.low) / 8;
  return key.middle != 0 ? 8 + std::countr_zero(key.middle) / 8
                         : 16 + std::countr_zero(key.high) / 8;
}

// Omits the first bytes that `key` shares with `previous`, and the zeros at its end.
void append_entry_head(const SortKey& key, const SortKey& previous, size_t value_size,
                       std::string& output) {
  const size_t end = sizeof key - count_trailing_zero_bytes(key);
  const size_t begin = std::min(
      end, count_leading_zero_bytes(
               {key.high ^ previous.high, key.middle ^ previous.middle, key.low ^ previous.low}));
  // The two positions replace the bytes before `begin`, and the size those from `end` on.
  std::array<char, 2 + sizeof key + kMaxVarintSize> buffer;
  const SortKey stored = swap_key_bytes(key);
  std::memcpy(&buffer[2], &stored, sizeof stored);
  buffer[begin] = static_cast<char>(begin);
  buffer[begin + 1] = static_cast<char>(end);
  output.append(&buffer[begin], write_varint(value_size, &buffer[2 + end]) - &buffer[begin]);
}

}  // namespace

void SortedFileWriter::add_to_level(size_t level, const SortKey& key, std::string_view value) {
  if (level == blocks_.size()) blocks_.emplace_back();
  OpenBlock& block = blocks_[level];
  if (!block.bytes.empty() && block.bytes.size() + value.size() > kTargetBlockBytes)
    end_block(level);
  append_entry_head(key, block.bytes.empty() ? SortKey() : block.last_key, value.size(),
                    block.bytes);
  block.bytes += value;
  block.last_key = key;
}

void SortedFileWriter::end_block(size_t level) {
  OpenBlock& block = blocks_[level];
  std::string location;
  append_varint(file_.get_size() + output_.size(), location);
  append_varint(block.bytes.size(), location);
  append_value(compute_checksum(block.bytes), location);
  output_ += block.bytes;
  block.bytes.clear();
  if (output_.size() >= kOutputBufferBytes) flush_output();
  add_to_level(level + 1, block.last_key, location);
}

void SortedFileWriter::flush_output() {
  file_.append_bytes(output_);
  output_.clear();
}

void SortedFileWriter::finish_file(std::string_view metadata) {
  end_block(0);  // So the root is never a leaf.
  for (size_t level = 1; level + 1 < blocks_.size(); ++level) end_block(level);
  std::string tail = blocks_.back().bytes;
  const SortedFileTrailer trailer{.root_level = static_cast<uint16_t>(blocks_.size() - 1),
                                  .root_size = static_cast<uint32_t>(tail.size()),
                                  .metadata_size = static_cast<uint32_t>(metadata.size())};
  tail += metadata;
  tail.append(reinterpret_cast<const char*>(&trailer), offsetof(SortedFileTrailer, checksum));
  append_value(compute_checksum(tail), tail);
  output_ += tail;
  flush_output();
  file_.finish_file();
}

}  // namespace flowstitch::collector
