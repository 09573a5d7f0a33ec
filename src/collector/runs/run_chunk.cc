#include "collector/runs/run_chunk.h"

#include <algorithm>

#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

// The index of a row's address in BlockColumns::addresses.
class AddressSelector {
 public:
  AddressSelector(const BlockColumns& columns, RunOrder order, Endpoint endpoint)
      : types_(columns.types.data()),
        indexes_{columns.leading_indexes.data(), columns.peer_indexes.data()} {
    // The destination of a request is the server.
    if ((endpoint == Endpoint::kSource) != (order == RunOrder::kByClient))
      std::swap(indexes_[0], indexes_[1]);
  }

  uint16_t get_index(uint32_t row) const { return indexes_[types_[row] & kReplyBit][row]; }

 private:
  const uint8_t* types_;
  std::array<const uint16_t*, 2> indexes_;  // By kReplyBit.
};

uint16_t get_port(const BlockColumns& columns, uint32_t row, Endpoint endpoint) {
  const bool is_server = (columns.types[row] & kReplyBit) == (endpoint == Endpoint::kSource);
  return columns.transports[row] >> (24 * is_server);
}

}  // namespace

void RunChunk::select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) {
  rows.assign(std::ranges::lower_bound(rows_, begin), std::ranges::lower_bound(rows_, end));
}

void RunChunk::read_stored_values(Field field, RowSelection rows, uint64_t* output) {
  using enum ColumnGroup;
  const BlockColumns& columns = decoder_.decode_groups();
  const auto read_column = [&](ColumnGroup group, auto get_value) {
    decoder_.decode_groups(group);
    std::ranges::transform(rows, output, get_value);
  };
  switch (field) {
    case Field::kEpoch:
      return read_column(kEpochs, [&, first = decoder_.get_scale().first_epoch](uint32_t row) {
        return first + columns.epoch_offsets[row];
      });
    case Field::kSrcAddr:
    case Field::kDstAddr: {
      const AddressSelector selector(columns, decoder_.get_order(), get_endpoint(field));
      return read_column(kRowTypes, [&](uint32_t row) { return selector.get_index(row); });
    }
    case Field::kSrcPort:
      return read_column(kTransports,
                         [&](uint32_t row) { return get_port(columns, row, Endpoint::kSource); });
    case Field::kDstPort:
      return read_column(kTransports, [&](uint32_t row) {
        return get_port(columns, row, Endpoint::kDestination);
      });
    case Field::kProtocol:
      return read_column(kTransports,
                         [&](uint32_t row) { return get_protocol(columns.transports[row]); });
    case Field::kTcpFlags:
      return read_column(kTcpFlags, [&](uint32_t row) { return columns.tcp_flags[row]; });
    case Field::kPrevious:
      return read_column(kContexts, [&](uint32_t row) { return columns.contexts[row].previous; });
    case Field::kRouter:
      return read_column(kContexts, [&](uint32_t row) { return columns.contexts[row].router; });
    case Field::kNext:
      return read_column(kContexts, [&](uint32_t row) { return columns.contexts[row].next; });
    case Field::kVersion:
      return read_column(kContexts, [&](uint32_t row) { return columns.versions[row]; });
    case Field::kPackets:
      return read_column(kCounters, [&](uint32_t row) { return columns.packets[row]; });
    case Field::kBytes:
      return read_column(kCounters, [&](uint32_t row) { return columns.bytes[row]; });
    case Field::kFirstUs:
      return read_column(kTimes, [&](uint32_t row) { return columns.first_us[row]; });
    case Field::kLastUs:
      return read_column(kTimes, [&](uint32_t row) { return columns.last_us[row]; });
    default:
      CHECK_INVARIANT(false, "{} is not stored", get_field_name(field));
  }
}

