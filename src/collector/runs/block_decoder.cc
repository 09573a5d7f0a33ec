#include "collector/runs/block_decoder.h"

#include <algorithm>

#include "collector/runs/integer_codec.h"
#include "common/base/instruction_sets.h"
#include "common/batch/binary_search.h"
#include "common/batch/part_columns.h"

namespace flowstitch::collector {
namespace {

// The conditions of a block's rows are unpredictable, so these two functions avoid branches.
uint64_t select_value(bool condition, uint64_t if_true, uint64_t if_false) {
  return if_false ^ ((if_true ^ if_false) & make_opaque_mask(condition));
}

// The next value, which is consumed if `condition` holds and is otherwise meaningless.
uint64_t take_value_if(bool condition, const uint64_t*& sequence) {
  const uint64_t value = *sequence;
  sequence += condition;
  return value;
}

RouterId decode_hop(uint64_t code, RouterId router) {
  return code < 2 ? kNoRouter - code : router + decode_zigzag(code - 2);
}

}  // namespace

void BlockDecoder::open_block(StripeReader& stripe, uint32_t block_index, const EpochScale& scale) {
  stripe_ = &stripe;
  block_ = &stripe.get_blocks()[block_index];
  scale_ = scale;
  decoded_groups_ = 0;
}

template <auto kReader>
void BlockDecoder::run_reader(ByteCursor& cursor) {
  run_with_best_instructions([&] { (this->*kReader)(cursor); });
}

[[gnu::noinline]] void BlockDecoder::decode_group(ColumnGroup group) {
  constexpr std::array<void (BlockDecoder::*)(ByteCursor&), kColumnGroupCount> kReaders = {
      &BlockDecoder::run_reader<&BlockDecoder::read_leading_addresses>,
      &BlockDecoder::run_reader<&BlockDecoder::read_server_ports>,
      &BlockDecoder::run_reader<&BlockDecoder::read_row_types>,
      &BlockDecoder::run_reader<&BlockDecoder::read_transports>,
      &BlockDecoder::run_reader<&BlockDecoder::read_peers>,
      &BlockDecoder::run_reader<&BlockDecoder::read_epochs>,
      &BlockDecoder::run_reader<&BlockDecoder::read_counters>,
      &BlockDecoder::run_reader<&BlockDecoder::read_tcp_flags>,
      &BlockDecoder::run_reader<&BlockDecoder::read_times>,
      &BlockDecoder::run_reader<&BlockDecoder::read_contexts>,
      &BlockDecoder::run_reader<&BlockDecoder::read_merge_results>,
      &BlockDecoder::run_reader<&BlockDecoder::read_record_details>};
  ByteCursor cursor(stripe_->read_group(*block_, group));
  (this->*kReaders[static_cast<size_t>(group)])(cursor);
  decoded_groups_ |= get_group_bit(group);
}

// Each row takes at most one value of a sequence, so a malformed block cannot overrun one.
template <size_t kCount>
std::array<const uint64_t*, kCount> BlockDecoder::read_sequences(ByteCursor& cursor) {
  std::array<const uint64_t*, kCount> sequences;
  for (size_t index = 0; index < kCount; ++index) {
    decode_integers(cursor, {sequences_[index].data(), get_row_count()});
    sequences[index] = sequences_[index].data();
  }
  return sequences;
}

void BlockDecoder::read_leading_addresses(ByteCursor& cursor) {
  const size_t count = decode_integers(cursor, {sequences_[0].data(), get_row_count()});
  decode_integers(cursor, {sequences_[1].data(), count});
  NumericAddress address = block_->first_key.leading;
  for (size_t index = 0; index < count; ++index) {
    address.high += sequences_[0][index];
    address.low = sequences_[1][index];
    columns_.addresses[index] = address;
  }
  columns_.leading_count = count;
}

void BlockDecoder::read_server_ports(ByteCursor& cursor) {
  const size_t count = decode_integers(cursor, {sequences_[0].data(), get_row_count()});
  for (size_t index = 0, port = 0; index < count; ++index)
    columns_.server_ports[index] = port += sequences_[0][index];
  columns_.server_port_count = count;
}

void BlockDecoder::read_row_types(ByteCursor& cursor) {
  const auto [types] = read_sequences<1>(cursor);
  if (get_key_change(types[0]) != kNewLeading)
    throw CorruptDataError("the first row of a block has the type {}", types[0]);
  uint16_t leading_index = UINT16_MAX;
  uint16_t peer_index = kRunBlockRowCount - 1;
  for (uint32_t row = 0, row_count = get_row_count(); row < row_count; ++row) {
    const auto type = static_cast<uint8_t>(types[row]);
    columns_.types[row] = type;
    columns_.leading_indexes[row] = leading_index += get_key_change(type) >= kNewLeading;
    columns_.peer_indexes[row] = peer_index += get_key_change(type) >= kNewPeer;
  }
}

void BlockDecoder::read_transports(ByteCursor& cursor) {
  decode_groups(ColumnGroup::kRowTypes);
  auto [services, client_ports, deltas] = read_sequences<3>(cursor);
  uint64_t transport = 0;
  for (uint32_t row = 0, row_count = get_row_count(); row < row_count; ++row) {
    const KeyChange change = get_key_change(columns_.types[row]);
    const bool is_new = change >= kNewTransport;
    const uint64_t code = take_value_if(is_new, services);
    const bool is_delta = (code == 0) & (change == kNewTransport);
    const uint64_t service = select_value(code == 0, transport >> 16, code - 1);
    const uint64_t replaced = service << 16 | take_value_if(is_new & !is_delta, client_ports);
    const uint64_t advanced = transport + take_value_if(is_delta, deltas);
    transport = select_value(is_new, select_value(is_delta, advanced, replaced), transport);
    columns_.transports[row] = transport;
  }
}

void BlockDecoder::read_peers(ByteCursor& cursor) {
  decode_groups(ColumnGroup::kRowTypes);
  auto [highs, deltas, lows] = read_sequences<3>(cursor);
  const uint64_t ip_version = block_->first_key.leading.ip_version;
  uint64_t high = 0;
  for (uint32_t row = 0, row_count = get_row_count(); row < row_count; ++row) {
    const KeyChange change = get_key_change(columns_.types[row]);
    high += select_value(change == kNewPeer, take_value_if(change == kNewPeer, deltas), 0);
    high = select_value(change > kNewPeer, take_value_if(change > kNewPeer, highs), high);
    const uint32_t index = columns_.peer_indexes[row];
    columns_.addresses[index] = {ip_version, high, lows[index - kRunBlockRowCount]};
  }
}

void BlockDecoder::read_epochs(ByteCursor& cursor) {
  decode_groups(ColumnGroup::kRowTypes);
  auto [offsets, deltas] = read_sequences<2>(cursor);
  uint64_t offset = 0;
  for (uint32_t row = 0, row_count = get_row_count(); row < row_count; ++row) {
    const KeyChange change = get_key_change(columns_.types[row]);
    offset += select_value(change == kNewEpoch, take_value_if(change == kNewEpoch, deltas), 0);
    offset = select_value(change > kNewEpoch, take_value_if(change > kNewEpoch, offsets), offset);
    columns_.epoch_offsets[row] = offset;
  }
}

void BlockDecoder::read_counters(ByteCursor& cursor) {
  const uint32_t row_count = get_row_count();
  decode_integers(cursor, {columns_.packets.data(), row_count});
  auto [singles, small_quotients, large_quotients] = read_sequences<3>(cursor);
  BitReader remainders(cursor);
  std::array<uint16_t, kRunBlockRowCount> divided_rows;
  size_t divided_count = 0;
  for (uint32_t row = 0; row < row_count; ++row) {
    const bool is_single = classify_packets(columns_.packets[row]) == 0;
    columns_.bytes[row] = take_value_if(is_single, singles);
    divided_rows[divided_count] = row;
    divided_count += !is_single;
  }
  for (const size_t row : std::span(divided_rows).first(divided_count)) {
    const uint64_t divisor = get_byte_divisor(columns_.packets[row]);
    const bool is_small = classify_packets(columns_.packets[row]) == 1;
    const uint64_t quotient = select_value(is_small, take_value_if(is_small, small_quotients),
                                           take_value_if(!is_small, large_quotients));
    columns_.bytes[row] = quotient * divisor + remainders.read_bits(get_remainder_width(divisor));
  }
}

void BlockDecoder::read_tcp_flags(ByteCursor& cursor) {
  decode_groups(ColumnGroup::kRowTypes, ColumnGroup::kCounters);
  auto [singles, others, absent] = read_sequences<3>(cursor);
  uint64_t flags = 0;
  for (uint32_t row = 0, row_count = get_row_count(); row < row_count; ++row) {
    const bool has_no_flags = (get_key_change(columns_.types[row]) < kNewTransport) & (flags == 0);
    const bool is_single = columns_.packets[row] <= 1;
    flags = select_value(has_no_flags, take_value_if(has_no_flags, absent),
                         select_value(is_single, take_value_if(!has_no_flags & is_single, singles),
                                      take_value_if(!has_no_flags & !is_single, others)));
    columns_.tcp_flags[row] = flags;
  }
}

void BlockDecoder::read_times(ByteCursor& cursor) {
  decode_groups(ColumnGroup::kEpochs, ColumnGroup::kCounters);
  auto [delays, first_offsets, later_offsets, single_durations, durations] =
      read_sequences<5>(cursor);
  const uint32_t row_count = get_row_count();
  const uint64_t start_us = scale_.get_start_us(0) ^ uint64_t { 1 } << 63;
  const uint64_t epoch_us = scale_.epoch_us;
  uint64_t first_us = 0;
  for (uint32_t row = 0; row < row_count; ++row) {
    const KeyChange change = get_key_change(columns_.types[row]);
    const uint64_t code = take_value_if(change == kSameEpoch, delays);
    const bool is_delay = (change == kSameEpoch) & (code != 0);
    const bool is_first = change >= kNewTransport;
    const uint64_t offset_us = select_value(is_first, take_value_if(is_first, first_offsets),
                                            take_value_if(!is_first & !is_delay, later_offsets));
    columns_.first_us[row] = first_us =
        select_value(is_delay, first_us + code - 1,
                     start_us + columns_.epoch_offsets[row] * epoch_us + offset_us);
  }
  for (uint32_t row = 0; row < row_count; ++row) {
    const bool is_single = columns_.packets[row] <= 1;
    columns_.last_us[row] =
        columns_.first_us[row] + select_value(is_single, take_value_if(is_single, single_durations),
                                              take_value_if(!is_single, durations));
  }
}

void BlockDecoder::read_contexts(ByteCursor& cursor) {
  decode_groups(ColumnGroup::kEpochs);
  auto sequences = read_sequences<5>(cursor);
  const uint32_t row_count = get_row_count();
  DirectionHistory history;
  // A row has the hops of the latest new context of its direction.
  std::array<uint16_t, kRunBlockRowCount> context_indexes;
  std::array<RouterId, kRunBlockRowCount + 1> routers;
  uint32_t context_count = 0;
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint64_t code = *sequences[history.begin_row(columns_.types[row])]++;
    uint64_t& index = history.get_value();
    context_indexes[row] = index = select_value(code != 0, context_count, index);
    routers[context_count] = code - 1;
    context_count += code != 0;
  }
  // This loop can be vectorized.
  uint64_t* const hops = sequences_[2].data();
  for (uint32_t index = 0; index < std::max(context_count, 1U); ++index) {
    hops[index] = uint64_t{routers[index]} << 32 |
                  uint64_t{decode_hop(hops[index], routers[index])} << 16 |
                  decode_hop(sequences_[3][index], routers[index]);
  }
  std::array<uint32_t, 64> versions;
  versions.fill(cursor.read_value<uint32_t>());
  uint64_t version_changes = 0;
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint64_t packed = hops[context_indexes[row]];
    columns_.contexts[row] = unpack_hops(packed >> 32, packed);
    version_changes |= sequences_[4][row];
  }
  std::fill_n(columns_.versions.begin(), row_count, versions[0]);
  for (uint32_t row = 0; row < row_count && version_changes != 0; ++row) {
    columns_.versions[row] = versions[columns_.epoch_offsets[row] % versions.size()] +=
        decode_zigzag(sequences_[4][row]);
  }
}

