#include "collector/runs/block_encoder.h"

#include <algorithm>

#include "collector/runs/integer_codec.h"
#include "common/base/instruction_sets.h"
#include "common/batch/part_columns.h"

namespace flowstitch::collector {
namespace {

using enum Binning;

// A position in a sequence, which has at most one value per row of a block.
class SequenceCursor {
 public:
  explicit SequenceCursor(uint64_t* begin) : next_(begin) {}

  void add_value(uint64_t value) { *next_++ = value; }
  void add_value_if(bool condition, uint64_t value) {
    *next_ = value;
    next_ += condition;
  }
  const uint64_t* get_end() const { return next_; }

 private:
  uint64_t* next_;
};

uint64_t encode_hop(uint64_t hop, uint64_t router) {
  return hop < kDiscardHop ? 2 + encode_zigzag(hop - router) : kNoRouter - hop;
}

// Each function writes one ColumnGroup, which the function of BlockDecoder with its name reads.
class BlockEncoder {
 public:
  BlockEncoder(BlockRows& rows, const EncodingOptions& options)
      : rows_(rows),
        row_count_(rows.row_count),
        scale_(options.scale),
        uses_bins_(options.uses_bins) {}

  void write_row_types(std::string& output) {
    const size_t row_count = row_count_;
    BlockRows& rows = rows_;
    uint64_t* const types = sequences_[0].data();
    const auto set_types = [&](auto get_low_change) {
      for (size_t row = 1; row < row_count; ++row) {
        const auto get_change = [&](const auto& column) { return column[row] ^ column[row - 1]; };
        const uint64_t leading =
            get_change(rows.leading_highs) | get_low_change(rows.leading_lows, row);
        const uint64_t peer =
            leading | get_change(rows.peer_highs) | get_low_change(rows.peer_lows, row);
        const uint64_t transport = peer | get_change(rows.transports);
        const uint64_t epoch = transport | get_change(rows.epoch_offsets);
        types[row] = rows.types[row] | 2 * (uint64_t{leading != 0} + uint64_t{peer != 0} +
                                            uint64_t{transport != 0} + uint64_t{epoch != 0});
      }
    };
    types[0] = rows.types[0] | 2 * kNewLeading;
    if (rows.ip_version == 4) {
      set_types([](const auto& /*column*/, size_t /*row*/) { return uint64_t{0}; });
    } else {
      set_types([](const auto& column, size_t row) { return column[row] ^ column[row - 1]; });
    }
    std::copy_n(types, row_count, rows.types.begin());
    append_values({types, row_count}, kFrequentValues, output);

    // Most keys are stored only where they change.
    size_t peer_count = 0;
    size_t transport_count = 0;
    for (size_t row = 0; row < row_count; ++row) {
      const KeyChange change = get_key_change(types[row]);
      new_peer_rows_[peer_count] = new_transport_rows_[transport_count] = row;
      peer_count += change >= kNewPeer;
      transport_count += change >= kNewTransport;
    }
    new_peer_count_ = peer_count;
    new_transport_count_ = transport_count;
  }

  void write_leading_addresses(std::string& output) {
    auto [highs, lows] = open_sequences<2>();
    const uint64_t low_mask = get_low_mask();
    uint64_t previous = rows_.leading_highs[0];
    for (const size_t row : get_new_peer_rows()) {
      const bool is_new = get_key_change(rows_.types[row]) == kNewLeading;
      highs.add_value_if(is_new, rows_.leading_highs[row] - previous);
      lows.add_value_if(is_new, rows_.leading_lows[row] & low_mask);
      previous = rows_.leading_highs[row];
    }
    append_sequences({{highs, kMagnitudes}, {lows, kMagnitudes}}, output);
  }