void RunChunk::convert_to_record_values(Field field, RowSelection rows, uint64_t* values) {
  if (field != Field::kTcpFlags && field < Field::kPackets) return;
  const BlockColumns& columns = decoder_.decode_groups(ColumnGroup::kMergeResults);
  for (const uint32_t row : rows) {
    const MergeValues& differences = columns.merge_values[columns.merge_indexes[row]];
    uint64_t& value = *values++;
    if (field == Field::kTcpFlags) value ^= differences[kToggledFlags];
    if (field == Field::kPackets) value -= differences[kAddedPackets];
    if (field == Field::kBytes) value -= differences[kAddedBytes];
    if (field == Field::kFirstUs) value += differences[kEarlierFirstUs];
    if (field == Field::kLastUs) value -= differences[kLaterLastUs];
  }
}

void RunChunk::read_values(Field field, RowSelection rows, ValueBlock& values) {
  read_stored_values(field, rows, values.data());
  if (kind_ == RowKind::kRecords) convert_to_record_values(field, rows, values.data());
}

void RunChunk::read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) {
  const BlockColumns& columns =
      decoder_.decode_groups(ColumnGroup::kLeadingAddresses, ColumnGroup::kPeers);
  const AddressSelector selector(columns, decoder_.get_order(), endpoint);
  for (const uint32_t row : rows) *output++ = columns.addresses[selector.get_index(row)];
}

void RunChunk::apply_merge_results(RowSelection rows) {
  const BlockColumns& columns = decoder_.decode_groups(ColumnGroup::kMergeResults);
  for (size_t index = 0; index < rows.size(); ++index) {
    FlowRow& row = flow_rows_[index];
    const MergeValues& values = columns.merge_values[columns.merge_indexes[rows[index]]];
    row.status = columns.statuses[rows[index]];
    if (kind_ == RowKind::kFlows) {
      row.merged_packets = row.counters.packets;
      row.merged_bytes = row.counters.bytes;
      row.unproven_bytes = values[kUnprovenBytes];
      continue;
    }
    row.counters = get_record_counters(row.counters, values);
    row.tcp_flags ^= values[kToggledFlags];
    const bool is_duplicate = row.status == RecordStatus::kDuplicate;
    row.merged_packets =
        is_duplicate ? values[kRemovedPackets] : row.counters.packets - values[kRemovedPackets];
    row.merged_bytes =
        is_duplicate ? values[kRemovedBytes] : row.counters.bytes - values[kRemovedBytes];
  }
}

std::span<const FlowRow> RunChunk::read_rows(RowSelection rows,
                                             std::span<const Field> unused_fields) {
  using enum ColumnGroup;
  const BlockColumns& columns =
      decoder_.decode_groups(kLeadingAddresses, kTransports, kPeers, kEpochs, kTcpFlags, kContexts);
  const bool has_times = std::ranges::count(unused_fields, Field::kFirstUs) == 0 ||
                         std::ranges::count(unused_fields, Field::kLastUs) == 0;
  if (has_times) decoder_.decode_groups(kTimes);
  const AddressSelector sources(columns, decoder_.get_order(), Endpoint::kSource);
  const AddressSelector destinations(columns, decoder_.get_order(), Endpoint::kDestination);
  flow_rows_.resize(rows.size());
  for (size_t index = 0; const uint32_t row : rows) {
    const NumericKey key{
        columns.addresses[sources.get_index(row)], columns.addresses[destinations.get_index(row)],
        get_port(columns, row, Endpoint::kSource), get_port(columns, row, Endpoint::kDestination),
        get_protocol(columns.transports[row])};
    flow_rows_[index++] = {.key = key.get_flow_key(),
                           .counters = {columns.packets[row], columns.bytes[row],
                                        static_cast<int64_t>(has_times ? columns.first_us[row] : 0),
                                        static_cast<int64_t>(has_times ? columns.last_us[row] : 0)},
                           .epoch = decoder_.get_scale().first_epoch + columns.epoch_offsets[row],
                           .version = columns.versions[row],
                           .context = columns.contexts[row],
                           .tcp_flags = columns.tcp_flags[row]};
  }
  apply_merge_results(rows);
  return flow_rows_;
}

}  // namespace flowstitch::collector
