#include "collector/query/group_layout.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

struct RunningTotals {
  uint64_t flow_count;
  uint64_t packets;
  uint64_t bytes;
};

unsigned get_field_width(Field field) {
  if (field == Field::kEpoch) return 64;
  return field == Field::kVersion ? 32 : 16;
}

// For an address, the values are indexes into its dictionary.
void read_field(Field field, MergedBatch& batch, RowSelection rows, ValueBlock& values) {
  const BatchInfo& info = batch.get_reader().get_info();
  const auto read_column = [&](BatchColumn column) {
    batch.read_column(column, rows, values.data());
  };
  switch (field) {
    case Field::kSrcAddr:
      return batch.read_address_indexes(Endpoint::kSource, rows, values.data());
    case Field::kDstAddr:
      return batch.read_address_indexes(Endpoint::kDestination, rows, values.data());
    case Field::kSrcPort:
      return read_column(BatchColumn::kSourcePort);
    case Field::kDstPort:
      return read_column(BatchColumn::kDestinationPort);
    case Field::kProtocol:
      return read_column(BatchColumn::kProtocol);
    case Field::kTcpFlags:
      return read_column(BatchColumn::kTcpFlags);
    case Field::kVersion:
      return read_column(BatchColumn::kVersion);
    case Field::kEpoch:
      return values.fill(info.epoch);
    case Field::kRouter:
      return values.fill(info.router);
    default:
      read_column(BatchColumn::kHops);
      for (uint64_t& value : std::span(values).first(rows.size())) {
        const Context context = unpack_hops(info.router, value);
        value = field == Field::kPrevious ? context.previous : context.next;
      }
  }
}

void set_field_value(Field field, uint64_t value, FlowRow& row) {
  const auto assign_to = [&]<typename Value>(Value& target) { target = static_cast<Value>(value); };
  switch (field) {
    case Field::kEpoch:
      return assign_to(row.epoch);
    case Field::kSrcPort:
      return assign_to(row.key.src_port);
    case Field::kDstPort:
      return assign_to(row.key.dst_port);
    case Field::kProtocol:
      return assign_to(row.key.protocol);
    case Field::kTcpFlags:
      return assign_to(row.tcp_flags);
    case Field::kPrevious:
      return assign_to(row.context.previous);
    case Field::kRouter:
      return assign_to(row.context.router);
    case Field::kNext:
      return assign_to(row.context.next);
    case Field::kVersion:
      return assign_to(row.version);
    default:
      return assign_to(row.key.ip_version);
  }
}

}  // namespace

GroupLayout::GroupLayout(const Query& query, uint64_t hash_seed) : hash_seed_(hash_seed) {
  add_fields(query.group_by);
  group_size_ = entry_size_;
  if (query.distinct) add_fields({&*query.distinct, 1});
}

void GroupLayout::add_fields(std::span<const Field> fields) {
  size_t word = 0;
  unsigned used_width = 64;
  for (const Field field : fields) {
    const unsigned width = get_field_width(field);
    if (used_width + width > 64) {
      word = entry_size_++;
      used_width = 0;
    }
    positions_.push_back({field, word, used_width, width, entry_size_});
    used_width += width;
    if (is_address_field(field)) entry_size_ += 2;
  }
}

void GroupLayout::write_field(const FieldPosition& position, MergedBatch& batch, RowSelection rows,
                              uint64_t* entries) const {
  // Copies, because a store to an entry could alias the members.
  const auto [field, word, shift, width, address_word] = position;
  const size_t entry_size = entry_size_;
  if (is_address_field(field)) {
    std::array<NumericAddress, kBlockSize> addresses;
    batch.read_addresses(field == Field::kSrcAddr ? Endpoint::kSource : Endpoint::kDestination,
                         rows, addresses.data());
    for (size_t index = 0; index < rows.size(); ++index, entries += entry_size) {
      entries[word] |= addresses[index].ip_version << shift;
      entries[address_word] = addresses[index].high;
      entries[address_word + 1] = addresses[index].low;
    }
    return;
  }
  ValueBlock values;
  read_field(field, batch, rows, values);
  for (size_t index = 0; index < rows.size(); ++index, entries += entry_size) {
    entries[word] |= values[index] << shift;
  }
}

uint64_t GroupLayout::hash_entry(const uint64_t* entry) const {
  uint64_t hash = hash_seed_;
  for (size_t word = kFirstKeyWord; word < group_size_; ++word) hash = mix_hash(hash, entry[word]);
  const uint64_t group_hash = hash >> 32 << 32;
  for (size_t word = group_size_; word < entry_size_; ++word) hash = mix_hash(hash, entry[word]);
  return group_hash | (hash & UINT32_MAX);
}

void GroupLayout::make_entries(MergedBatch& batch, RowSelection rows,
                               std::vector<uint64_t>& entries) const {
  // Only the first row of each run with one key is decoded.
  std::array<bool, kBlockSize> is_run_start{true};
  for (const FieldPosition& position : positions_) {
    ValueBlock values;
    read_field(position.field, batch, rows, values);
    for (size_t index = 1; index < rows.size(); ++index) {
      is_run_start[index] |= values[index] != values[index - 1];
    }
  }
  ValueBlock packets;
  ValueBlock bytes;
  batch.read_column(BatchColumn::kPackets, rows, packets.data());
  batch.read_column(BatchColumn::kBytes, rows, bytes.data());

  // Run lengths are unpredictable, so this loop keeps running totals instead of branching.
  std::array<uint32_t, kBlockSize> first_rows;
  std::array<RunningTotals, kBlockSize + 1> totals_before;
  RunningTotals totals{};
  size_t run_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    first_rows[run_count] = rows[index];
    totals_before[run_count] = totals;
    run_count += is_run_start[index];
    totals = {index + 1, totals.packets + packets[index], totals.bytes + bytes[index]};
  }
  totals_before[run_count] = totals;

  entries.assign(run_count * entry_size_, 0);
  for (const FieldPosition& position : positions_) {
    write_field(position, batch, {first_rows.data(), run_count}, entries.data());
  }
  for (size_t run = 0; run < run_count; ++run) {
    uint64_t* entry = &entries[run * entry_size_];
    entry[kHashWord] = hash_entry(entry);
    entry[kFlowCountWord] = totals_before[run + 1].flow_count - totals_before[run].flow_count;
    entry[kPacketsWord] = totals_before[run + 1].packets - totals_before[run].packets;
    entry[kBytesWord] = totals_before[run + 1].bytes - totals_before[run].bytes;
  }
}

ResultRow GroupLayout::make_result_row(const uint64_t* entry) const {
  ResultRow result{{.counters = {entry[kPacketsWord], entry[kBytesWord]}}, {entry[kFlowCountWord]}};
  for (const auto& [field, word, shift, width, address_word] : positions_) {
    if (word >= group_size_) break;
    set_field_value(field, entry[word] >> shift & get_width_mask(width), result.row);
    if (!is_address_field(field)) continue;
    const NumericAddress address{.high = entry[address_word], .low = entry[address_word + 1]};
    (field == Field::kSrcAddr ? result.row.key.src_addr : result.row.key.dst_addr) =
        address.get_bytes();
  }
  return result;
}

}  // namespace flowstitch::collector
