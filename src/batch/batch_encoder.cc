#include "batch/batch_encoder.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "batch/address_dictionary.h"
#include "batch/batch_format.h"

namespace flowstitch {
namespace {

// Sorts each run of adjacent elements of `order` that have equal `get_run_key`. Stable.
template <typename RunProjection, typename SortProjection>
void sort_runs(std::vector<uint16_t>& order, RunProjection get_run_key,
               SortProjection get_sort_key) {
  for (auto begin = order.begin(); begin != order.end();) {
    const auto run_key = get_run_key(*begin);
    const auto end = std::find_if(begin + 1, order.end(),
                                  [&](uint16_t index) { return get_run_key(index) != run_key; });
    if (!std::ranges::is_sorted(begin, end, {}, get_sort_key)) {
      std::ranges::stable_sort(begin, end, {}, get_sort_key);
    }
    begin = end;
  }
}

// A stable sort of indexes into `keys`: a radix sort on the IP version and the first 32 bits of the
// address, then a comparison sort of the IPv6 addresses that share those bits.
void sort_by_address(const std::vector<NumericKey>& keys, NumericAddress NumericKey::*address,
                     std::vector<uint16_t>& order) {
  constexpr unsigned kPrefixWidth = 33;
  constexpr unsigned kDigitWidth = 11;
  std::vector<uint64_t> prefixes(keys.size());
  std::ranges::transform(keys, prefixes.begin(), [&](const NumericKey& key) {
    return uint64_t{(key.*address).ip_version == 6} << 32 | (key.*address).high >> 32;
  });
  std::vector<uint16_t> sorted(order.size());
  for (unsigned shift = 0; shift < kPrefixWidth; shift += kDigitWidth) {
    std::array<uint32_t, 1 << kDigitWidth> offsets{};
    for (const uint64_t prefix : prefixes) ++offsets[(prefix >> shift) % offsets.size()];
    for (uint32_t total = 0; uint32_t & offset : offsets) total += std::exchange(offset, total);
    for (const uint16_t index : order) {
      sorted[offsets[(prefixes[index] >> shift) % offsets.size()]++] = index;
    }
    order.swap(sorted);
  }
  sort_runs(
      order, [&](uint16_t index) { return prefixes[index]; },
      [&](uint16_t index) -> const NumericAddress& { return keys[index].*address; });
}

class BatchEncoder {
 public:
  BatchEncoder(uint32_t record_count, const RecordGetter& get_record)
      : record_count_(record_count), get_record_(get_record) {}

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

  void write_column(std::vector<uint64_t> values, ColumnEncoding encoding) {
    append_column(std::move(values), encoding, output_);
    writer_.end_section();
  }

  void write_sources(const std::vector<NumericKey>& keys, const std::vector<uint16_t>& order) {
    AddressDictionaryBuilder dictionary;
    RankBitmapBuilder run_starts(record_count_);
    for (uint32_t row = 0; row < record_count_; ++row) {
      run_starts.set_bit(row, dictionary.add_address(keys[order[row]].source));
    }
    dictionary.append_to(output_);
    writer_.end_section();
    run_starts.append_to(output_);
    writer_.end_section();
  }

  // Returns the dictionary index of each record's destination.
  std::vector<uint16_t> index_destinations(const std::vector<NumericKey>& keys,
                                           const std::vector<uint16_t>& order,
                                           AddressDictionaryBuilder& dictionary) const {
    std::vector<uint16_t> dictionary_indexes(record_count_);
    for (const uint16_t index : order) {
      dictionary.add_address(keys[index].destination);
      dictionary_indexes[index] = static_cast<uint16_t>(dictionary.get_size() - 1);
    }
    return dictionary_indexes;
  }

