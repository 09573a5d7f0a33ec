#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "collector/runs/run.h"

namespace flowstitch::collector {

// The decoded values of a block, by row unless stated otherwise.
struct BlockColumns {
  Counters get_counters(uint32_t row) const {
    return {packets[row], bytes[row], static_cast<int64_t>(first_us[row]),
            static_cast<int64_t>(last_us[row])};
  }
  const MergeValues& get_merge_values(uint32_t row) const {
    return merge_values[merge_indexes[row]];
  }
  // Empty for a record with one part.
  std::span<const RecordPart> get_parts(uint32_t row) const {
    return {parts.data() + part_offsets[row], parts.data() + part_offsets[row + 1]};
  }

  // The distinct leading addresses, and from kRunBlockRowCount on the peer of each pair.
  std::array<NumericAddress, 2 * kRunBlockRowCount> addresses;
  uint32_t leading_count = 0;
  BlockValues<uint16_t> server_ports;  // Distinct and ascending.
  uint32_t server_port_count = 0;

  BlockValues<uint8_t> types;
  // Both are indexes into `addresses`, and belong to ColumnGroup::kRowTypes.
  BlockValues<uint16_t> leading_indexes;
  BlockValues<uint16_t> peer_indexes;
  BlockValues<uint64_t> transports;
  BlockValues<uint16_t> epoch_offsets;
  BlockValues<uint64_t> packets;
  BlockValues<uint64_t> bytes;
  BlockValues<uint8_t> tcp_flags;
  BlockValues<uint64_t> first_us;
  BlockValues<uint64_t> last_us;
  BlockValues<Context> contexts;
  BlockValues<uint32_t> versions;
  BlockValues<RecordStatus> statuses;
  BlockValues<uint16_t> merge_indexes;
  std::vector<MergeValues> merge_values;  // The first is all zero.
  BlockValues<uint32_t> ttls;
  BlockValues<uint32_t> batch_ordinals;
  std::array<uint32_t, kRunBlockRowCount + 1> part_offsets;
  std::vector<RecordPart> parts;
};

// Decodes the column groups of one block at a time, as they are needed. It takes about 400 KB, so
// it belongs on the heap. Functions throw CorruptDataError.
class BlockDecoder {
 public:
  // `stripe` must live until the next call.
  void open_block(StripeReader& stripe, uint32_t block_index, const EpochScale& scale);

  const BlockEntry& get_block() const { return *block_; }
  uint32_t get_row_count() const { return block_->row_count; }
  RunOrder get_order() const { return stripe_->get_order(); }
  const EpochScale& get_scale() const { return scale_; }
  GroupMask get_decoded_groups() const { return decoded_groups_; }

  // The columns of `groups`, and of those decoded earlier, are valid in the result.
  template <typename... Groups>
  const BlockColumns& decode_groups(Groups... groups) {
    (((decoded_groups_ & get_group_bit(groups)) == 0 ? decode_group(groups) : void()), ...);
    return columns_;
  }

  // Requires the addresses and transports.
  Conversation get_conversation(uint32_t row) const;
  // The first row whose conversation is not less than `key`, or the row count.
  uint32_t find_row(const Conversation& key);
  // Decodes all groups that have values of the rows.
  const BlockColumns& decode_rows();

 private:
  using Sequence = BlockValues<uint64_t>;

  void decode_group(ColumnGroup group);
  template <auto kReader>
  void run_reader(ByteCursor& cursor);
  // Decodes kCount sequences, and returns their first values.
  template <size_t kCount>
  std::array<const uint64_t*, kCount> read_sequences(ByteCursor& cursor);
  void read_leading_addresses(ByteCursor& cursor);
  void read_server_ports(ByteCursor& cursor);
  void read_row_types(ByteCursor& cursor);
  void read_transports(ByteCursor& cursor);
  void read_peers(ByteCursor& cursor);
  void read_epochs(ByteCursor& cursor);
  void read_counters(ByteCursor& cursor);
  void read_tcp_flags(ByteCursor& cursor);
  void read_times(ByteCursor& cursor);
  void read_contexts(ByteCursor& cursor);
  void read_merge_results(ByteCursor& cursor);
  void read_record_details(ByteCursor& cursor);

  StripeReader* stripe_ = nullptr;
  const BlockEntry* block_ = nullptr;
  EpochScale scale_;
  GroupMask decoded_groups_ = 0;
  BlockColumns columns_;
  std::array<Sequence, 5> sequences_;
};

// Reads all of a stripe, and passes a decoder on each of its blocks.
void visit_stripe_blocks(const Run& run, RunOrder order, const StripeEntry& entry,
                         const std::function<void(BlockDecoder& decoder)>& visit);

}  // namespace flowstitch::collector
