#include "collector/runs/source_batch.h"

#include <algorithm>

#include "collector/runs/record_hash.h"
#include "common/batch/binary_search.h"

namespace flowstitch::collector {
namespace {

constexpr NumericAddress kLeastIpv6Address{6, 0, 0};

// What merge has decided for a record.
struct RowChange {
  uint32_t row = UINT32_MAX;
  RecordStatus status = RecordStatus::kUnique;
  bool is_secondary = false;
  MergeValues values{};
};

// `flow` is null for a secondary record.
MergeValues compute_merge_values(const FlowRow& record, const FlowRow* flow) {
  const Counters& own = record.counters;
  const Counters& total = flow != nullptr ? flow->counters : own;
  const bool is_duplicate = record.status == RecordStatus::kDuplicate;
  return {total.packets - own.packets,
          total.bytes - own.bytes,
          static_cast<uint64_t>(own.first_us) - total.first_us,
          static_cast<uint64_t>(total.last_us) - own.last_us,
          flow != nullptr ? static_cast<uint64_t>(flow->tcp_flags ^ record.tcp_flags) : 0,
          flow != nullptr ? flow->unproven_bytes : 0,
          is_duplicate ? record.merged_packets : own.packets - record.merged_packets,
          is_duplicate ? record.merged_bytes : own.bytes - record.merged_bytes};
}

void append_changes(RowChunk& records, RowChunk& flows, RowSelection rows,
                    std::vector<RowChange>& changes) {
  std::vector<uint32_t> flow_rows;
  flows.select_rows(rows.front(), rows.back() + 1, flow_rows);
  auto changed = rows.begin();
  std::erase_if(flow_rows, [&](uint32_t row) {
    while (*changed < row) ++changed;
    return *changed != row;
  });
  const auto flow_values =
      flow_rows.empty() ? std::span<const FlowRow>() : flows.read_rows(flow_rows, {});
  size_t flow_index = 0;
  for (size_t index = 0; const FlowRow& record : records.read_rows(rows, {})) {
    const uint32_t row = rows[index++];
    const bool is_flow = flow_index < flow_rows.size() && flow_rows[flow_index] == row;
    const FlowRow* flow = is_flow ? &flow_values[flow_index++] : nullptr;
    changes.push_back({row, record.status, !is_flow, compute_merge_values(record, flow)});
  }
}

// Those of the rows in [begin, end), ascending, and then one for no row.
std::vector<RowChange> read_changes(const EpochRows& epoch, size_t batch_index, uint32_t begin,
                                    uint32_t end) {
  std::vector<uint32_t> rows = epoch.list_changed_rows(batch_index);
  std::erase_if(rows, [&](uint32_t row) { return row < begin || row >= end; });
  std::vector<RowChange> changes;
  const auto read_blocks = [&](RowChunk& records, RowChunk& flows) {
    for (auto first = rows.begin(), last = first; first != rows.end(); first = last) {
      last = std::lower_bound(first, rows.end(), *first + kBlockSize);
      append_changes(records, flows, {first, last}, changes);
    }
  };
  if (!rows.empty()) {
    epoch.visit_batch(batch_index, RowKind::kRecords, [&](RowChunk& records) {
      epoch.visit_batch(batch_index, RowKind::kFlows,
                        [&](RowChunk& flows) { read_blocks(records, flows); });
    });
  }
  changes.emplace_back();
  return changes;
}

// The entries of one IP version.
class DecodedDictionary {
 public:
  DecodedDictionary(const AddressDictionary& dictionary, uint64_t ip_version) {
    const uint32_t ipv4_count = dictionary.find_lower_bound(kLeastIpv6Address);
    first_ = ip_version == 4 ? 0 : ipv4_count;
    const uint32_t end = ip_version == 4 ? ipv4_count : dictionary.get_size();
    addresses_.resize(end - first_);
    for (uint32_t begin = first_; begin < end; begin += kBlockSize)
      dictionary.read_range(begin, std::min(kBlockSize, end - begin), &addresses_[begin - first_]);
  }