  void write_server_ports(std::string& output) {
    std::array<uint64_t, (UINT16_MAX + 1) / 64> words{};
    uint16_t previous_port = get_server_port(rows_.transports[0]) + 1;
    for (const size_t row : get_new_transport_rows()) {
      const uint16_t port = get_server_port(rows_.transports[row]);
      if (std::exchange(previous_port, port) != port) words[port / 64] |= uint64_t{1} << port % 64;
    }
    auto [increases] = open_sequences<1>();
    for (uint64_t index = 0, previous = 0; index < words.size(); ++index) {
      for (uint64_t word = words[index]; word != 0; word &= word - 1) {
        const uint64_t port = index * 64 + std::countr_zero(word);
        increases.add_value(port - std::exchange(previous, port));
      }
    }
    append_sequences({{increases, kMagnitudes}}, output);
  }

  void write_transports(std::string& output) {
    auto [services, client_ports, deltas] = open_sequences<3>();
    uint64_t previous = 0;
    for (const size_t row : get_new_transport_rows()) {
      const uint64_t transport = rows_.transports[row];
      const bool is_same_service = transport >> 16 == previous >> 16;
      const bool is_delta = is_same_service & (get_key_change(rows_.types[row]) == kNewTransport);
      services.add_value(!is_same_service * ((transport >> 16) + 1));
      client_ports.add_value_if(!is_delta, get_client_port(transport));
      deltas.add_value_if(is_delta, transport - previous);
      previous = transport;
    }
    append_sequences(
        {{services, kFrequentValues}, {client_ports, kMagnitudes}, {deltas, kMagnitudes}}, output);
  }

  void write_peers(std::string& output) {
    auto [highs, deltas, lows] = open_sequences<3>();
    const uint64_t low_mask = get_low_mask();
    uint64_t previous = 0;
    for (const size_t row : get_new_peer_rows()) {
      const uint64_t high = rows_.peer_highs[row];
      const bool is_new_leading = get_key_change(rows_.types[row]) == kNewLeading;
      highs.add_value_if(is_new_leading, high);
      deltas.add_value_if(!is_new_leading, high - previous);
      lows.add_value(rows_.peer_lows[row] & low_mask);
      previous = high;
    }
    append_sequences({{highs, kFrequentValues}, {deltas, kMagnitudes}, {lows, kMagnitudes}},
                     output);
  }

  void write_epochs(std::string& output) {
    auto [offsets, deltas] = open_sequences<2>();
    uint64_t previous = 0;
    for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      const KeyChange change = get_key_change(rows_.types[row]);
      const uint64_t offset = rows_.epoch_offsets[row];
      offsets.add_value_if(change >= kNewTransport, offset);
      deltas.add_value_if(change == kNewEpoch, offset - previous);
      previous = offset;
    }
    append_sequences({{offsets, kMagnitudes}, {deltas, kMagnitudes}}, output);
  }

  void write_counters(std::string& output) {
    auto [singles, small_quotients, large_quotients] = open_sequences<3>();
    // Most rows have one packet, and need no division.
    std::array<uint16_t, kRunBlockRowCount> divided_rows;
    size_t divided_count = 0;
    for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      const bool is_single = classify_packets(rows_.packets[row]) == 0;
      singles.add_value_if(is_single, rows_.bytes[row]);
      divided_rows[divided_count] = row;
      divided_count += !is_single;
    }
    std::array<char, 8 * (kRunBlockRowCount + 1)> buffer;
    BitWriter remainders(buffer.data());
    for (const size_t row : std::span(divided_rows).first(divided_count)) {
      const uint64_t bytes = rows_.bytes[row];
      const uint64_t divisor = get_byte_divisor(rows_.packets[row]);
      const uint64_t quotient = bytes / divisor;
      const bool is_small = classify_packets(rows_.packets[row]) == 1;
      small_quotients.add_value_if(is_small, quotient);
      large_quotients.add_value_if(!is_small, quotient);
      remainders.write_bits(bytes - quotient * divisor, get_remainder_width(divisor));
    }
    append_values({rows_.packets.data(), row_count_}, kMagnitudes, output);
    append_sequences({{singles, kFrequentValues},
                      {small_quotients, kMagnitudes},
                      {large_quotients, kMagnitudes}},
                     output);
    remainders.append_to(output);
  }

