#include "collector/runs/block_encoder.h"

#include <algorithm>

#include "collector/runs/integer_codec.h"
#include "common/batch/part_columns.h"

namespace flowstitch::collector {
namespace {

using enum Binning;

constexpr size_t kRowPrefetchDistance = 12;

// At most one value per row of a block.
class SequenceWriter {
 public:
  void add_value(uint64_t value) { values_[size_++] = value; }
  void add_value_if(bool condition, uint64_t value) {
    values_[size_] = value;
    size_ += condition;
  }
  // Leaves the sequence empty.
  void append_to(Binning binning, std::string& output) {
    encode_integers({values_.data(), std::exchange(size_, 0)}, binning, output);
  }

 private:
  uint32_t size_ = 0;
  std::array<uint64_t, kRunBlockRowCount + 1> values_;
};

uint64_t encode_hop(RouterId hop, RouterId router) {
  const uint64_t code = 2 + encode_zigzag(uint64_t{hop} - router);
  return is_router(hop) ? code : kNoRouter - hop;
}

// Each function writes one ColumnGroup, which the function of BlockDecoder with its name reads.
class BlockEncoder {
 public:
  BlockEncoder(std::span<const RunRow* const> rows, const EncodingOptions& options)
      : rows_(rows), scale_(options.scale), uses_bins_(options.uses_bins) {}

  void write_row_types(std::string& output) {
    const RunRow* previous = rows_[0];
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (index + kRowPrefetchDistance < rows_.size()) {
        const auto* next = reinterpret_cast<const char*>(rows_[index + kRowPrefetchDistance]);
        for (const size_t offset : {size_t{0}, size_t{64}, sizeof(RunRow) - 1})
          __builtin_prefetch(next + offset);
      }
      const RunRow& row = *rows_[index];
      const Conversation& key = row.conversation;
      const Conversation& other = previous->conversation;
      const uint64_t leading = (key.leading.high ^ other.leading.high) |
                               (key.leading.low ^ other.leading.low) | (index == 0);
      const uint64_t peer =
          leading | (key.peer_high ^ other.peer_high) | (key.peer_low ^ other.peer_low);
      const uint64_t transport = peer | (key.transport ^ other.transport);
      const uint64_t epoch = transport | (row.epoch_offset ^ previous->epoch_offset);
      const unsigned change = (leading != 0) + (peer != 0) + (transport != 0) + (epoch != 0);
      types_[index] = 2 * change | row.is_reply * kReplyBit | row.is_secondary * kSecondaryBit;
      sequences_[0].add_value(types_[index]);
      previous = &row;
    }
    flush_sequences({kFrequentValues}, output);
  }

  void write_leading_addresses(std::string& output) {
    NumericAddress previous = rows_[0]->conversation.leading;
    visit_rows([&](const RunRow& row, uint8_t type) {
      const NumericAddress& address = row.conversation.leading;
      const bool is_new = get_key_change(type) == kNewLeading;
      sequences_[0].add_value_if(is_new, address.high - previous.high);
      sequences_[1].add_value_if(is_new, address.low);
      previous = address;
    });
    flush_sequences({kMagnitudes, kMagnitudes}, output);
  }

  void write_server_ports(std::string& output) {
    std::array<uint64_t, (UINT16_MAX + 1) / 64> words{};
    for (const RunRow* row : rows_) {
      const uint16_t port = get_server_port(row->conversation.transport);
      words[port / 64] |= uint64_t{1} << port % 64;
    }
    for (uint64_t index = 0, previous = 0; index < words.size(); ++index) {
      for (uint64_t word = words[index]; word != 0; word &= word - 1) {
        const uint64_t port = index * 64 + std::countr_zero(word);
        sequences_[0].add_value(port - std::exchange(previous, port));
      }
    }
    flush_sequences({kMagnitudes}, output);
  }

  void write_transports(std::string& output) {
    uint64_t previous = 0;
    visit_rows([&](const RunRow& row, uint8_t type) {
      const uint64_t transport = row.conversation.transport;
      const KeyChange change = get_key_change(type);
      const bool is_same_service = transport >> 16 == previous >> 16;
      const bool is_delta = is_same_service & (change == kNewTransport);
      sequences_[0].add_value_if(change >= kNewTransport,
                                 !is_same_service * ((transport >> 16) + 1));
      sequences_[1].add_value_if((change >= kNewTransport) & !is_delta, get_client_port(transport));
      sequences_[2].add_value_if(is_delta, transport - previous);
      previous = transport;
    });
    flush_sequences({kFrequentValues, kMagnitudes, kMagnitudes}, output);
  }