  const NumericAddress& get_address(uint64_t index) const {
    if (index - first_ >= addresses_.size()) [[unlikely]]
      throw CorruptDataError("address {} of a batch has another IP version than its row", index);
    return addresses_[index - first_];
  }

 private:
  uint32_t first_ = 0;
  std::vector<NumericAddress> addresses_;
};

// Sets the values that the columns of a batch do not give directly.
void convert_unusual_record(const FlowRecord& record, const RowChange& change, uint64_t start_us,
                            uint32_t ordinal, RowValues& output, DetailsPool& pool) {
  const MergeValues& values = change.values;
  const Counters own = record.sum_parts();
  const Counters flow{own.packets + values[kAddedPackets], own.bytes + values[kAddedBytes],
                      static_cast<int64_t>(own.first_us - values[kEarlierFirstUs]),
                      static_cast<int64_t>(own.last_us + values[kLaterLastUs])};
  const bool has_parts = record.parts.size() > 1;
  output.ttl = has_parts ? 0 : pack_ttl(record.parts[0]);
  output.status = static_cast<uint32_t>(change.status);
  output.is_secondary = change.is_secondary;
  output.tcp_flags ^= values[kToggledFlags];
  const uint64_t first_us = flow.first_us;
  if (!output.set_short_values(flow.packets, flow.bytes, first_us - start_us,
                               flow.last_us - first_us, ordinal) ||
      has_parts || values != MergeValues{}) {
    output.set_details(
        {flow, values, has_parts ? record.parts : std::vector<RecordPart>(), ordinal}, pool);
  }
}

}  // namespace

SourceBatch::SourceBatch(const EpochRows& epoch, size_t index) : epoch_(epoch), index_(index) {
  const BatchReader reader = open_reader();
  description_ = {.info = reader.get_info(),
                  .size = epoch.batches[index].content.size(),
                  .record_count = reader.get_record_count(),
                  .has_ttls = reader.has_ttls()};
  for (size_t earlier = index;
       earlier-- > 0 && epoch.batches[earlier].id.source == reader.get_info().router;)
    ++ordinal_;
  const uint32_t ipv4_source_count = reader.get_sources().find_lower_bound(kLeastIpv6Address);
  ipv4_count_ = find_partition_point(0, description_.record_count, [&](uint32_t row) {
    return reader.get_source_index(row) < ipv4_source_count;
  });
  for (uint32_t row = mix_hash(1, index) % kSampleStep; row < description_.record_count;
       row += kSampleStep)
    samples_.push_back(reader.read_key(row));
}

BatchReader SourceBatch::open_reader() const {
  BatchReader reader(epoch_.batches[index_].content.view());
  reader.enable_section_copies();
  return reader;
}

template <int kIpVersion>
void SourceBatch::read_rows(const std::function<void(std::span<RunRow<kIpVersion>> rows)>& visit) {
  using enum BatchColumn;
  const uint32_t first_row = kIpVersion == 4 ? 0 : ipv4_count_;
  const uint32_t end_row = first_row + get_row_count(kIpVersion);
  if (first_row == end_row) return;
  const BatchReader reader = open_reader();
  reader.load_all_sections();
  const DecodedDictionary sources(reader.get_sources(), kIpVersion);
  const DecodedDictionary destinations(reader.get_destinations(), kIpVersion);
  const std::vector<RowChange> changes = read_changes(epoch_, index_, first_row, end_row);
  const RowChange* next_change = changes.data();
  const RankBitmap source_runs = reader.get_source_runs();
  uint64_t source_index = uint64_t{source_runs.get_rank(first_row)} - 1;
  const RouterId router = description_.info.router;
  const uint64_t start_us = epoch_.description.identity.epoch * epoch_.epoch_us;
  const bool has_ttls = reader.has_ttls();

  RowTotals totals;
  RowKey<kIpVersion> previous_key{};
  previous_key.words.back() = UINT64_MAX;
  uint64_t repeat_count = 0;
  std::array<ValueBlock, kBatchColumnCount> columns;
  ValueBlock ttls{};
  std::array<RunRow<kIpVersion>, kBlockSize> rows;
  DetailsPool details;
  FlowRecord record;
  for (uint32_t begin = first_row; begin < end_row; begin += kBlockSize) {
    const uint32_t count = std::min(kBlockSize, end_row - begin);
    for (size_t column = 0; column < columns.size(); ++column) {
      reader.get_column(static_cast<BatchColumn>(column))
          .read_range(begin, count, columns[column].data());
    }
    if (has_ttls) reader.get_ttls().read_range(begin, count, ttls.data());
    for (uint32_t index = 0, row = begin; index < count; ++index, ++row) {
      const auto get_value = [&](BatchColumn column) {
        return columns[static_cast<size_t>(column)][index];
      };
      source_index += source_runs.get_bit(row);
      const std::array addresses = {&sources.get_address(source_index),
                                    &destinations.get_address(get_value(kDestinationIndex))};
      const uint16_t src_port = get_value(kSourcePort);
      const uint16_t dst_port = get_value(kDestinationPort);
      const uint8_t protocol = get_value(kProtocol);
      bool is_reply = src_port < dst_port;
      if (src_port == dst_port) [[unlikely]]
        is_reply = *addresses[0] < *addresses[1];
      const uint64_t server_port = std::min(src_port, dst_port);
      const auto key = RowKey<kIpVersion>::make_key(
          *addresses[!is_reply], *addresses[is_reply],
          pack_last_key_word(
              pack_transport(server_port, protocol, src_port + dst_port - server_port), 0,
              is_reply));
      repeat_count = key == std::exchange(previous_key, key) ? repeat_count + 1 : 0;
      const Context context = unpack_hops(router, get_value(kHops));
      RowValues values{.version = static_cast<uint32_t>(get_value(kVersion)),
                       .ttl = static_cast<uint32_t>(ttls[index]),
                       .previous = context.previous,
                       .router = router,
                       .next = context.next,
                       .tcp_flags = static_cast<uint8_t>(get_value(kTcpFlags))};
      uint64_t hash = hash_record_head(hash_row_address<kIpVersion>(*addresses[0]),
                                       hash_row_address<kIpVersion>(*addresses[1]),
                                       pack_transport(src_port, protocol, dst_port), repeat_count,
                                       context, values.version, values.tcp_flags);
      const uint64_t first_us = get_value(kFirstUs);
      if (values.set_short_values(get_value(kPackets), get_value(kBytes), first_us - start_us,
                                  get_value(kDurationUs), ordinal_) &&
          has_ttls && ttls[index] >> 24 <= kMaxLookbackLevel && row != next_change->row &&
          !reader.has_several_parts(row)) [[likely]] {
        hash = hash_record_part(
            hash,
            {get_value(kPackets), get_value(kBytes), static_cast<int64_t>(first_us),
             static_cast<int64_t>(first_us + get_value(kDurationUs))},
            ttls[index]);
        rows[index] = {key, values};
        ++totals.flow_count;
        totals.flow_bytes += get_value(kBytes);
      } else {
        reader.read_values(row, record);
        hash = hash_record_parts(hash, record.parts);
        const RowChange& change = row == next_change->row ? *next_change++ : changes.back();
        rows[index] = {key, values};
        convert_unusual_record(record, change, start_us, ordinal_, rows[index].values, details);
        totals.flow_count += !change.is_secondary;
        totals.flow_bytes +=
            !change.is_secondary * (get_value(kBytes) + change.values[kAddedBytes]);
      }
      totals.record_hash += hash;
    }
    visit(std::span(rows).first(count));
    details.clear();
  }
  totals_[kIpVersion == 6] = totals;
}

template void SourceBatch::read_rows(const std::function<void(std::span<RunRow<4>>)>&);
template void SourceBatch::read_rows(const std::function<void(std::span<RunRow<6>>)>&);

RunBatch SourceBatch::get_description() const {
  RunBatch description = description_;
  description.record_hash = totals_[0].record_hash + totals_[1].record_hash;
  return description;
}

void SourceBatch::add_counts(RunEpoch& epoch) const {
  epoch.record_count += description_.record_count;
  epoch.flow_count += totals_[0].flow_count + totals_[1].flow_count;
  epoch.flow_bytes += totals_[0].flow_bytes + totals_[1].flow_bytes;
}

}  // namespace flowstitch::collector