  void write_tcp_flags(std::string& output) {
    auto [singles, others, absent] = open_sequences<3>();
    uint64_t previous = 0;
    for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      // Within a conversation, the previous row shows whether the protocol has flags.
      const bool has_no_flags =
          (get_key_change(rows_.types[row]) < kNewTransport) & (previous == 0);
      const bool is_single = rows_.packets[row] <= 1;
      previous = rows_.tcp_flags[row];
      singles.add_value_if(!has_no_flags & is_single, previous);
      others.add_value_if(!has_no_flags & !is_single, previous);
      absent.add_value_if(has_no_flags, previous);
    }
    append_sequences(
        {{singles, kFrequentValues}, {others, kFrequentValues}, {absent, kFrequentValues}}, output);
  }

  void write_times(std::string& output) {
    auto [delays, first_offsets, later_offsets, single_durations, durations] = open_sequences<5>();
    const EpochScale scale = scale_;
    uint64_t previous_us = 0;
    for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      const KeyChange change = get_key_change(rows_.types[row]);
      const uint64_t first_us = rows_.first_us[row];
      const uint64_t delay_us = first_us - std::exchange(previous_us, first_us);
      const bool is_delay = (change == kSameEpoch) & (delay_us < kMaxReplyDelayUs);
      delays.add_value_if(change == kSameEpoch, is_delay * (delay_us + 1));
      // The sign bit is inverted, so that the least value is the earliest time.
      const uint64_t offset_us =
          (first_us - scale.get_start_us(rows_.epoch_offsets[row])) ^ uint64_t { 1 } << 63;
      first_offsets.add_value_if(change >= kNewTransport, offset_us);
      later_offsets.add_value_if(!is_delay & (change < kNewTransport), offset_us);
    }
    for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      const bool is_single = rows_.packets[row] <= 1;
      const uint64_t duration_us = rows_.durations_us[row];
      single_durations.add_value_if(is_single, duration_us);
      durations.add_value_if(!is_single, duration_us);
    }
    append_sequences({{delays, kMagnitudes},
                      {first_offsets, kMagnitudes},
                      {later_offsets, kMagnitudes},
                      {single_durations, kMagnitudes},
                      {durations, kMagnitudes}},
                     output);
  }

  void write_contexts(std::string& output) {
    auto [first_routers, later_routers, previous_hops, next_hops, changes] = open_sequences<5>();
    const size_t row_count = row_count_;
    DirectionHistory history;
    for (size_t row = 0; row < row_count; ++row) {
      const bool is_seen = history.begin_row(rows_.types[row]);
      const uint64_t context = rows_.contexts[row];
      // The first row of each direction is new, because no context equals the initial 0.
      const bool is_new = std::exchange(history.get_value(), context + 1) != context + 1;
      const uint64_t code = is_new * ((context >> 32) + 1);
      first_routers.add_value_if(!is_seen, code);
      later_routers.add_value_if(is_seen, code);
      previous_hops.add_value_if(is_new, context);
    }
    // This loop can be vectorized.
    uint64_t* const contexts = sequences_[2].data();
    for (size_t index = 0, count = previous_hops.get_end() - contexts; index < count; ++index) {
      const uint64_t router = contexts[index] >> 32;
      next_hops.add_value(encode_hop(contexts[index] & UINT16_MAX, router));
      contexts[index] = encode_hop(contexts[index] >> 16 & UINT16_MAX, router);
    }
    // The latest one of each epoch offset.
    std::array<uint32_t, 64> versions;
    versions.fill(rows_.versions[0]);
    for (size_t row = 0; row < row_count; ++row) {
      const uint32_t version = rows_.versions[row];
      uint32_t& latest = versions[rows_.epoch_offsets[row] % versions.size()];
      changes.add_value(encode_zigzag(uint64_t{version} - std::exchange(latest, version)));
    }
    append_sequences({{first_routers, kMagnitudes},
                      {later_routers, kMagnitudes},
                      {previous_hops, kFrequentValues},
                      {next_hops, kFrequentValues},
                      {changes, kMagnitudes}},
                     output);
    append_value(rows_.versions[0], output);
  }

  void write_merge_results(std::string& output) {
    uint64_t* const states = sequences_[0].data();
    std::copy_n(rows_.statuses.begin(), row_count_, states);
    std::vector<const MergeValues*> merge_values;
    for (const auto& [row, details] : rows_.details) {
      if (details->merge_values == MergeValues{}) continue;
      states[row] |= kHasMergeValuesBit;
      merge_values.push_back(&details->merge_values);
    }
    append_values({states, row_count_}, kMagnitudes, output);
    for (size_t index = 0; index < kMergeValueCount && !merge_values.empty(); ++index) {
      auto [codes] = open_sequences<1>();
      for (const MergeValues* values : merge_values)
        codes.add_value(encode_zigzag((*values)[index]));
      append_sequences({{codes, kMagnitudes}}, output);
    }
  }

  void write_record_details(std::string& output) {
    auto [first_ttls, later_ttls] = open_sequences<2>();
    DirectionHistory history;
    for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      const bool is_seen = history.begin_row(rows_.types[row]);
      const uint64_t ttl = rows_.ttls[row];
      const uint64_t code = (std::exchange(history.get_value(), ttl) != ttl) * (ttl + 1);
      first_ttls.add_value_if(!is_seen, code);
      later_ttls.add_value_if(is_seen, code);
    }
    append_sequences({{first_ttls, kFrequentValues}, {later_ttls, kFrequentValues}}, output);
    const std::span values(sequences_[0].data(), row_count_);
    std::copy_n(rows_.batch_ordinals.begin(), values.size(), values.begin());
    append_values(values, kMagnitudes, output);
    std::ranges::fill(values, 0);
    std::array<std::vector<uint64_t>, 5> part_values;
    for (const auto& [row, details] : rows_.details) {
      values[row] = details->parts.size();
      for (const RecordPart& part : details->parts) {
        const uint64_t first_us = part.first_us;
        part_values[0].push_back(part.packets);
        part_values[1].push_back(part.bytes);
        part_values[2].push_back(encode_zigzag(first_us - rows_.first_us[row]));
        part_values[3].push_back(part.last_us - first_us);
        part_values[4].push_back(pack_ttl(part));
      }
    }
    append_values(values, kMagnitudes, output);
    for (const std::vector<uint64_t>& column : part_values)
      encode_integers(column, &column == &part_values[4] ? kFrequentValues : kMagnitudes, output);
  }

 private:
  uint64_t get_low_mask() const { return rows_.ip_version == 6 ? UINT64_MAX : 0; }
  std::span<const uint16_t> get_new_peer_rows() const {
    return {new_peer_rows_.data(), new_peer_count_};
  }
  std::span<const uint16_t> get_new_transport_rows() const {
    return {new_transport_rows_.data(), new_transport_count_};
  }

  template <size_t kCount>
  std::array<SequenceCursor, kCount> open_sequences() {
    return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return std::array{SequenceCursor(sequences_[kIndexes].data())...};
    }
    (std::make_index_sequence<kCount>());
  }

  // The cursors are in the order of open_sequences.
  void append_sequences(std::initializer_list<std::pair<SequenceCursor, Binning>> cursors,
                        std::string& output) const {
    for (size_t index = 0; const auto& [cursor, binning] : cursors)
      append_values({sequences_[index++].data(), cursor.get_end()}, binning, output);
  }

  void append_values(std::span<const uint64_t> values, Binning binning, std::string& output) const {
    encode_integers(values, uses_bins_ ? binning : kNone, output);
  }

  BlockRows& rows_;
  const size_t row_count_;
  const EpochScale scale_;
  const bool uses_bins_;
  std::array<uint16_t, kRunBlockRowCount> new_peer_rows_;
  std::array<uint16_t, kRunBlockRowCount> new_transport_rows_;
  size_t new_peer_count_ = 0;
  size_t new_transport_count_ = 0;
  std::array<BlockValues<uint64_t>, 5> sequences_;
};

}  // namespace