  void write_peers(std::string& output) {
    uint64_t previous_high = 0;
    visit_rows([&](const RunRow& row, uint8_t type) {
      const Conversation& key = row.conversation;
      const KeyChange change = get_key_change(type);
      sequences_[0].add_value_if(change == kNewLeading, key.peer_high);
      sequences_[1].add_value_if(change == kNewPeer, key.peer_high - previous_high);
      sequences_[2].add_value_if(change >= kNewPeer, key.peer_low);
      previous_high = key.peer_high;
    });
    flush_sequences({kFrequentValues, kMagnitudes, kMagnitudes}, output);
  }

  void write_epochs(std::string& output) {
    uint64_t previous = 0;
    visit_rows([&](const RunRow& row, uint8_t type) {
      const KeyChange change = get_key_change(type);
      sequences_[0].add_value_if(change >= kNewTransport, row.epoch_offset);
      sequences_[1].add_value_if(change == kNewEpoch, row.epoch_offset - previous);
      previous = row.epoch_offset;
    });
    flush_sequences({kMagnitudes, kMagnitudes}, output);
  }

  void write_counters(std::string& output) {
    std::array<char, 8 * (kRunBlockRowCount + 1)> buffer;
    BitWriter remainders(buffer.data());
    visit_rows([&](const RunRow& row, uint8_t /*type*/) {
      const Counters& counters = row.counters;
      const uint64_t divisor = get_byte_divisor(counters.packets);
      sequences_[0].add_value(counters.packets);
      sequences_[1 + classify_packets(counters.packets)].add_value(counters.bytes / divisor);
      remainders.write_bits(counters.bytes % divisor, get_remainder_width(divisor));
    });
    flush_sequences({kMagnitudes, kFrequentValues, kMagnitudes, kMagnitudes}, output);
    remainders.append_to(output);
  }

  void write_tcp_flags(std::string& output) {
    uint64_t previous = 0;
    visit_rows([&](const RunRow& row, uint8_t type) {
      // Within a conversation, the previous row shows whether the protocol has flags.
      const bool has_no_flags = (get_key_change(type) < kNewTransport) & (previous == 0);
      sequences_[has_no_flags ? 2 : row.counters.packets > 1].add_value(row.tcp_flags);
      previous = row.tcp_flags;
    });
    flush_sequences({kFrequentValues, kFrequentValues, kFrequentValues}, output);
  }

  void write_times(std::string& output) {
    uint64_t previous_us = 0;
    visit_rows([&](const RunRow& row, uint8_t type) {
      const KeyChange change = get_key_change(type);
      const uint64_t first_us = row.counters.first_us;
      const uint64_t delay_us = first_us - std::exchange(previous_us, first_us);
      const bool is_delay = (change == kSameEpoch) & (delay_us < kMaxReplyDelayUs);
      sequences_[0].add_value_if(change == kSameEpoch, is_delay * (delay_us + 1));
      // The sign bit is inverted, so that the least value is the earliest time.
      sequences_[1 + (change < kNewTransport)].add_value_if(
          !is_delay, (first_us - scale_.get_start_us(row.epoch_offset)) ^ uint64_t{1} << 63);
      sequences_[3 + (row.counters.packets > 1)].add_value(row.counters.last_us - first_us);
    });
    flush_sequences({kMagnitudes, kMagnitudes, kMagnitudes, kMagnitudes, kMagnitudes}, output);
  }

  void write_contexts(std::string& output) {
    DirectionHistory history;
    std::array<uint32_t, 64> versions{};  // The latest one of each epoch offset.
    visit_rows([&](const RunRow& row, uint8_t type) {
      const unsigned is_seen = history.begin_row(type);
      const Context& context = row.context;
      const bool is_new = std::exchange(history.get_value(), context.pack()) != context.pack();
      sequences_[is_seen].add_value(is_new * (context.router + uint64_t{1}));
      sequences_[2].add_value_if(is_new, encode_hop(context.previous, context.router));
      sequences_[3].add_value_if(is_new, encode_hop(context.next, context.router));
      uint32_t& version = versions[row.epoch_offset % versions.size()];
      sequences_[4].add_value(
          encode_zigzag(uint64_t{row.version} - std::exchange(version, row.version)));
    });
    flush_sequences({kMagnitudes, kMagnitudes, kFrequentValues, kFrequentValues, kMagnitudes},
                    output);
  }

