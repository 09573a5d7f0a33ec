#include "common/batch/batch_encoder.h"

#include <algorithm>
#include <array>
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
    // Unused capacity is not resident, whereas growth would briefly hold two copies.
    constexpr size_t kReservedBytesPerRecord = 64;
    output_.reserve(kReservedBytesPerRecord * record_count_);
    append_value(info, output_);
    append_value(record_count_, output_);
    writer_.end_section();
    write_values(info.router, write_keys());
    std::string batch = writer_.finish_file();
    batch.shrink_to_fit();
    return batch;
  }

 private:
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
    std::vector<uint8_t> tcp_flags(record_count_);
    std::vector<uint32_t> versions(record_count_);
    std::vector<uint32_t> hops(record_count_);
    std::array<std::vector<uint64_t>, 4> counters;  // In the order of BatchColumn.
    for (std::vector<uint64_t>& column : counters) column.resize(record_count_);
    auto& [packets, bytes, first_times_us, durations_us] = counters;
    std::vector<uint32_t> ttls(record_count_);
    std::vector<uint8_t> part_counts(record_count_);
    // The records are read in index order, which is their order in memory.
    for (uint32_t index = 0; index < record_count_; ++index) {
      const FlowRecord& record = load_record(index);
      if (record.context.router != router || record.parts.size() - 1 >= kMaxPartCount) {
        throw Error("cannot encode a record with router {} and {} parts for router {}",
                    record.context.router, record.parts.size(), router);
      }
      const RecordPart total = record.sum_parts();
      tcp_flags[index] = record.tcp_flags;
      versions[index] = record.version;
      hops[index] = pack_hops(record.context.previous, record.context.next);
      packets[index] = total.packets;
      bytes[index] = total.bytes;
      first_times_us[index] = total.first_us;
      durations_us[index] = total.last_us - total.first_us;
      ttls[index] = pack_ttl(total);
      part_counts[index] = static_cast<uint8_t>(record.parts.size());
    }
    const auto consume_column = [&](ColumnEncoding encoding, auto& column) {
      const auto values = std::move(column);
      write_column(order, encoding, [&](size_t index) { return values[index]; });
    };
    consume_column(ColumnEncoding::kDictionary, tcp_flags);
    consume_column(ColumnEncoding::kDictionary, versions);
    consume_column(ColumnEncoding::kDictionary, hops);
    for (auto& column : counters) consume_column(ColumnEncoding::kSparse, column);
    consume_column(ColumnEncoding::kDictionary, ttls);
    write_parts(order, part_counts);
  }

  void write_parts(const std::vector<uint16_t>& order, const std::vector<uint8_t>& part_counts) {
    std::array<size_t, kMaxPartCount + 1> record_counts{};  // By part count.
    for (const uint8_t part_count : part_counts) ++record_counts[part_count];
    std::vector<PartColumnsBuilder> sections;
    size_t candidate_count = record_count_;
    for (size_t size = record_count_ - std::exchange(record_counts[1], 0); size > 0;
         size -= record_counts[sections.size()]) {
      sections.emplace_back(std::exchange(candidate_count, size), size);
    }
    for (uint32_t row = 0; row < record_count_; ++row) {
      if (part_counts[order[row]] == 1) continue;
      const FlowRecord& record = load_record(order[row]);
      const int64_t first_us = record.sum_parts().first_us;
      for (size_t index = 0, candidate = row; index < record.parts.size(); ++index) {
        candidate = sections[index].add_part(candidate, record.parts[index], first_us);
      }
    }
    for (PartColumnsBuilder& section : sections) {
      section.append_to(output_);
      writer_.end_section();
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