template <int kIpVersion>
void BlockRows::append_rows(std::span<const SortEntry<kIpVersion>> rows, const EpochScale& scale) {
  ip_version = kIpVersion;
  const uint64_t biased_start_us = scale.get_start_us(0) - ShortCounters::kBiasUs;
  const uint64_t epoch_us = scale.epoch_us;
  size_t row = std::exchange(row_count, row_count + rows.size());
  for (const SortEntry<kIpVersion>& entry : rows) {
    const auto words = entry.key.words;
    const RowValues values = *entry.values;
    if constexpr (kIpVersion == 4) {
      leading_highs[row] = words[0] >> 32 << 32;
      peer_highs[row] = words[0] << 32;
    } else {
      leading_highs[row] = words[0];
      leading_lows[row] = words[1];
      peer_highs[row] = words[2];
      peer_lows[row] = words[3];
    }
    const auto epoch_offset = static_cast<uint16_t>(words.back() >> 1);
    transports[row] = words.back() >> 17;
    epoch_offsets[row] = epoch_offset;
    types[row] = (words.back() & kReplyBit) | values.is_secondary * kSecondaryBit;
    contexts[row] = Context{values.previous, values.router, values.next}.pack();
    versions[row] = values.version;
    ttls[row] = values.ttl;
    tcp_flags[row] = values.tcp_flags;
    statuses[row] = values.status;
    if (values.has_details) [[unlikely]] {
      const Counters& counters = values.details->counters;
      packets[row] = counters.packets;
      bytes[row] = counters.bytes;
      first_us[row] = counters.first_us;
      durations_us[row] = counters.last_us - first_us[row];
      batch_ordinals[row] = values.details->batch_ordinal;
      details.emplace_back(row, values.details);
    } else {
      packets[row] = values.counters.packets;
      bytes[row] = values.counters.bytes;
      first_us[row] = biased_start_us + epoch_offset * epoch_us + values.counters.biased_first_us;
      durations_us[row] = values.counters.duration_us;
      batch_ordinals[row] = values.batch_ordinal;
    }
    ++row;
  }
}

