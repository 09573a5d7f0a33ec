#include "common/batch/batch_encoder.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "common/batch/address_dictionary.h"
#include "common/batch/batch_format.h"
#include "common/batch/key_columns.h"
#include "common/batch/part_columns.h"

namespace flowstitch {
namespace {

class BatchEncoder {
 public:
  BatchEncoder(uint32_t record_count, const RecordReader& read_record)
      : record_count_(record_count), read_record_(read_record) {}

  std::string encode_records(const BatchInfo& info) {
    append_value(info, output_);
    append_value(record_count_, output_);
    writer_.end_section();
    write_values(info.router, write_keys());
    std::string batch = writer_.finish_file();
    batch.shrink_to_fit();
    return batch;
  }

 private:
  // A record with several parts.
  struct SplitRecord {
    int64_t first_us;
    uint32_t candidate;  // Its number in the next section.
    uint32_t first_part;
    uint32_t part_count;
  };

  // The result is valid until the next call.
  const FlowRecord& load_record(uint32_t index) {
    read_record_(index, record_);
    return record_;
  }

  template <typename Getter>
  void write_column(const std::vector<uint16_t>& order, ColumnEncoding encoding, Getter get_value) {
    std::vector<uint64_t> values(record_count_);
    std::ranges::transform(order, values.begin(), get_value);
    append_column(std::move(values), encoding, output_);
    writer_.end_section();
  }

  void write_sources(KeyColumns::RankedAddresses& sources, const std::vector<uint16_t>& order) {
    sources.dictionary.append_to(output_);
    writer_.end_section();
    RankBitmapBuilder run_starts(record_count_);
    for (uint32_t row = 0, previous = UINT32_MAX; row < record_count_; ++row) {
      const uint32_t source = sources.indexes[order[row]];
      run_starts.set_bit(row, std::exchange(previous, source) != source);
    }
    run_starts.append_to(output_);
    writer_.end_section();
  }

  // Returns the record index of each row.
  std::vector<uint16_t> write_keys() {
    KeyColumns keys(record_count_);
    for (uint32_t index = 0; index < record_count_; ++index) {
      keys.set_key(index, make_numeric_key(load_record(index).key));
    }
    KeyColumns::RankedAddresses sources;
    KeyColumns::RankedAddresses destinations;
    std::vector<uint16_t> order = keys.sort_keys(sources, destinations);
    write_sources(sources, order);
    destinations.dictionary.append_to(output_);
    writer_.end_section();

    using enum ColumnEncoding;
    write_column(order, kSparse, [&](size_t index) { return destinations.indexes[index]; });
    write_column(order, kSparse, [&](size_t index) { return keys.get_transport(index).src_port; });
    write_column(order, kSparse, [&](size_t index) { return keys.get_transport(index).dst_port; });
    write_column(order, kDictionary,
                 [&](size_t index) { return keys.get_transport(index).protocol; });
    return order;
  }

  void write_values(RouterId router, const std::vector<uint16_t>& order) {
    constexpr auto kFirstColumn = static_cast<size_t>(BatchColumn::kTcpFlags);
    std::array<std::vector<uint64_t>, kBatchColumnCount> columns;
    for (auto& column : std::span(columns).subspan(kFirstColumn)) column.resize(record_count_);
    std::vector<uint32_t> ttls(record_count_);
    std::vector<uint8_t> part_counts(record_count_);
    // The records are read in index order, which is their order in memory.
    for (uint32_t index = 0; index < record_count_; ++index) {
      const FlowRecord& record = load_record(index);
      if (record.context.router != router || record.parts.size() - 1 >= kMaxPartCount) {
        throw Error("cannot encode a record with router {} and {} parts for router {}",
                    record.context.router, record.parts.size(), router);
      }
      const auto set_value = [&](BatchColumn column, uint64_t value) {
        columns[static_cast<size_t>(column)][index] = value;
      };
      const RecordPart total = record.sum_parts();
      ttls[index] = pack_ttl(total);
      part_counts[index] = static_cast<uint8_t>(record.parts.size());
      set_value(BatchColumn::kTcpFlags, record.tcp_flags);
      set_value(BatchColumn::kVersion, record.version);
      set_value(BatchColumn::kHops, pack_hops(record.context.previous, record.context.next));
      set_value(BatchColumn::kPackets, total.packets);
      set_value(BatchColumn::kBytes, total.bytes);
      set_value(BatchColumn::kFirstUs, total.first_us);
      set_value(BatchColumn::kDurationUs, total.last_us - total.first_us);
    }
    for (size_t index = kFirstColumn; index < kBatchColumnCount; ++index) {
      const bool is_counter = static_cast<BatchColumn>(index) >= BatchColumn::kPackets;
      const std::vector<uint64_t> values = std::move(columns[index]);
      write_column(order, is_counter ? ColumnEncoding::kSparse : ColumnEncoding::kDictionary,
                   [&](size_t record_index) { return values[record_index]; });
    }
    write_column(order, ColumnEncoding::kDictionary, [&](size_t index) { return ttls[index]; });
    write_parts(order, part_counts);
  }

  void write_parts(const std::vector<uint16_t>& order, const std::vector<uint8_t>& part_counts) {
    std::vector<RecordPart> parts;
    parts.reserve(std::accumulate(part_counts.begin(), part_counts.end(), size_t{0}) -
                  std::ranges::count(part_counts, 1));
    std::vector<SplitRecord> records;
    for (uint32_t row = 0; row < record_count_; ++row) {
      if (part_counts[order[row]] == 1) continue;
      const FlowRecord& record = load_record(order[row]);
      const auto first_part = static_cast<uint32_t>(parts.size());
      records.push_back({record.sum_parts().first_us, row, first_part, part_counts[order[row]]});
      parts.insert(parts.end(), record.parts.begin(), record.parts.end());
    }
    size_t candidate_count = record_count_;
    for (size_t part_index = 0; !records.empty(); ++part_index) {
      PartColumnsBuilder columns(std::exchange(candidate_count, records.size()));
      for (uint32_t next_candidate = 0; SplitRecord & record : records) {
        columns.add_part(record.candidate, parts[record.first_part + part_index], record.first_us);
        record.candidate = next_candidate++;
      }
      columns.append_to(output_);
      writer_.end_section();
      std::erase_if(records,
                    [&](const SplitRecord& record) { return record.part_count == part_index + 1; });
    }
  }

  const uint32_t record_count_;
  const RecordReader& read_record_;
  FlowRecord record_;
  SectionWriter writer_{kBatchFormat};
  std::string& output_ = writer_.get_output();
};

}  // namespace

std::string encode_batch(const BatchInfo& info, uint32_t record_count,
                         const RecordReader& read_record) {
  if (record_count > kMaxBatchRecordCount) {
    throw Error("record_count {} exceeds the batch limit {}", record_count, kMaxBatchRecordCount);
  }
  return BatchEncoder(record_count, read_record).encode_records(info);
}

std::string encode_batch(const BatchInfo& info, std::span<const FlowRecord> records) {
  return encode_batch(info, static_cast<uint32_t>(records.size()),
                      [&](uint32_t index, FlowRecord& record) { record = records[index]; });
}

}  // namespace flowstitch