void BlockDecoder::read_merge_results(ByteCursor& cursor) {
  const auto [states] = read_sequences<1>(cursor);
  uint32_t count = 0;
  for (uint32_t row = 0, row_count = get_row_count(); row < row_count; ++row) {
    const bool has_values = (states[row] & kHasMergeValuesBit) != 0;
    count += has_values;
    columns_.statuses[row] = static_cast<RecordStatus>(std::min<uint64_t>(states[row] & 3, 2));
    columns_.merge_indexes[row] = has_values * count;
  }
  columns_.merge_values.resize(count + 1);
  for (size_t field = 0; field < kMergeValueCount && count > 0; ++field) {
    const auto [values] = read_sequences<1>(cursor);
    for (uint32_t index = 0; index < count; ++index)
      columns_.merge_values[index + 1][field] = decode_zigzag(values[index]);
  }
}

void BlockDecoder::read_record_details(ByteCursor& cursor) {
  decode_groups(ColumnGroup::kTimes);
  auto sequences = read_sequences<4>(cursor);
  DirectionHistory history;
  uint32_t part_count = 0;
  for (uint32_t row = 0, row_count = get_row_count(); row < row_count; ++row) {
    const uint64_t code = *sequences[history.begin_row(columns_.types[row])]++;
    uint64_t& ttl = history.get_value();
    columns_.ttls[row] = ttl = select_value(code != 0, code - 1, ttl);
    columns_.batch_ordinals[row] = sequences_[2][row];
    columns_.part_offsets[row] = part_count;
    part_count += std::min<uint64_t>(sequences_[3][row], kMaxPartCount);
  }
  columns_.part_offsets[get_row_count()] = part_count;
  columns_.parts.resize(part_count);
  if (part_count == 0) return;
  std::array<std::vector<uint64_t>, 5> values;
  for (std::vector<uint64_t>& sequence : values) {
    sequence.resize(part_count);
    decode_integers(cursor, sequence);
  }
  for (uint32_t row = 0, index = 0; row < get_row_count(); ++row) {
    for (; index < columns_.part_offsets[row + 1]; ++index) {
      const uint64_t first_us = columns_.first_us[row] + decode_zigzag(values[2][index]);
      columns_.parts[index] = {{values[0][index], values[1][index], static_cast<int64_t>(first_us),
                                static_cast<int64_t>(first_us + values[3][index])},
                               unpack_ttl(values[4][index]),
                               unpack_lookback_level(values[4][index])};
    }
  }
}

