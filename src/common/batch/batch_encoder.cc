#include "common/batch/batch_encoder.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/batch/address_dictionary.h"
#include "common/batch/batch_format.h"
#include "common/batch/key_columns.h"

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
  // The columns of the records that have a part with one index.
  struct Split {
    RankBitmapBuilder rows;
    std::vector<uint64_t> packets;
    std::vector<uint64_t> bytes;
    std::vector<uint64_t> first_us;
    std::vector<uint64_t> previous_last_us;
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

  // Adds the later parts of `record` to `splits_`. Rows must ascend.
  void add_parts(uint32_t row, const FlowRecord& record) {
    for (size_t part_index = 1; part_index < record.part_count; ++part_index) {
      if (splits_.size() < part_index) splits_.push_back({RankBitmapBuilder(record_count_)});
      Split& split = splits_[part_index - 1];
      const Counters& part = record.parts[part_index];
      split.rows.set_bit(row, true);
      split.packets.push_back(part.packets);
      split.bytes.push_back(part.bytes);
      split.first_us.push_back(part.first_us);
      split.previous_last_us.push_back(record.parts[part_index - 1].last_us);
    }
  }

  void write_values(RouterId router, const std::vector<uint16_t>& order) {
    constexpr auto kFirstColumn = static_cast<size_t>(BatchColumn::kTcpFlags);
    std::array<std::vector<uint64_t>, kBatchColumnCount> columns;
    for (auto& column : std::span(columns).subspan(kFirstColumn)) column.resize(record_count_);
    std::vector<bool> is_split(record_count_);
    // The records are read in index order, which is their order in memory.
    for (uint32_t index = 0; index < record_count_; ++index) {
      const FlowRecord& record = load_record(index);
      if (record.context.router != router || record.part_count - 1U >= kMaxPartCount) {
        throw Error("cannot encode a record with router {} and part_count {} for router {}",
                    record.context.router, record.part_count, router);
      }
      const auto set_value = [&](BatchColumn column, uint64_t value) {
        columns[static_cast<size_t>(column)][index] = value;
      };
      Counters total = record.parts[0];
      for (const Counters& part : std::span(record.parts).first(record.part_count).subspan(1)) {
        total = {total.packets + part.packets, total.bytes + part.bytes, total.first_us,
                 part.last_us};
        is_split[index] = true;
      }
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
    write_splits(order, is_split);
  }

  void write_splits(const std::vector<uint16_t>& order, const std::vector<bool>& is_split) {
    for (uint32_t row = 0; row < record_count_; ++row) {
      if (is_split[order[row]]) add_parts(row, load_record(order[row]));
    }
    for (Split& split : splits_) {
      split.rows.append_to(output_);
      for (auto* values :
           {&split.packets, &split.bytes, &split.first_us, &split.previous_last_us}) {
        append_column(std::move(*values), ColumnEncoding::kSparse, output_);
      }
      writer_.end_section();
    }
  }

  const uint32_t record_count_;
  const RecordReader& read_record_;
  FlowRecord record_;
  SectionWriter writer_{kBatchFormat};
  std::string& output_ = writer_.get_output();
  std::vector<Split> splits_;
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
