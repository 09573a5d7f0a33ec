#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "collector/runs/block_format.h"
#include "collector/runs/row_sorter.h"

namespace flowstitch::collector {

// The columns of up to kRunBlockRowCount sorted rows of one IP version.
struct BlockRows {
  template <typename Value>
  using Values = std::array<Value, kRunBlockRowCount>;

  // There must be room for them. Their details must live until the block is encoded.
  template <int kIpVersion>
  void append_rows(std::span<const SortEntry<kIpVersion>> rows, const EpochScale& scale);
  void clear_rows() {
    row_count = 0;
    details.clear();
  }
  Conversation get_conversation(size_t row) const {
    return {{ip_version, leading_highs[row], ip_version == 6 ? leading_lows[row] : 0},
            peer_highs[row],
            ip_version == 6 ? peer_lows[row] : 0,
            transports[row]};
  }

  uint64_t ip_version = 4;
  size_t row_count = 0;
  Values<uint64_t> leading_highs;
  Values<uint64_t> leading_lows;  // This column and peer_lows are unused for IPv4.
  Values<uint64_t> peer_highs;
  Values<uint64_t> peer_lows;
  Values<uint64_t> transports;
  Values<uint16_t> epoch_offsets;
  Values<uint8_t> types;  // The encoder adds the KeyChange.
  Values<uint64_t> packets;
  Values<uint64_t> bytes;
  Values<uint64_t> first_us;
  Values<uint64_t> durations_us;
  Values<uint64_t> contexts;  // Results of Context::pack.
  Values<uint32_t> versions;
  Values<uint32_t> ttls;
  Values<uint32_t> batch_ordinals;
  Values<uint8_t> tcp_flags;
  Values<uint8_t> statuses;
  std::vector<std::pair<size_t, const RowDetails*>> details;  // With their rows, ascending.
};

using EncodedGroups = std::array<std::string, kColumnGroupCount>;

// `rows` is not empty.
EncodedGroups encode_run_block(BlockRows& rows, const EncodingOptions& options);

}  // namespace flowstitch::collector
