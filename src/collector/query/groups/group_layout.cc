#include "collector/query/groups/group_layout.h"

#include <algorithm>
#include <numeric>

namespace flowstitch::collector {
namespace {

GroupTotals sum_rows(FieldReader& reader, RowSelection rows) {
  const auto sum_field = [&](Field field) {
    ValueBlock values;
    reader.read_values(field, rows, values);
    return std::reduce(values.data(), values.data() + rows.size());
  };
  return {rows.size(), sum_field(Field::kPackets), sum_field(Field::kBytes)};
}

}  // namespace

// Shards of different releases exchange entries, so these widths are fixed.
unsigned get_key_width(Field field) {
  return std::max(get_definition(field).access.bit_count, 16U);
}

GroupLayout::GroupLayout(Grouping grouping, uint64_t hash_seed)
    : grouping_(std::move(grouping)), hash_seed_(hash_seed) {
  size_t word = 0;
  unsigned used_width = 64;
  for (const KeyField& key : grouping_.keys) {
    const unsigned width = get_key_width(key.field);
    if (used_width + width > 64) {
      word = entry_size_++;
      used_width = 0;
    }
    positions_.push_back({key, word, used_width, width, entry_size_});
    used_width += width;
    if (is_address_field(key.field)) entry_size_ += 2;
  }
  key_end_ = entry_size_;
  if (grouping_.has_estimates) entry_size_ += kSpreadWordCount;
}

void GroupLayout::write_key(const KeyPosition& position, FieldReader& reader, RowSelection rows,
                            uint64_t* entries) const {
  // Copies, because a store to an entry could alias the members.
  const auto [key, word, shift, width, address_word] = position;
  const size_t entry_size = entry_size_;
  if (is_address_field(key.field)) {
    AddressBlock addresses;
    reader.read_key_addresses(key, rows, addresses);
    for (size_t index = 0; index < rows.size(); ++index, entries += entry_size) {
      entries[word] |= addresses[index].ip_version << shift;
      entries[address_word] = addresses[index].high;
      entries[address_word + 1] = addresses[index].low;
    }
    return;
  }
  ValueBlock values;
  reader.read_key_values(key, rows, values);
  for (size_t index = 0; index < rows.size(); ++index, entries += entry_size) {
    entries[word] |= values[index] << shift;
  }
}

void GroupLayout::complete_entry(const GroupTotals& totals, uint64_t* entry) const {
  uint64_t hash = hash_seed_;
  for (size_t word = kFirstKeyWord; word < key_end_; ++word) hash = mix_hash(hash, entry[word]);
  entry[kHashWord] = hash;
  entry[kFlowCountWord] = totals.flow_count;
  entry[kPacketsWord] = totals.packets;
  entry[kBytesWord] = totals.bytes;
}

size_t GroupLayout::find_runs(FieldReader& reader, RowSelection rows, uint32_t* first_rows,
                              GroupTotals* totals_before) const {
  const auto is_constant = [&](const KeyField& key) {
    return reader.get_chunk().find_constant(key.field).has_value();
  };
  if (std::ranges::all_of(grouping_.keys, is_constant)) {
    first_rows[0] = rows[0];
    totals_before[0] = {};
    totals_before[1] = sum_rows(reader, rows);
    return 1;
  }
  std::array<bool, kBlockSize> is_run_start{true};
  for (const KeyField& key : grouping_.keys) {
    if (is_constant(key)) continue;
    ValueBlock values;
    reader.read_values(key.field, rows, values);
    for (size_t index = 1; index < rows.size(); ++index) {
      is_run_start[index] |= values[index] != values[index - 1];
    }
  }
  ValueBlock packets;
  ValueBlock bytes;
  reader.read_values(Field::kPackets, rows, packets);
  reader.read_values(Field::kBytes, rows, bytes);

  // Run lengths are unpredictable, so this loop keeps running totals instead of branching.
  GroupTotals totals{};
  size_t run_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    first_rows[run_count] = rows[index];
    totals_before[run_count] = totals;
    run_count += is_run_start[index];
    totals = {index + 1, totals.packets + packets[index], totals.bytes + bytes[index]};
  }
  totals_before[run_count] = totals;
  return run_count;
}

void GroupLayout::make_entries(FieldReader& reader, RowSelection rows,
                               std::vector<uint64_t>& entries) const {
  std::array<uint32_t, kBlockSize> first_rows;
  std::array<GroupTotals, kBlockSize + 1> totals_before;
  const size_t run_count = find_runs(reader, rows, first_rows.data(), totals_before.data());
  entries.assign(run_count * entry_size_, 0);
  for (const KeyPosition& position : positions_) {
    write_key(position, reader, {first_rows.data(), run_count}, entries.data());
  }
  for (size_t run = 0; run < run_count; ++run) {
    const GroupTotals& before = totals_before[run];
    const GroupTotals& after = totals_before[run + 1];
    complete_entry({after.flow_count - before.flow_count, after.packets - before.packets,
                    after.bytes - before.bytes},
                   &entries[run * entry_size_]);
  }
  if (grouping_.has_estimates) write_spreads(reader, rows, entries);
}

void GroupLayout::write_spreads(FieldReader& reader, RowSelection rows,
                                std::span<uint64_t> entries) const {
  std::array<ValueBlock, 5> columns;
  for (size_t column = 0; const Field field : {Field::kPacketLength, Field::kPackets, Field::kBytes,
                                               Field::kSampleThreshold, Field::kSampleCopies}) {
    reader.read_values(field, rows, columns[column++]);
  }
  size_t index = 0;
  const auto get_value = [&](size_t column) {
    return static_cast<double>(static_cast<int64_t>(columns[column][index]));
  };
  for (; !entries.empty(); entries = entries.subspan(entry_size_)) {
    EstimateSpread spread;
    for (const size_t end = index + entries[kFlowCountWord]; index < end; ++index)
      spread.add_packet(get_value(0), get_value(1), get_value(2), get_value(3), get_value(4));
    store_spread(spread, &entries[key_end_]);
  }
}

void GroupLayout::append_entry(std::span<const KeyValue> key, const GroupTotals& totals,
                               std::vector<uint64_t>& entries) const {
  entries.resize(entries.size() + entry_size_);
  uint64_t* entry = &entries[entries.size() - entry_size_];
  for (size_t index = 0; const KeyPosition& position : positions_) {
    const auto& [number, address] = key[index++];
    const bool is_address = is_address_field(position.key.field);
    entry[position.word] |= (is_address ? address.ip_version : number) << position.shift;
    if (!is_address) continue;
    entry[position.address_word] = address.high;
    entry[position.address_word + 1] = address.low;
  }
  complete_entry(totals, entry);
}

ResultRow GroupLayout::make_result_row(const uint64_t* entry) const {
  ResultRow result{{.counters = {entry[kPacketsWord], entry[kBytesWord]}}, {entry[kFlowCountWord]}};
  if (grouping_.has_estimates) result.derived.spread = load_spread(entry + key_end_);
  for (const auto& [key, word, shift, width, address_word] : positions_) {
    get_definition(key.field).access.set_value(entry[word] >> shift & get_width_mask(width),
                                               result);
    if (!is_address_field(key.field)) continue;
    const NumericAddress address{.high = entry[address_word], .low = entry[address_word + 1]};
    (key.field == Field::kSrcAddr ? result.row.key.src_addr : result.row.key.dst_addr) =
        address.get_bytes();
  }
  return result;
}

}  // namespace flowstitch::collector
