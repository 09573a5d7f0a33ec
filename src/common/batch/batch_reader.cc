#include "common/batch/batch_reader.h"

#include <numeric>

namespace flowstitch {

namespace {

constexpr size_t kMaxLegacyPartSectionCount = 3;

NumericKey make_key(const NumericAddress& source, const NumericAddress& destination,
                    const auto& get_value) {
  return {source, destination, static_cast<uint16_t>(get_value(BatchColumn::kSourcePort)),
          static_cast<uint16_t>(get_value(BatchColumn::kDestinationPort)),
          static_cast<uint8_t>(get_value(BatchColumn::kProtocol))};
}

}  // namespace

BatchReader::BatchReader(std::string_view bytes)
    : sections_(bytes, kBatchFormat, kLegacyBatchVersion) {
  const std::string header = sections_.copy_section(kBatchHeaderSection);
  ByteCursor cursor(header);
  info_ = cursor.read_value<BatchInfo>();
  record_count_ = cursor.read_value<uint32_t>();
  const size_t section_count = sections_.get_section_count();
  const size_t first_part_section = has_ttls() ? kFirstPartSection : kFirstLegacyPartSection;
  if (record_count_ > kMaxBatchRecordCount || section_count < first_part_section ||
      section_count >
          first_part_section + (has_ttls() ? kMaxPartCount : kMaxLegacyPartSectionCount)) {
    throw CorruptDataError("a batch has {} records and {} sections", record_count_, section_count);
  }
}

void BatchReader::allocate_part_views() const {
  if (has_ttls()) {
    parts_.resize(sections_.get_section_count() - kFirstPartSection);
  } else {
    legacy_parts_.resize(sections_.get_section_count() - kFirstLegacyPartSection);
  }
}

void BatchReader::load_all_sections() const {
  const RankBitmap& runs = get_source_runs();
  if (runs.get_rank(record_count_) != get_sources().get_size() ||
      (record_count_ > 0 && !runs.get_bit(0))) {
    throw CorruptDataError("the source runs of a batch do not match its dictionary");
  }
  get_destinations();
  for (size_t index = 0; index < kBatchColumnCount; ++index) {
    get_column(static_cast<BatchColumn>(index));
  }
  if (has_ttls()) get_ttls();
  allocate_part_views();
  for (size_t index = 0; index < parts_.size(); ++index) get_parts(index);
  for (size_t index = 0; index < legacy_parts_.size(); ++index) get_legacy_parts(index);
}

NumericKey BatchReader::read_key(uint32_t row) const {
  const auto get_value = [&](BatchColumn column) { return get_column(column).get_value(row); };
  return make_key(get_sources().get_address(get_source_index(row)),
                  get_destinations().get_address(get_value(BatchColumn::kDestinationIndex)),
                  get_value);
}

void BatchReader::assign_values(uint32_t row, const auto& get_value, FlowRecord& record) const {
  record.context = unpack_hops(info_.router, static_cast<uint32_t>(get_value(BatchColumn::kHops)));
  record.tcp_flags = static_cast<uint8_t>(get_value(BatchColumn::kTcpFlags));
  record.version = static_cast<uint32_t>(get_value(BatchColumn::kVersion));
  const uint64_t first_us = get_value(BatchColumn::kFirstUs);
  const auto last_us = static_cast<int64_t>(first_us + get_value(BatchColumn::kDurationUs));
  record.parts.resize(1);
  record.parts[0] = {{get_value(BatchColumn::kPackets), get_value(BatchColumn::kBytes),
                      static_cast<int64_t>(first_us), last_us}};
  allocate_part_views();
  if (!has_ttls()) return read_legacy_parts(row, record.parts);
  const uint64_t ttl_bits = get_ttls().get_value(row);
  record.parts[0].ttl = unpack_ttl(ttl_bits);
  record.parts[0].lookback_level = unpack_lookback_level(ttl_bits);
  read_parts(row, record.parts);
}

void BatchReader::read_parts(uint32_t row, std::vector<RecordPart>& parts) const {
  const int64_t first_us = parts[0].first_us;
  uint32_t candidate = row;
  for (size_t index = 0; index < parts_.size() && get_parts(index).has_part(candidate); ++index) {
    candidate = get_parts(index).get_index(candidate);
    parts.resize(index + 1);
    parts[index] = get_parts(index).read_part(candidate, first_us);
  }
}

void BatchReader::read_legacy_parts(uint32_t row, std::vector<RecordPart>& parts) const {
  for (size_t index = 0; index < legacy_parts_.size(); ++index) {
    if (!get_legacy_parts(index).extract_part(row, parts)) return;
  }
}

void BatchReader::read_values(uint32_t row, FlowRecord& record) const {
  assign_values(
      row, [&](BatchColumn column) { return get_column(column).get_value(row); }, record);
}

void BatchReader::read_records(RowSelection rows, FlowRecord* records) const {
  std::array<ValueBlock, kBatchColumnCount> columns;
  for (size_t index = 0; index < columns.size(); ++index) {
    get_column(static_cast<BatchColumn>(index)).read_selection(rows, columns[index].data());
  }
  ValueBlock source_indexes;
  for (size_t index = 0; index < rows.size(); ++index)
    source_indexes[index] = get_source_index(rows[index]);
  std::vector<NumericAddress> addresses(2 * rows.size());
  get_sources().gather_addresses({source_indexes.data(), rows.size()}, addresses.data());
  get_destinations().gather_addresses(
      {columns[static_cast<size_t>(BatchColumn::kDestinationIndex)].data(), rows.size()},
      addresses.data() + rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto get_value = [&](BatchColumn column) {
      return columns[static_cast<size_t>(column)][index];
    };
    records[index].key =
        make_key(addresses[index], addresses[rows.size() + index], get_value).get_flow_key();
    assign_values(rows[index], get_value, records[index]);
  }
}

FlowRecord BatchReader::read_record(uint32_t row) const {
  FlowRecord record{.key = read_key(row).get_flow_key()};
  read_values(row, record);
  return record;
}

std::vector<FlowRecord> decode_batch(std::string_view bytes) {
  const BatchReader reader(bytes);
  reader.load_all_sections();
  std::vector<FlowRecord> records(reader.get_record_count());
  std::array<uint32_t, kBlockSize> rows;
  for (size_t begin = 0; begin < records.size(); begin += rows.size()) {
    std::iota(rows.begin(), rows.end(), begin);
    reader.read_records({rows.data(), std::min(rows.size(), records.size() - begin)},
                        &records[begin]);
  }
  return records;
}

}  // namespace flowstitch