  void write_merge_results(std::string& output) {
    std::vector<const MergeValues*> merge_values;
    for (const RunRow* row : rows_) {
      const bool has_values = row->details && row->details->merge_values != MergeValues{};
      sequences_[0].add_value(static_cast<uint64_t>(row->status) | has_values * kHasMergeValuesBit);
      if (has_values) merge_values.push_back(&row->details->merge_values);
    }
    flush_sequences({kMagnitudes}, output);
    for (size_t index = 0; index < kMergeValueCount && !merge_values.empty(); ++index) {
      for (const MergeValues* values : merge_values)
        sequences_[0].add_value(encode_zigzag((*values)[index]));
      flush_sequences({kMagnitudes}, output);
    }
  }

  void write_record_details(std::string& output) {
    DirectionHistory history;
    std::array<std::vector<uint64_t>, 5> part_values;
    visit_rows([&](const RunRow& row, uint8_t type) {
      const unsigned is_seen = history.begin_row(type);
      const bool is_new = std::exchange(history.get_value(), row.ttl) != row.ttl;
      sequences_[is_seen].add_value(is_new * (row.ttl + uint64_t{1}));
      sequences_[2].add_value(row.batch_ordinal);
      sequences_[3].add_value(row.details ? row.details->parts.size() : 0);
      if (!row.details) return;
      for (const RecordPart& part : row.details->parts) {
        const uint64_t first_us = part.first_us;
        part_values[0].push_back(part.packets);
        part_values[1].push_back(part.bytes);
        part_values[2].push_back(encode_zigzag(first_us - row.counters.first_us));
        part_values[3].push_back(part.last_us - first_us);
        part_values[4].push_back(pack_ttl(part));
      }
    });
    flush_sequences({kFrequentValues, kFrequentValues, kMagnitudes, kMagnitudes}, output);
    for (const std::vector<uint64_t>& values : part_values)
      encode_integers(values, &values == &part_values[4] ? kFrequentValues : kMagnitudes, output);
  }

 private:
  template <typename Visitor>
  void visit_rows(Visitor visit) const {
    for (size_t index = 0; const RunRow* row : rows_) visit(*row, types_[index++]);
  }

  // Appends as many of sequences_ as there are `binnings`.
  void flush_sequences(std::initializer_list<Binning> binnings, std::string& output) {
    for (size_t index = 0; const Binning binning : binnings)
      sequences_[index++].append_to(uses_bins_ ? binning : kNone, output);
  }

  const std::span<const RunRow* const> rows_;
  const EpochScale scale_;
  const bool uses_bins_;
  std::array<uint8_t, kRunBlockRowCount> types_;
  std::array<SequenceWriter, 5> sequences_;
};

}  // namespace

EncodedGroups encode_run_block(std::span<const RunRow* const> rows,
                               const EncodingOptions& options) {
  using enum ColumnGroup;
  EncodedGroups groups;
  const auto get_output = [&](ColumnGroup group) -> std::string& {
    return groups[static_cast<size_t>(group)];
  };
  BlockEncoder encoder(rows, options);
  encoder.write_row_types(get_output(kRowTypes));
  encoder.write_leading_addresses(get_output(kLeadingAddresses));
  encoder.write_server_ports(get_output(kServerPorts));
  encoder.write_transports(get_output(kTransports));
  encoder.write_peers(get_output(kPeers));
  encoder.write_epochs(get_output(kEpochs));
  encoder.write_counters(get_output(kCounters));
  encoder.write_tcp_flags(get_output(kTcpFlags));
  encoder.write_times(get_output(kTimes));
  encoder.write_contexts(get_output(kContexts));
  encoder.write_merge_results(get_output(kMergeResults));
  if (options.order == RunOrder::kByServer)
    encoder.write_record_details(get_output(kRecordDetails));
  return groups;
}

}  // namespace flowstitch::collector
