// Sorts an epoch by distribution: each row is assigned to a range of keys once, and each pass over
// the batches decodes the rows of as many ranges as fit in memory.
#include <algorithm>
#include <numeric>
#include <optional>

#include "collector/runs/order_writer.h"
#include "common/base/cancellation.h"
#include "common/base/huge_pages.h"
#include "common/batch/batch_reader.h"

namespace flowstitch::collector {
namespace {

// The rows of a partition then stay in the processor's cache while they are sorted.
constexpr size_t kPartitionRowCount = 1 << 16;
constexpr size_t kSamplesPerPartition = 32;
constexpr size_t kMaxEpochPartitionCount = 1 << 13;
constexpr size_t kOutputPrefetchDistance = 8;
constexpr uint16_t kNoPartition = UINT16_MAX;

// A row's state is these bits plus its RecordStatus.
enum RowStateBit : uint8_t { kStatusBits = 3, kIsSecondary = 4, kHasValues = 8, kIsLarge = 16 };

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

// A batch whose rows are being distributed. One thread uses it at a time.
class SourceBatch {
 public:
  SourceBatch(const EpochRows& epoch, size_t index)
      : content_(epoch.batches[index].content.view()) {
    const BatchReader reader = open_reader();
    reader.load_all_sections();
    description_ = {.info = reader.get_info(),
                    .size = content_.size(),
                    .record_count = reader.get_record_count(),
                    .has_ttls = reader.has_ttls()};
    for (size_t earlier = index;
         earlier-- > 0 && epoch.batches[earlier].id.source == reader.get_info().router;)
      ++ordinal_;
    epoch.visit_batch(index, RowKind::kRecords, [&](RowChunk& records) {
      epoch.visit_batch(index, RowKind::kFlows,
                        [&](RowChunk& flows) { read_merge_results(records, flows); });
    });
  }

  const RunBatch& get_description() const { return description_; }
  // It copies what it reads, because a mapped file that fails meanwhile would raise SIGBUS.
  BatchReader open_reader() const {
    BatchReader reader(content_);
    reader.enable_section_copies();
    return reader;
  }
  void add_counts(RunEpoch& epoch) const {
    epoch.record_count += description_.record_count;
    epoch.flow_count += flow_count_;
    epoch.flow_bytes += flow_bytes_;
  }

  // Adds the number of rows of each partition to `row_counts`.
  void assign_partitions(RunOrder order, std::span<const Conversation> splitters,
                         std::span<uint32_t> row_counts) {
    const BatchReader reader = open_reader();
    partitions_.assign(description_.record_count, kNoPartition);
    const auto assign_row = [&](uint32_t row, size_t partition) {
      partitions_[row] = partition;
      ++row_counts[partition];
    };
    const auto find_partition = [&](const NumericKey& key) -> size_t {
      return std::ranges::upper_bound(splitters, make_conversation(key, order)) - splitters.begin();
    };
    if (order == RunOrder::kLargeFlows) {
      for (uint32_t row = 0; row < states_.size(); ++row) {
        if (states_[row] & kIsLarge) assign_row(row, find_partition(reader.read_key(row)));
      }
      return;
    }
    const std::array dictionaries = {read_dictionary(reader.get_sources(), splitters),
                                     read_dictionary(reader.get_destinations(), splitters)};
    ValueBlock destinations, src_ports, dst_ports, protocols;
    for (uint32_t begin = 0; begin < states_.size(); begin += kBlockSize) {
      const uint32_t count = std::min<size_t>(kBlockSize, states_.size() - begin);
      reader.get_column(BatchColumn::kDestinationIndex)
          .read_range(begin, count, destinations.data());
      reader.get_column(BatchColumn::kSourcePort).read_range(begin, count, src_ports.data());
      reader.get_column(BatchColumn::kDestinationPort).read_range(begin, count, dst_ports.data());
      reader.get_column(BatchColumn::kProtocol).read_range(begin, count, protocols.data());
      for (uint32_t index = 0; index < count; ++index) {
        const std::array entries = {
            &dictionaries[0][reader.get_source_index(begin + index)],
            &dictionaries[1][std::min(destinations[index], dictionaries[1].size() - 1)]};
        const NumericKey key{
            entries[0]->address, entries[1]->address, static_cast<uint16_t>(src_ports[index]),
            static_cast<uint16_t>(dst_ports[index]), static_cast<uint8_t>(protocols[index])};
        const uint16_t partition =
            entries[is_reply(key) == (order == RunOrder::kByClient)]->partition;
        assign_row(begin + index, partition != kNoPartition ? partition : find_partition(key));
      }
    }
  }

