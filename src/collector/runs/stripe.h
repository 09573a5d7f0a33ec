// Up to kStripeBlockCount consecutive blocks of one order and IP version, after their directory.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "collector/runs/block_encoder.h"
#include "collector/runs/run_file.h"

namespace flowstitch::collector {

// Stored in the index of an order.
struct StripeEntry {
  // Both are leading addresses.
  NumericAddress first_address;
  NumericAddress last_address;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t directory_size = 0;
  uint32_t address_end = 0;  // Where the ColumnGroup::kLeadingAddresses of all blocks end.
  uint32_t port_end = 0;     // The same for ColumnGroup::kServerPorts.
  uint64_t row_count = 0;
};

// Encodes one stripe after another. It takes about 200 KB, so it belongs on the heap.
class StripeEncoder {
 public:
  explicit StripeEncoder(const EncodingOptions& options) : options_(options) {}

  // A stripe has 1 to kStripeRowCount ascending rows of one IP version. Their details must live
  // until it is finished.
  template <int kIpVersion>
  void add_rows(std::span<const SortEntry<kIpVersion>> rows) {
    while (!rows.empty()) {
      const size_t count = std::min(rows.size(), kRunBlockRowCount - rows_.row_count);
      rows_.append_rows(rows.first(count), options_.scale);
      rows = rows.subspan(count);
      if (rows_.row_count == kRunBlockRowCount) finish_block();
    }
  }
  // Sets `entry` except its offset.
  std::string finish_stripe(StripeEntry& entry);

 private:
  void finish_block();

  const EncodingOptions options_;
  BlockRows rows_;
  StripeEntry entry_;
  uint64_t previous_high_ = 0;  // Of the latest block's first leading address.
  std::string directory_;
  std::vector<EncodedGroups> blocks_;
};

struct BlockEntry {
  Conversation first_key;
  uint32_t row_count = 0;
  uint16_t min_client_port = 0;
  // By ColumnGroup, within the stripe.
  std::array<uint32_t, kColumnGroupCount> offsets{};
  std::array<uint32_t, kColumnGroupCount> sizes{};
};

// Reads the pages of one stripe as they are needed, each once. Functions throw CorruptDataError.
class StripeReader {
 public:
  // Reads the directory. `file` must outlive the reader.
  StripeReader(const RunFile& file, RunOrder order, const StripeEntry& entry);

  RunOrder get_order() const { return order_; }
  std::span<const BlockEntry> get_blocks() const { return blocks_; }
  std::vector<uint32_t> list_blocks() const;  // All indexes.

  // Start reading `groups` of the ascending `block_indexes`, or read them with few system calls.
  void prefetch_groups(std::span<const uint32_t> block_indexes, GroupMask groups) const;
  void load_groups(std::span<const uint32_t> block_indexes, GroupMask groups);
  // The result lives as long as the reader, and is followed by kDecoderPaddingSize readable bytes.
  std::string_view read_group(const BlockEntry& block, ColumnGroup group);

 private:
  // Calls `visit(offset, size)` for the united ranges of `groups`.
  template <typename Visitor>
  void visit_ranges(std::span<const uint32_t> block_indexes, GroupMask groups, Visitor visit) const;
  std::string_view load_range(uint64_t offset, uint64_t size);

  const RunFile& file_;
  const RunOrder order_;
  const StripeEntry entry_;
  std::unique_ptr<char[]> payloads_;  // Of all pages that the stripe touches.
  std::vector<bool> is_loaded_;       // By page.
  std::vector<BlockEntry> blocks_;
};

}  // namespace flowstitch::collector
