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

constexpr size_t kMaxEntryHeadSize = 2 + sizeof(SortKey) + kMaxVarintSize;

// Omits the first bytes that `key` shares with `previous`, and the zeros at its end. It shifts them
// out in registers, because an unaligned load of bytes that were just stored would stall.
char* write_sort_key(const SortKey& key, const SortKey& previous, char* output) {
  const size_t end = sizeof key - count_trailing_zero_bytes(key);
  const size_t begin = std::min(
      end, count_leading_zero_bytes(
               {key.high ^ previous.high, key.middle ^ previous.middle, key.low ^ previous.low}));
  *output++ = static_cast<char>(begin);
  *output++ = static_cast<char>(end);
  const std::array<uint64_t, 7> words = {key.high, key.middle, key.low};
  for (size_t index = 0; index < 3; ++index) {
    const __uint128_t pair =
        __uint128_t{words[begin / 8 + index]} << 64 | words[begin / 8 + index + 1];
    const uint64_t word = htobe64(static_cast<uint64_t>(pair << begin % 8 * 8 >> 64));
    std::memcpy(output + index * sizeof word, &word, sizeof word);
  }
  return output + (end - begin);
}

}  // namespace

void SortedFileWriter::add_to_level(size_t level, const SortKey& key, std::string_view value) {
  if (level > 0 && level == blocks_.size()) blocks_.emplace_back();
  OpenBlock& block = level == 0 ? blocks_.front() : blocks_[level];
  if (block.size > 0 && block.size + value.size() > kTargetBlockBytes) end_block(level);
  if (const size_t size = block.size + kMaxEntryHeadSize + value.size(); block.buffer.size() < size)
    block.buffer.resize(2 * size);
  char* const begin = block.buffer.data();
  char* next =
      write_sort_key(key, block.size == 0 ? SortKey() : block.last_key, begin + block.size);
  block.size = std::ranges::copy(value, write_varint(value.size(), next)).out - begin;
  block.last_key = key;
}

void SortedFileWriter::end_block(size_t level) {
  OpenBlock& block = blocks_[level];
  std::string location;
  append_varint(file_.get_size() + output_.size(), location);
  append_varint(block.size, location);
  append_value(compute_checksum(block.get_bytes()), location);
  output_ += block.get_bytes();
  block.size = 0;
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
  std::string tail(blocks_.back().get_bytes());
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