  // Writes each row of partition `first_partition` + i to `*outputs[i]++`.
  void read_rows(RunOrder order, size_t first_partition, std::span<RunRow*> outputs,
                 std::span<FlowRecord> records) {
    const BatchReader reader = open_reader();
    std::array<uint32_t, kBlockSize> rows;
    FlowKey previous_key{.ip_version = 0};
    uint64_t repeat_count = 0;
    for (uint32_t begin = 0; begin < states_.size(); begin += kBlockSize) {
      size_t count = 0;
      for (uint32_t row = begin; row < std::min<size_t>(begin + kBlockSize, states_.size());
           ++row) {
        rows[count] = row;
        count += partitions_[row] - first_partition < outputs.size();
      }
      if (count > 0) reader.read_records({rows.data(), count}, records.data());
      for (size_t index = 0; index < count; ++index) {
        if (index + kOutputPrefetchDistance < count) {
          const RunRow* later =
              outputs[partitions_[rows[index + kOutputPrefetchDistance]] - first_partition];
          for (const size_t offset : {0, 64, 128})
            __builtin_prefetch(reinterpret_cast<const char*>(later) + offset, 1);
        }
        const FlowRecord& record = records[index];
        convert_record(record, rows[index], order,
                       *outputs[partitions_[rows[index]] - first_partition]++);
        if (order != RunOrder::kByServer) continue;
        repeat_count = std::exchange(previous_key, record.key) == record.key ? repeat_count + 1 : 0;
        description_.record_hash += hash_batch_record(record, repeat_count);
      }
    }
  }

 private:
  struct DictionaryEntry {
    NumericAddress address;
    uint16_t partition;  // Of its rows as the leading address. kNoPartition if they have several.
  };

  static std::vector<DictionaryEntry> read_dictionary(const AddressDictionary& dictionary,
                                                      std::span<const Conversation> splitters) {
    std::vector<DictionaryEntry> entries;
    entries.reserve(dictionary.get_size());
    uint16_t partition = 0;
    dictionary.visit_addresses([&](const NumericAddress& address) {
      while (partition < splitters.size() && splitters[partition].leading < address) ++partition;
      const bool is_split = partition < splitters.size() && splitters[partition].leading == address;
      entries.push_back({address, is_split ? kNoPartition : partition});
    });
    return entries;
  }

  void read_merge_results(RowChunk& records, RowChunk& flows) {
    states_.resize(description_.record_count);
    std::vector<uint32_t> flow_rows;
    records.visit_blocks([&](RowSelection rows) {
      flows.select_rows(rows.front(), rows.back() + 1, flow_rows);
      const auto flow_values =
          flow_rows.empty() ? std::span<const FlowRow>() : flows.read_rows(flow_rows, {});
      size_t flow_index = 0;
      for (size_t index = 0; const FlowRow& record : records.read_rows(rows, {})) {
        const uint32_t row = rows[index++];
        const bool is_flow = flow_index < flow_rows.size() && flow_rows[flow_index] == row;
        const FlowRow* flow = is_flow ? &flow_values[flow_index++] : nullptr;
        const MergeValues values = compute_merge_values(record, flow);
        const bool has_values =
            std::reduce(values.begin(), values.end(), uint64_t{0}, std::bit_or()) != 0;
        if (has_values) merge_values_.emplace_back(row, values);
        const uint64_t flow_bytes = is_flow ? flow->counters.bytes : 0;
        const bool is_large = std::max(record.counters.bytes, flow_bytes) >= kLargeFlowBytes;
        states_[row] = static_cast<uint8_t>(record.status) | !is_flow * kIsSecondary |
                       has_values * kHasValues | is_large * kIsLarge;
        flow_count_ += is_flow;
        flow_bytes_ += flow_bytes;
      }
    });
  }

  void convert_record(const FlowRecord& record, uint32_t row, RunOrder order,
                      RunRow& output) const {
    const NumericKey key = make_numeric_key(record.key);
    const bool has_parts = record.parts.size() > 1;
    const uint8_t state = states_[row];
    output = {.conversation = make_conversation(key, order),
              .counters = record.sum_parts(),
              .version = record.version,
              .ttl = has_parts ? 0 : pack_ttl(record.parts[0]),
              .batch_ordinal = ordinal_,
              .context = record.context,
              .tcp_flags = record.tcp_flags,
              .status = static_cast<RecordStatus>(state & kStatusBits),
              .is_reply = is_reply(key),
              .is_secondary = (state & kIsSecondary) != 0};
    if (has_parts && order == RunOrder::kByServer)
      output.details = std::make_unique<RowDetails>(RowDetails{.parts = record.parts});
    if ((state & kHasValues) == 0) return;
    if (!output.details) output.details = std::make_unique<RowDetails>();
    const MergeValues& values = output.details->merge_values =
        std::ranges::lower_bound(merge_values_, row, {}, &std::pair<uint32_t, MergeValues>::first)
            ->second;
    Counters& counters = output.counters;
    counters = {counters.packets + values[kAddedPackets], counters.bytes + values[kAddedBytes],
                static_cast<int64_t>(counters.first_us - values[kEarlierFirstUs]),
                static_cast<int64_t>(counters.last_us + values[kLaterLastUs])};
    output.tcp_flags ^= values[kToggledFlags];
  }

