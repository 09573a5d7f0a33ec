#include "collector/merge/merged_batch.h"

#include <algorithm>
#include <numeric>

#include "common/base/invariant.h"
#include "common/batch/binary_search.h"

namespace flowstitch::collector {
namespace {

// From this many selected rows in a block, decoding a whole dictionary once beats random access.
constexpr size_t kMinRowCountForFullDecoding = kBlockSize / 8;

// `runs` marks the first row of each run, and `rows` is not empty.
void read_run_indexes(RankBitmap runs, RowSelection rows, uint64_t* output) {
  if (rows.back() - rows.front() >= rows.size()) {
    for (const uint32_t row : rows) *output++ = runs.get_rank(row + 1) - 1;
    return;
  }
  uint64_t run_index = uint64_t{runs.get_rank(rows.front())} - 1;
  for (uint32_t row = rows.front(), end = rows.back() + 1; row < end;) {
    uint64_t bits = runs.get_word(row / 64) >> row % 64;
    for (const uint32_t word_end = std::min(end, row / 64 * 64 + 64); row < word_end; ++row) {
      *output++ = run_index += bits & 1;
      bits >>= 1;
    }
  }
}

BatchColumn get_stored_column(Field field) {
  constexpr std::pair<Field, BatchColumn> kColumns[] = {
      {Field::kBytes, BatchColumn::kBytes},        {Field::kPackets, BatchColumn::kPackets},
      {Field::kSrcPort, BatchColumn::kSourcePort}, {Field::kDstPort, BatchColumn::kDestinationPort},
      {Field::kProtocol, BatchColumn::kProtocol},  {Field::kTcpFlags, BatchColumn::kTcpFlags},
      {Field::kVersion, BatchColumn::kVersion},    {Field::kFirstUs, BatchColumn::kFirstUs}};
  const auto* entry = std::ranges::find(kColumns, field, &std::pair<Field, BatchColumn>::first);
  CHECK_INVARIANT(entry != std::end(kColumns), "{} is not stored", get_field_name(field));
  return entry->second;
}

// Appends the rows in [begin, end) whose source is accepted. Each source is one run of rows.
void find_rows_by_source(const BatchReader& reader, std::span<const uint8_t> matches,
                         uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) {
  const std::string_view is_accepted(
      reinterpret_cast<const char*>(matches.data()),
      std::min<size_t>(matches.size(), reader.get_source_index(end - 1) + 1));
  for (uint32_t row = begin; row < end;) {
    const size_t source = is_accepted.find('\1', reader.get_source_index(row));
    if (source == std::string_view::npos) return;
    const auto is_before = [&](uint32_t other) { return reader.get_source_index(other) < source; };
    if (is_before(row)) row = find_partition_point(row, end - 1, is_before);
    rows.push_back(row++);
  }
}

// The large columns that only `unused_fields` need.
bool is_unused_column(BatchColumn column, std::span<const Field> unused_fields) {
  const auto are_unused = [&](Field first, Field second) {
    return std::ranges::count(unused_fields, first) > 0 &&
           std::ranges::count(unused_fields, second) > 0;
  };
  if (column == BatchColumn::kHops) return are_unused(Field::kPrevious, Field::kNext);
  return (column == BatchColumn::kFirstUs || column == BatchColumn::kDurationUs) &&
         are_unused(Field::kFirstUs, Field::kLastUs);
}

}  // namespace

MergedBatch::MergedBatch(const BatchReader& reader, const SectionReader& overlay_file,
                         size_t overlay_section, RowKind kind)
    : reader_(reader),
      overlay_file_(overlay_file),
      unread_overlay_section_(overlay_section),
      kind_(kind) {
  // A scan can wait minutes for its client, and a file that fails meanwhile would raise SIGBUS.
  reader_.enable_section_copies();
  overlay_file_.enable_section_copies();
}

const BatchOverlay* MergedBatch::get_overlay() {
  if (unread_overlay_section_) {
    const std::string_view bytes = overlay_file_.read_section(*unread_overlay_section_);
    if (!bytes.empty()) overlay_.emplace(bytes, reader_.get_record_count());
    unread_overlay_section_.reset();
  }
  return overlay_ ? &*overlay_ : nullptr;
}

void MergedBatch::select_rows(uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) {
  if (kind_ == RowKind::kFlows && get_overlay() != nullptr) {
    rows.clear();
    overlay_->get_flow_rows().visit_set_bits(begin, end,
                                             [&](uint32_t row) { rows.push_back(row); });
  } else {
    rows.resize(end - begin);
    std::iota(rows.begin(), rows.end(), begin);
  }
}

std::optional<uint64_t> MergedBatch::find_constant(Field field) const {
  if (field == Field::kEpoch) return reader_.get_info().epoch;
  if (field == Field::kRouter) return reader_.get_info().router;
  return std::nullopt;
}

void MergedBatch::select_rows_by_address(const EndpointMatches& matches, uint32_t begin,
                                         uint32_t end, std::vector<uint32_t>& rows) {
  rows.clear();
  if (!matches[0].empty()) find_rows_by_source(reader_, matches[0], begin, end, rows);
  if (const std::span<const uint8_t> is_accepted = matches[1]; !is_accepted.empty()) {
    const auto source_match_count = std::ssize(rows);
    ValueBlock indexes;
    reader_.get_column(BatchColumn::kDestinationIndex)
        .read_range(begin, end - begin, indexes.data());
    for (uint32_t offset = 0; offset < end - begin; ++offset) {
      if (indexes[offset] < is_accepted.size() && is_accepted[indexes[offset]])
        rows.push_back(begin + offset);
    }
    std::inplace_merge(rows.begin(), rows.begin() + source_match_count, rows.end());
    rows.erase(std::unique(rows.begin(), rows.end()), rows.end());
  }
  remove_secondary_rows(rows);
}

void MergedBatch::remove_secondary_rows(std::vector<uint32_t>& rows) {
  if (kind_ != RowKind::kFlows || rows.empty() || get_overlay() == nullptr) return;
  std::erase_if(rows, [&](uint32_t row) { return !overlay_->get_flow_rows().get_bit(row); });
}

std::vector<uint32_t> MergedBatch::list_changed_rows() {
  return get_overlay() != nullptr ? overlay_->list_changed_rows(get_row_count())
                                  : std::vector<uint32_t>();
}

void MergedBatch::read_column(BatchColumn column, RowSelection rows, ValueBlock& values) {
  reader_.get_column(column).read_selection(rows, values.data());
  if (kind_ == RowKind::kFlows && get_overlay() != nullptr) {
    overlay_->apply_overrides(column, rows, values.data());
  }
}

void MergedBatch::read_values(Field field, RowSelection rows, ValueBlock& values) {
  const std::span<uint64_t> output(values.data(), rows.size());
  if (const auto constant = find_constant(field)) {
    std::ranges::fill(output, *constant);
  } else if (is_address_field(field)) {
    read_address_indexes(get_endpoint(field), rows, values.data());
  } else if (is_router_field(field)) {
    read_column(BatchColumn::kHops, rows, values);
    for (const RouterId router = reader_.get_info().router; uint64_t & value : output) {
      const Context context = unpack_hops(router, value);
      value = field == Field::kPrevious ? context.previous : context.next;
    }
  } else if (field == Field::kLastUs) {
    ValueBlock durations_us;
    read_column(BatchColumn::kDurationUs, rows, durations_us);
    read_column(BatchColumn::kFirstUs, rows, values);
    std::ranges::transform(output, durations_us, output.begin(), std::plus());
  } else {
    read_column(get_stored_column(field), rows, values);
  }
}

void MergedBatch::read_address_indexes(Endpoint endpoint, RowSelection rows,
                                       uint64_t* output) const {
  if (rows.empty()) return;
  const uint64_t last_index = get_dictionary(endpoint).get_size() - 1;
  if (endpoint == Endpoint::kSource) {
    read_run_indexes(reader_.get_source_runs(), rows, output);
    if (output[0] <= last_index && output[rows.size() - 1] <= last_index) return;  // They ascend.
  } else {
    reader_.get_column(BatchColumn::kDestinationIndex).read_selection(rows, output);
  }
  for (uint64_t& index : std::span(output, rows.size())) index = std::min(index, last_index);
}

void MergedBatch::read_addresses(Endpoint endpoint, RowSelection rows, NumericAddress* output) {
  ValueBlock indexes;
  read_address_indexes(endpoint, rows, indexes.data());
  const AddressDictionary& dictionary = get_dictionary(endpoint);
  std::vector<NumericAddress>& decoded = decoded_dictionaries_[static_cast<size_t>(endpoint)];
  if (decoded.empty() && rows.size() >= kMinRowCountForFullDecoding) {
    decoded.resize(dictionary.get_size());
    dictionary.read_all(decoded.data());
  }
  if (decoded.empty()) return dictionary.gather_addresses({indexes.data(), rows.size()}, output);
  for (const uint64_t index : std::span(indexes).first(rows.size())) *output++ = decoded[index];
}

void MergedBatch::apply_states(RowSelection rows) {
  ValueBlock states;
  overlay_->get_states().read_selection(rows, states.data());
  FlowRecord record;
  for (size_t index = 0; index < rows.size(); ++index) {
    const RecordState state = unpack_record_state(states[index]);
    FlowRow& row = rows_[index];
    row.status = state.status;
    if (kind_ == RowKind::kFlows) row.unproven_bytes = overlay_->get_unproven_bytes(rows[index]);
    if (kind_ == RowKind::kFlows || state.removed_parts == 0) continue;
    reader_.read_values(rows[index], record);
    for (size_t part = 0; part < record.parts.size(); ++part) {
      if ((state.removed_parts >> part & 1) == 0) continue;
      row.merged_packets -= record.parts[part].packets;
      row.merged_bytes -= record.parts[part].bytes;
    }
  }
}

std::span<const FlowRow> MergedBatch::read_rows(RowSelection rows,
                                                std::span<const Field> unused_fields) {
  rows_.resize(rows.size());
  std::vector<NumericAddress> sources(rows.size());
  std::vector<NumericAddress> destinations(rows.size());
  read_addresses(Endpoint::kSource, rows, sources.data());
  read_addresses(Endpoint::kDestination, rows, destinations.data());
  std::array<ValueBlock, kBatchColumnCount> columns;
  for (auto index = static_cast<size_t>(BatchColumn::kSourcePort); index < columns.size();
       ++index) {
    const auto column = static_cast<BatchColumn>(index);
    if (is_unused_column(column, unused_fields)) {
      std::fill_n(columns[index].begin(), rows.size(), 0);
    } else {
      read_column(column, rows, columns[index]);
    }
  }
  const BatchInfo& info = reader_.get_info();
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto get_value = [&](BatchColumn column) {
      return columns[static_cast<size_t>(column)][index];
    };
    FlowRow& row = rows_[index];
    row.key.src_addr = sources[index].get_bytes();
    row.key.dst_addr = destinations[index].get_bytes();
    row.key.src_port = get_value(BatchColumn::kSourcePort);
    row.key.dst_port = get_value(BatchColumn::kDestinationPort);
    row.key.protocol = get_value(BatchColumn::kProtocol);
    row.key.ip_version = sources[index].ip_version;
    row.merged_packets = row.counters.packets = get_value(BatchColumn::kPackets);
    row.merged_bytes = row.counters.bytes = get_value(BatchColumn::kBytes);
    const uint64_t first_us = get_value(BatchColumn::kFirstUs);
    row.counters.first_us = static_cast<int64_t>(first_us);
    row.counters.last_us = static_cast<int64_t>(first_us + get_value(BatchColumn::kDurationUs));
    row.epoch = info.epoch;
    row.version = get_value(BatchColumn::kVersion);
    row.context = unpack_hops(info.router, get_value(BatchColumn::kHops));
    row.tcp_flags = get_value(BatchColumn::kTcpFlags);
  }
  if (get_overlay() != nullptr) apply_states(rows);
  return rows_;
}

}  // namespace flowstitch::collector
