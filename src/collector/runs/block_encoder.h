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
  BlockValues<uint64_t> leading_highs;
  BlockValues<uint64_t> leading_lows;  // This column and peer_lows are unused for IPv4.
  BlockValues<uint64_t> peer_highs;
  BlockValues<uint64_t> peer_lows;
  BlockValues<uint64_t> transports;
  BlockValues<uint16_t> epoch_offsets;
  BlockValues<uint8_t> types;  // The encoder adds the KeyChange.
  BlockValues<uint64_t> packets;
  BlockValues<uint64_t> bytes;
  BlockValues<uint64_t> first_us;
  BlockValues<uint64_t> durations_us;
  BlockValues<uint64_t> contexts;  // Results of Context::pack.
  BlockValues<uint32_t> versions;
  BlockValues<uint32_t> ttls;
  BlockValues<uint32_t> batch_ordinals;
  BlockValues<uint8_t> tcp_flags;
  BlockValues<uint8_t> statuses;
  std::vector<std::pair<size_t, const RowDetails*>> details;  // With their rows, ascending.
};

using EncodedGroups = std::array<std::string, kColumnGroupCount>;

// `rows` is not empty.
EncodedGroups encode_run_block(BlockRows& rows, const EncodingOptions& options);

}  // namespace flowstitch::collector