  std::string_view content_;
  RunBatch description_;
  uint32_t ordinal_ = 0;
  uint64_t flow_count_ = 0;
  uint64_t flow_bytes_ = 0;
  std::vector<uint8_t> states_;                                 // By row.
  std::vector<uint16_t> partitions_;                            // By row, in the current order.
  std::vector<std::pair<uint32_t, MergeValues>> merge_values_;  // Ascending by row.
};

class EpochSorter {
 public:
  EpochSorter(const EpochRows& epoch, const RunWriterOptions& options)
      : options_(options),
        pass_row_count_(std::max<size_t>(options.memory_bytes / kSortedRowBytes, 1)),
        batches_(epoch.batches.size()),
        description_(epoch.description) {
    visit_batches(
        [&](size_t index, size_t /*thread_index*/) { batches_[index].emplace(epoch, index); });
    description_.record_count = description_.flow_count = description_.flow_bytes = 0;
    for (const auto& batch : batches_) batch->add_counts(description_);
    reserve_huge_pages(rows_, std::min<size_t>(description_.record_count, pass_row_count_));
  }

  void write_order(RunOrder order, OrderWriter& writer) {
    const std::vector<Conversation> splitters = sample_splitters(order);
    const size_t partition_count = splitters.size() + 1;
    // By batch and partition. They become the position of the batch's first row in the partition.
    std::vector<uint32_t> offsets(batches_.size() * partition_count);
    visit_batches([&](size_t index, size_t /*thread_index*/) {
      batches_[index]->assign_partitions(order, splitters,
                                         {&offsets[index * partition_count], partition_count});
    });
    std::vector<size_t> sizes(partition_count);
    for (size_t index = 0; index < offsets.size(); ++index)
      sizes[index % partition_count] +=
          std::exchange(offsets[index], sizes[index % partition_count]);

    std::vector<std::vector<FlowRecord>> records(options_.threads.thread_count);
    for (size_t first = 0, end = 0; first < partition_count; first = end) {
      size_t row_count = sizes[end++];
      while (end < partition_count && row_count + sizes[end] <= pass_row_count_)
        row_count += sizes[end++];
      rows_.resize(std::max(rows_.size(), row_count));
      std::vector<std::span<RunRow>> partitions;
      for (size_t partition = first, offset = 0; partition < end; offset += sizes[partition++])
        partitions.push_back(std::span(rows_).subspan(offset, sizes[partition]));
      visit_batches([&](size_t index, size_t thread_index) {
        std::vector<RunRow*> outputs;
        for (size_t partition = first; partition < end; ++partition)
          outputs.push_back(partitions[partition - first].data() +
                            offsets[index * partition_count + partition]);
        records[thread_index].resize(kBlockSize);
        batches_[index]->read_rows(order, first, outputs, records[thread_index]);
      });
      writer.add_partitions(partitions);
    }
    writer.finish_order();
  }

  // Requires the order by server, which computes the batches' hashes.
  void describe_epoch(RunFooterWriter& footer) const {
    std::vector<RunBatch> batches;
    for (const auto& batch : batches_) batches.push_back(batch->get_description());
    footer.add_epoch(description_, batches);
  }

 private:
  void visit_batches(const std::function<void(size_t index, size_t thread_index)>& visit) const {
    run_tasks(batches_.size(), options_.threads, [&](size_t index, size_t thread_index) {
      check_not_cancelled(options_.cancellation);
      visit(index, thread_index);
    });
  }

  std::vector<Conversation> sample_splitters(RunOrder order) const {
    const uint64_t record_count = description_.record_count;
    const size_t partition_count = std::min(
        record_count / std::min(kPartitionRowCount, pass_row_count_) + 1, kMaxEpochPartitionCount);
    const uint64_t step = record_count / (partition_count * kSamplesPerPartition) + 1;
    std::vector<Conversation> samples;
    for (uint64_t row = 0; const auto& batch : batches_) {
      const uint32_t row_count = batch->get_description().record_count;
      const BatchReader reader = batch->open_reader();
      for (; row < row_count; row += step)
        samples.push_back(make_conversation(reader.read_key(row), order));
      row -= row_count;
    }
    return choose_splitters(std::move(samples), partition_count);
  }

  const RunWriterOptions& options_;
  const size_t pass_row_count_;
  std::vector<std::optional<SourceBatch>> batches_;
  RunEpoch description_;
  std::vector<RunRow> rows_;
};

}  // namespace

uint64_t write_epoch_run(const EpochRows& epoch, const RunWriterOptions& options,
                         const RunSink& sink) {
  const EpochScale scale{epoch.description.identity.epoch, epoch.epoch_us};
  PageWriter pages(get_run_tag(hash_run_epoch(0, epoch.description)), sink);
  RunFooterWriter footer;
  EpochSorter sorter(epoch, options);
  for (const RunOrder order : kRunOrders) {
    OrderWriter writer({order, scale, /*uses_bins=*/false}, options, pages, footer);
    sorter.write_order(order, writer);
  }
  sorter.describe_epoch(footer);
  return footer.write_footer(scale, pages);
}

}  // namespace flowstitch::collector