Conversation BlockDecoder::get_conversation(uint32_t row) const {
  const NumericAddress& peer = columns_.addresses[columns_.peer_indexes[row]];
  return {columns_.addresses[columns_.leading_indexes[row]], peer.high, peer.low,
          columns_.transports[row]};
}

uint32_t BlockDecoder::find_row(const Conversation& key) {
  decode_groups(ColumnGroup::kLeadingAddresses, ColumnGroup::kTransports, ColumnGroup::kPeers);
  return find_partition_point(0, get_row_count(),
                              [&](uint32_t row) { return get_conversation(row) < key; });
}

const BlockColumns& BlockDecoder::decode_rows() {
  using enum ColumnGroup;
  if (get_order() == RunOrder::kByServer) decode_groups(kRecordDetails);
  return decode_groups(kLeadingAddresses, kTransports, kPeers, kTcpFlags, kTimes, kContexts,
                       kMergeResults);
}

void visit_stripe_blocks(const Run& run, RunOrder order, const StripeEntry& entry,
                         const std::function<void(BlockDecoder& decoder)>& visit) {
  prefetch_payload(run.get_file(), entry.offset, entry.size);
  StripeReader stripe(run.get_file(), order, entry);
  const std::vector<uint32_t> blocks = stripe.list_blocks();
  stripe.load_groups(blocks, kAllGroups);
  const auto decoder = std::make_unique_for_overwrite<BlockDecoder>();
  for (const uint32_t block : blocks) {
    decoder->open_block(stripe, block, run.get_scale());
    visit(*decoder);
  }
}

}  // namespace flowstitch::collector