template void BlockRows::append_rows(std::span<const SortEntry<4>>, const EpochScale&);
template void BlockRows::append_rows(std::span<const SortEntry<6>>, const EpochScale&);

EncodedGroups encode_run_block(BlockRows& rows, const EncodingOptions& options) {
  using enum ColumnGroup;
  EncodedGroups groups;
  BlockEncoder encoder(rows, options);
  // One function for all groups would be twice as slow.
  const auto write_group = [&]<auto kWriter>(ColumnGroup group) {
    run_with_best_instructions([&] { (encoder.*kWriter)(groups[static_cast<size_t>(group)]); });
  };
  write_group.operator()<&BlockEncoder::write_row_types>(kRowTypes);
  write_group.operator()<&BlockEncoder::write_leading_addresses>(kLeadingAddresses);
  write_group.operator()<&BlockEncoder::write_server_ports>(kServerPorts);
  write_group.operator()<&BlockEncoder::write_transports>(kTransports);
  write_group.operator()<&BlockEncoder::write_peers>(kPeers);
  write_group.operator()<&BlockEncoder::write_epochs>(kEpochs);
  write_group.operator()<&BlockEncoder::write_counters>(kCounters);
  write_group.operator()<&BlockEncoder::write_tcp_flags>(kTcpFlags);
  write_group.operator()<&BlockEncoder::write_times>(kTimes);
  write_group.operator()<&BlockEncoder::write_contexts>(kContexts);
  write_group.operator()<&BlockEncoder::write_merge_results>(kMergeResults);
  if (options.order == RunOrder::kByServer)
    write_group.operator()<&BlockEncoder::write_record_details>(kRecordDetails);
  return groups;
}

}  // namespace flowstitch::collector
