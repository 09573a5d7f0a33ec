#include "collector/runs/stripe.h"

#include <algorithm>
#include <numeric>

#include "collector/index/varint.h"
#include "collector/runs/integer_codec.h"

namespace flowstitch::collector {
namespace {

// Calls `visit(block_index, group_index)` in stored order. A section has some groups of all blocks.
// Scans of the order by server read only a few sections. In the other orders, the rows of a block
// take one read.
template <typename Visitor>
void visit_stored_groups(RunOrder order, size_t block_count, Visitor visit) {
  using enum ColumnGroup;
  constexpr GroupMask kCommonStarts = get_group_bit(kServerPorts) | get_group_bit(kRowTypes);
  constexpr GroupMask kScanStarts =
      get_group_bit(kPeers) | get_group_bit(kEpochs) | get_group_bit(kTimes);
  const GroupMask starts =
      kCommonStarts | (order == RunOrder::kByServer ? kScanStarts : 0) | (kAllGroups + 1);
  for (size_t begin = 0, end = 0; begin < kColumnGroupCount; begin = end) {
    end = begin + 1 + std::countr_zero(starts >> (begin + 1));
    for (size_t block_index = 0; block_index < block_count; ++block_index) {
      for (size_t group = begin; group < end; ++group) visit(block_index, group);
    }
  }
}

}  // namespace

void StripeEncoder::finish_block() {
  const Conversation key = rows_.get_conversation(0);
  if (blocks_.empty()) {
    entry_.first_address = key.leading;
    previous_high_ = key.leading.high;
  }
  entry_.last_address = rows_.get_conversation(rows_.row_count - 1).leading;
  entry_.row_count += rows_.row_count;
  uint16_t min_client_port = UINT16_MAX;
  for (const uint64_t transport : std::span(rows_.transports).first(rows_.row_count))
    min_client_port = std::min(min_client_port, get_client_port(transport));
  // Reversed bytes make the varints of IPv4 addresses short.
  for (const uint64_t value :
       {__builtin_bswap64(key.leading.high - previous_high_), key.leading.low,
        __builtin_bswap64(key.peer_high), key.peer_low, key.transport, uint64_t{min_client_port}})
    append_varint(value, directory_);
  previous_high_ = key.leading.high;
  for (const std::string& group : blocks_.emplace_back(encode_run_block(rows_, options_)))
    append_varint(group.size(), directory_);
  rows_.clear_rows();
}

std::string StripeEncoder::finish_stripe(StripeEntry& entry) {
  if (rows_.row_count > 0) finish_block();
  entry = std::exchange(entry_, {});
  std::string output = std::exchange(directory_, {});
  entry.size = entry.directory_size = output.size();
  for (const EncodedGroups& block : blocks_) {
    for (const std::string& group : block) entry.size += group.size();
  }
  output.reserve(entry.size);
  visit_stored_groups(options_.order, blocks_.size(), [&](size_t block_index, size_t group) {
    output += blocks_[block_index][group];
    if (group == static_cast<size_t>(ColumnGroup::kLeadingAddresses))
      entry.address_end = output.size();
    if (group == static_cast<size_t>(ColumnGroup::kServerPorts)) entry.port_end = output.size();
  });
  blocks_.clear();
  return output;
}

StripeReader::StripeReader(const RunFile& file, RunOrder order, const StripeEntry& entry)
    : file_(file), order_(order), entry_(entry) {
  if (entry.row_count - 1 >= kStripeRowCount || entry.size > file.get_size() ||
      entry.directory_size > entry.size) {
    throw CorruptDataError("a stripe has {} rows in {} bytes", entry.row_count, entry.size);
  }
  is_loaded_.resize(entry.size / kPagePayloadSize + 2);
  payloads_ = std::make_unique_for_overwrite<char[]>(is_loaded_.size() * kPagePayloadSize +
                                                     kDecoderPaddingSize);
  ByteCursor cursor(load_range(0, entry.directory_size));
  blocks_.resize((entry.row_count + kRunBlockRowCount - 1) / kRunBlockRowCount);
  NumericAddress leading = entry.first_address;
  for (uint64_t remaining_count = entry.row_count; BlockEntry & block : blocks_) {
    leading.high += __builtin_bswap64(read_varint(cursor));
    leading.low = read_varint(cursor);
    block.first_key = {leading, __builtin_bswap64(read_varint(cursor)), read_varint(cursor),
                       read_varint(cursor)};
    block.min_client_port = read_varint(cursor);
    block.row_count = std::min<uint64_t>(remaining_count, kRunBlockRowCount);
    remaining_count -= block.row_count;
    for (uint32_t& size : block.sizes) size = read_varint(cursor);
  }
  uint64_t offset = entry.directory_size;
  visit_stored_groups(order, blocks_.size(), [&](size_t block_index, size_t group) {
    blocks_[block_index].offsets[group] = offset;
    offset += blocks_[block_index].sizes[group];
  });
  if (offset != entry.size)
    throw CorruptDataError("the blocks of a stripe of {} bytes end at {}", entry.size, offset);
}

std::vector<uint32_t> StripeReader::list_blocks() const {
  std::vector<uint32_t> indexes(blocks_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

template <typename Visitor>
void StripeReader::visit_ranges(std::span<const uint32_t> block_indexes, GroupMask groups,
                                Visitor visit) const {
  uint64_t begin = 0;
  uint64_t end = 0;
  visit_stored_groups(order_, block_indexes.size(), [&](size_t index, size_t group) {
    const BlockEntry& block = blocks_[block_indexes[index]];
    if ((groups >> group & 1) == 0 || block.sizes[group] == 0) return;
    if (end == 0 || block.offsets[group] > end + kPagePayloadSize) {
      if (end > 0) visit(begin, end - begin);
      begin = block.offsets[group];
    }
    end = block.offsets[group] + block.sizes[group];
  });
  if (end > 0) visit(begin, end - begin);
}

void StripeReader::prefetch_groups(std::span<const uint32_t> block_indexes,
                                   GroupMask groups) const {
  visit_ranges(block_indexes, groups, [&](uint64_t offset, uint64_t size) {
    prefetch_payload(file_, entry_.offset + offset, size);
  });
}

void StripeReader::load_groups(std::span<const uint32_t> block_indexes, GroupMask groups) {
  visit_ranges(block_indexes, groups,
               [&](uint64_t offset, uint64_t size) { load_range(offset, size); });
}

std::string_view StripeReader::read_group(const BlockEntry& block, ColumnGroup group) {
  const auto index = static_cast<size_t>(group);
  return load_range(block.offsets[index], block.sizes[index]);
}

std::string_view StripeReader::load_range(uint64_t offset, uint64_t size) {
  offset += entry_.offset % kPagePayloadSize;
  const uint64_t end_page = (offset + size + kPagePayloadSize - 1) / kPagePayloadSize;
  for (uint64_t page = offset / kPagePayloadSize; page < end_page; ++page) {
    const uint64_t first_page = page;
    while (page < end_page && !is_loaded_[page]) ++page;
    if (page == first_page) continue;
    read_page_payloads(file_, entry_.offset / kPagePayloadSize + first_page, page - first_page,
                       &payloads_[first_page * kPagePayloadSize]);
    std::fill(is_loaded_.begin() + first_page, is_loaded_.begin() + page, true);
  }
  return {&payloads_[offset], size};
}

}  // namespace flowstitch::collector