  // Returns the record index of each row.
  std::vector<uint16_t> write_keys() {
    std::vector<NumericKey> keys;
    keys.reserve(record_count_);
    for (uint32_t index = 0; index < record_count_; ++index) {
      keys.push_back(make_numeric_key(get_record_(index).key));
    }
    std::vector<uint16_t> order(record_count_);
    std::iota(order.begin(), order.end(), 0);
    sort_by_address(keys, &NumericKey::destination, order);
    AddressDictionaryBuilder destinations;
    const std::vector<uint16_t> destination_indexes = index_destinations(keys, order, destinations);
    sort_by_address(keys, &NumericKey::source, order);
    sort_runs(
        order,
        [&](uint16_t index) { return std::tie(destination_indexes[index], keys[index].source); },
        [&](uint16_t index) -> const NumericKey& { return keys[index]; });
    write_sources(keys, order);
    destinations.append_to(output_);
    writer_.end_section();
    const auto write_field = [&](ColumnEncoding encoding, auto get_field) {
      std::vector<uint64_t> values(record_count_);
      std::ranges::transform(order, values.begin(), get_field);
      write_column(std::move(values), encoding);
    };
    write_field(ColumnEncoding::kSparse, [&](size_t index) { return destination_indexes[index]; });
    write_field(ColumnEncoding::kSparse, [&](size_t index) { return keys[index].src_port; });
    write_field(ColumnEncoding::kSparse, [&](size_t index) { return keys[index].dst_port; });
    write_field(ColumnEncoding::kDictionary, [&](size_t index) { return keys[index].protocol; });
    return order;
  }

  // Adds the later parts of `record` to `splits_` and returns its totals.
  Counters add_parts(uint32_t row, const FlowRecord& record) {
    Counters total = record.parts[0];
    for (size_t part_index = 1; part_index < record.part_count; ++part_index) {
      if (splits_.size() < part_index) splits_.push_back({RankBitmapBuilder(record_count_)});
      Split& split = splits_[part_index - 1];
      const Counters& part = record.parts[part_index];
      split.rows.set_bit(row, true);
      split.packets.push_back(part.packets);
      split.bytes.push_back(part.bytes);
      split.first_us.push_back(part.first_us);
      split.previous_last_us.push_back(total.last_us);
      total = {total.packets + part.packets, total.bytes + part.bytes, total.first_us,
               part.last_us};
    }
    return total;
  }

  void write_values(RouterId router, const std::vector<uint16_t>& order) {
    constexpr auto kFirstColumn = static_cast<size_t>(BatchColumn::kTcpFlags);
    std::array<std::vector<uint64_t>, kBatchColumnCount> columns;
    for (auto& column : std::span(columns).subspan(kFirstColumn)) column.resize(record_count_);
    for (uint32_t row = 0; row < record_count_; ++row) {
      const FlowRecord record = get_record_(order[row]);
      if (record.context.router != router || record.part_count - 1U >= kMaxPartCount) {
        throw Error("cannot encode a record with router {} and part_count {} for router {}",
                    record.context.router, record.part_count, router);
      }
      const auto set_value = [&](BatchColumn column, uint64_t value) {
        columns[static_cast<size_t>(column)][row] = value;
      };
      const Counters total = add_parts(row, record);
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
      write_column(std::move(columns[index]),
                   is_counter ? ColumnEncoding::kSparse : ColumnEncoding::kDictionary);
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
  const RecordGetter& get_record_;
  SectionWriter writer_{kBatchFormat};
  std::string& output_ = writer_.get_output();
  std::vector<Split> splits_;
};

}  // namespace

std::string encode_batch(const BatchInfo& info, uint32_t record_count,
                         const RecordGetter& get_record) {
  if (record_count > kMaxBatchRecordCount) {
    throw Error("record_count {} exceeds the batch limit {}", record_count, kMaxBatchRecordCount);
  }
  return BatchEncoder(record_count, get_record).encode_records(info);
}

std::string encode_batch(const BatchInfo& info, std::span<const FlowRecord> records) {
  return encode_batch(info, static_cast<uint32_t>(records.size()),
                      [&](uint32_t index) { return records[index]; });
}

}  // namespace flowstitch
