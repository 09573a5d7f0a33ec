#include "collector/query/groups/group_writer.h"

#include <algorithm>
#include <bit>

namespace flowstitch::collector {
namespace {

constexpr size_t kBufferedWordCount = 1000;
constexpr unsigned kMaxDenseKeyWidth = 16;
// Above all public AS numbers. Greater keys are hashed.
constexpr uint64_t kMaxDenseKeyCount = 1 << 19;

bool is_dense_grouping(const Grouping& grouping) {
  if (grouping.keys.size() != 1 || grouping.distinct || grouping.has_estimates) return false;
  const Field field = grouping.keys[0].field;
  if (is_as_field(field)) return true;
  return get_key_width(field) <= kMaxDenseKeyWidth && !is_address_field(field) &&
         !is_constant_in_batch(field);
}

constexpr auto kAddNoValues = [](size_t, size_t, uint64_t, GroupedValues&) {};

}  // namespace

GroupWriter::GroupWriter(GroupTable& table)
    : table_(table),
      layout_(table.get_layout()),
      has_dense_key_(is_dense_grouping(layout_.get_grouping())) {}

template <typename ValueAdder>
void GroupWriter::buffer_entries(ValueAdder add_values) {
  const size_t entry_size = layout_.get_entry_size();
  size_t run_begin = 0;
  for (size_t offset = 0; offset < entries_.size(); offset += entry_size) {
    const uint64_t* entry = &entries_[offset];
    const size_t stripe = GroupTable::get_stripe(entry);
    StripeBuffer& buffer = buffers_[stripe];
    buffer.entries.insert(buffer.entries.end(), entry, entry + entry_size);
    add_values(run_begin, run_begin + entry[kFlowCountWord], buffer.entry_count++, buffer.values);
    run_begin += entry[kFlowCountWord];
    const size_t value_count = buffer.values.narrow.size() + buffer.values.wide.size();
    if (buffer.entries.size() + value_count >= kBufferedWordCount) flush_stripe(stripe);
  }
  entries_.clear();
}

void GroupWriter::add_rows(FieldReader& reader, RowSelection rows) {
  if (has_dense_key_) return add_to_dense_totals(reader, rows);
  layout_.make_entries(reader, rows, entries_);
  const std::optional<KeyField>& distinct = layout_.get_grouping().distinct;
  if (!distinct) return buffer_entries(kAddNoValues);
  if (!is_address_field(distinct->field)) {
    ValueBlock numbers;
    reader.read_key_values(*distinct, rows, numbers);
    // The lower half of an epoch number is unique within any retention period.
    const bool is_wide = get_definition(distinct->field).type == FieldType::kRouteText;
    return buffer_entries([&](size_t begin, size_t end, uint64_t index, GroupedValues& values) {
      for (; begin < end; ++begin) {
        is_wide ? values.wide.push_back({index, numbers[begin], 0})
                : values.narrow.push_back(index << 32 | (numbers[begin] & UINT32_MAX));
      }
    });
  }
  AddressBlock addresses;
  reader.read_key_addresses(*distinct, rows, addresses);
  buffer_entries([&](size_t begin, size_t end, uint64_t index, GroupedValues& values) {
    for (const NumericAddress& address : std::span(addresses).subspan(begin, end - begin)) {
      if (address.ip_version == 4) {
        values.narrow.push_back(index << 32 | address.high >> 32);
      } else {
        values.wide.push_back({index, address.high, address.low});
      }
    }
  });
}

void GroupWriter::add_totals(std::span<const KeyValue> key, const GroupTotals& totals) {
  if (!has_dense_key_ || key[0].number >= kMaxDenseKeyCount) return buffer_totals(key, totals);
  if (key[0].number >= dense_totals_.size()) dense_totals_.resize(std::bit_ceil(key[0].number + 1));
  dense_totals_[key[0].number] += totals;
}

void GroupWriter::buffer_totals(std::span<const KeyValue> key, const GroupTotals& totals) {
  layout_.append_entry(key, totals, entries_);
  buffer_entries(kAddNoValues);
}

void GroupWriter::add_to_dense_totals(FieldReader& reader, RowSelection rows) {
  ValueBlock keys;
  ValueBlock packets;
  ValueBlock bytes;
  reader.read_values(layout_.get_grouping().keys[0].field, rows, keys);
  reader.read_values(Field::kPackets, rows, packets);
  reader.read_values(Field::kBytes, rows, bytes);
  for (size_t index = 0; index < rows.size(); ++index) {
    const GroupTotals totals{1, packets[index], bytes[index]};
    if (keys[index] < dense_totals_.size()) [[likely]] {
      dense_totals_[keys[index]] += totals;
    } else {
      add_totals(std::array{KeyValue{keys[index]}}, totals);
    }
  }
}

void GroupWriter::flush_stripe(size_t stripe) {
  StripeBuffer& buffer = buffers_[stripe];
  if (buffer.entry_count == 0) return;
  group_indexes_.clear();
  table_.add_entries(stripe, buffer.entries, group_indexes_);
  table_.add_values(stripe, buffer.values, group_indexes_);
  buffer.entries.clear();
  buffer.entry_count = 0;
}

void GroupWriter::flush_buffers(std::span<GroupWriter> writers, size_t writer_index) {
  GroupWriter& writer = writers[writer_index];
  size_t key_count = 0;
  for (const GroupWriter& source : writers)
    key_count = std::max(key_count, source.dense_totals_.size());
  const size_t end = key_count * (writer_index + 1) / writers.size();
  for (size_t key = key_count * writer_index / writers.size(); key < end; ++key) {
    GroupTotals totals{};
    for (const GroupWriter& source : writers) {
      if (key < source.dense_totals_.size()) totals += source.dense_totals_[key];
    }
    if (totals.flow_count > 0) writer.buffer_totals(std::array{KeyValue{key}}, totals);
  }
  for (size_t stripe = 0; stripe < GroupTable::kStripeCount; ++stripe) writer.flush_stripe(stripe);
}

}  // namespace flowstitch::collector
