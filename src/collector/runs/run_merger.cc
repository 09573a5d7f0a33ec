// Merges runs by ranges of keys: each thread decodes one range of all inputs, and divides it into
// partitions, whose sorted parts are merged in the processor's cache.
#include <algorithm>
#include <map>
#include <numeric>

#include "collector/runs/block_decoder.h"
#include "collector/runs/order_writer.h"
#include "common/base/cancellation.h"
#include "common/base/huge_pages.h"
#include "common/base/invariant.h"

namespace flowstitch::collector {
namespace {

// The samples of all inputs may have the same keys, so this many of each lie in a range.
constexpr size_t kInputSamplesPerRange = 8;
// The blocks at both ends of a range are decoded twice, so it has this many of each input.
constexpr size_t kInputBlocksPerRange = 32;
constexpr size_t kMergedPartitionRowCount = 1 << 13;
constexpr size_t kMergedSampleStep = 512;

// The indexes of the elements that may have a conversation in [begin, end), given their first ones.
template <typename Elements, typename Projection>
std::pair<size_t, size_t> find_key_span(const Elements& elements, const Conversation& begin,
                                        const Conversation& end, Projection get_first_key) {
  const auto count_before = [&](const Conversation& key) -> size_t {
    return std::ranges::lower_bound(elements, key, {}, get_first_key) - elements.begin();
  };
  return {std::max<size_t>(count_before(begin), 1) - 1, count_before(end)};
}

// One order and IP version of one input.
template <int kIpVersion>
class MergeSource {
 public:
  // Adds the first key of every `sample_step`th block to `samples`.
  MergeSource(const RunInput& input, RunOrder order, size_t sample_step,
              std::vector<Conversation>& samples)
      : run_(*input.run),
        order_(order),
        is_taken_(run_.mark_epochs(input.epochs)),
        stripes_(run_.list_stripes(order)) {
    std::erase_if(stripes_, [](const StripeEntry& entry) {
      return entry.first_address.ip_version != kIpVersion;
    });
    for (const StripeEntry& entry : stripes_)
      prefetch_payload(run_.get_file(), entry.offset, entry.directory_size);
    for (size_t block_count = 0; const StripeEntry& entry : stripes_) {
      const StripeReader stripe(run_.get_file(), order, entry);
      first_keys_.push_back(stripe.get_blocks().front().first_key);
      row_count_ += entry.row_count;
      for (const BlockEntry& block : stripe.get_blocks()) {
        if (block_count++ % sample_step == 0) samples.push_back(block.first_key);
      }
    }
  }

  uint64_t get_row_count() const { return row_count_; }

  void prefetch_rows(const Conversation& begin, const Conversation& end) const {
    const auto [first, last] = find_key_span(first_keys_, begin, end, std::identity());
    for (size_t index = first; index < last; ++index) {
      if (first_keys_[index] >= begin)
        prefetch_payload(run_.get_file(), stripes_[index].offset, stripes_[index].size);
    }
  }

  // Appends the taken rows in [begin, end), with their epoch offsets from `first_epoch`.
  void read_rows(const Conversation& begin, const Conversation& end, Epoch first_epoch,
                 BlockDecoder& decoder, std::vector<RunRow<kIpVersion>>& output,
                 DetailsPool& details) const {
    const auto [first, last] = find_key_span(first_keys_, begin, end, std::identity());
    for (size_t index = first; index < last; ++index) {
      StripeReader stripe(run_.get_file(), order_, stripes_[index]);
      const auto [first_block, end_block] =
          find_key_span(stripe.get_blocks(), begin, end, &BlockEntry::first_key);
      std::vector<uint32_t> blocks(end_block - first_block);
      std::iota(blocks.begin(), blocks.end(), first_block);
      stripe.load_groups(blocks, kAllGroups);
      for (const uint32_t block : blocks) {
        decoder.open_block(stripe, block, run_.get_scale());
        append_rows(decoder, decoder.find_row(begin), decoder.find_row(end), first_epoch, output,
                    details);
      }
    }
  }

 private:
  void append_rows(BlockDecoder& decoder, uint32_t begin, uint32_t end, Epoch first_epoch,
                   std::vector<RunRow<kIpVersion>>& output, DetailsPool& details) const {
    if (begin >= end) return;
    const BlockColumns& columns = decoder.decode_rows();
    const bool is_by_server = order_ == RunOrder::kByServer;
    const EpochScale scale = run_.get_scale();
    const uint8_t* const is_taken = is_taken_.data();
    for (uint32_t row = begin; row < end; ++row) {
      const uint16_t epoch_offset = columns.epoch_offsets[row];
      if (!is_taken[epoch_offset]) continue;
      const uint8_t type = columns.types[row];
      const Context context = columns.contexts[row];
      RowValues values{.version = columns.versions[row],
                       .ttl = is_by_server ? columns.ttls[row] : 0,
                       .status = static_cast<uint32_t>(columns.statuses[row]),
                       .is_secondary = (type & kSecondaryBit) != 0,
                       .previous = context.previous,
                       .router = context.router,
                       .next = context.next,
                       .tcp_flags = columns.tcp_flags[row]};
      const uint32_t ordinal = is_by_server ? columns.batch_ordinals[row] : 0;
      const auto parts = is_by_server ? columns.get_parts(row) : std::span<const RecordPart>();
      const bool is_short =
          values.set_short_values(columns.packets[row], columns.bytes[row],
                                  columns.first_us[row] - scale.get_start_us(epoch_offset),
                                  columns.last_us[row] - columns.first_us[row], ordinal);
      const auto offset = static_cast<uint16_t>(scale.first_epoch + epoch_offset - first_epoch);
      output.push_back({RowKey<kIpVersion>::make_key(
                            columns.addresses[columns.leading_indexes[row]],
                            columns.addresses[columns.peer_indexes[row]],
                            pack_last_key_word(columns.transports[row], offset, type & kReplyBit)),
                        values});
      if (is_short && parts.empty() && columns.merge_indexes[row] == 0) [[likely]]
        continue;
      output.back().values.set_details({columns.get_counters(row),
                                        columns.get_merge_values(row),
                                        {parts.begin(), parts.end()},
                                        ordinal},
                                       details);
    }
  }

  const Run& run_;
  const RunOrder order_;
  const std::vector<uint8_t> is_taken_;  // By epoch offset.
  std::vector<StripeEntry> stripes_;
  std::vector<Conversation> first_keys_;  // By stripe.
  uint64_t row_count_ = 0;
};

// The rows of all sources in one range of keys.
template <int kIpVersion>
struct DecodedRange {
  using Row = RunRow<kIpVersion>;

  // `source_ends` divides `rows` into the sorted rows of each source.
  void divide_rows(std::span<const size_t> source_ends) {
    std::vector<RowKey<kIpVersion>> samples;
    for (size_t index = 0; index < rows.size(); index += kMergedSampleStep)
      samples.push_back(rows[index].key);
    const auto splitters =
        choose_splitters(std::move(samples), rows.size() / kMergedPartitionRowCount + 1);
    partitions.assign(splitters.size() + 1, {});
    const Row* next = rows.data();
    for (const size_t source_end : source_ends) {
      const Row* const end = rows.data() + source_end;
      for (size_t index = 0; index < splitters.size(); ++index) {
        // An exponential search touches fewer cache lines than one of all remaining rows.
        const auto is_before = [&](const Row& row) { return row.key < splitters[index]; };
        std::ptrdiff_t count = kMergedPartitionRowCount / source_ends.size() + 1;
        while (count < end - next && is_before(next[count])) count *= 2;
        const Row* const cut =
            std::partition_point(next, next + std::min(count, end - next), is_before);
        partitions[index].emplace_back(std::exchange(next, cut), cut);
      }
      partitions.back().emplace_back(std::exchange(next, end), end);
    }
  }

  std::vector<Row> rows;
  DetailsPool details;
  std::vector<std::vector<std::span<const Row>>> partitions;  // Each has a span of each source.
};

template <int kIpVersion>
void merge_order(std::span<const RunInput> inputs, RunOrder order, Epoch first_epoch,
                 const RunWriterOptions& options, OrderWriter<kIpVersion>& writer) {
  using Row = RunRow<kIpVersion>;
  const size_t thread_count = options.threads.thread_count;
  // Each round of ranges should also give each thread several stripes.
  const size_t range_row_count =
      std::min<size_t>(options.memory_bytes / sizeof(Row) / thread_count + 1,
                       std::max<size_t>(inputs.size() * kInputBlocksPerRange * kRunBlockRowCount,
                                        size_t{8} * kStripeRowCount));
  const size_t sample_step =
      range_row_count / (kRunBlockRowCount * inputs.size() * kInputSamplesPerRange) + 1;
  std::vector<Conversation> samples;
  std::vector<MergeSource<kIpVersion>> sources;
  uint64_t row_count = 0;
  for (const RunInput& input : inputs) {
    check_not_cancelled(options.cancellation);
    row_count += sources.emplace_back(input, order, sample_step, samples).get_row_count();
  }
  if (row_count == 0) return;
  std::vector<Conversation> bounds =
      choose_splitters(std::move(samples), row_count / range_row_count + 1);
  bounds.insert(bounds.begin(), Conversation());
  bounds.push_back({kGreatestAddress, UINT64_MAX, UINT64_MAX, UINT64_MAX});

  std::vector<DecodedRange<kIpVersion>> ranges(thread_count);
  for (size_t first = 0; first + 1 < bounds.size(); first += thread_count) {
    const size_t count = std::min(thread_count, bounds.size() - 1 - first);
    run_tasks(count, options.threads, [&](size_t index, size_t /*thread_index*/) {
      const Conversation& begin = bounds[first + index];
      const Conversation& end = bounds[first + index + 1];
      for (const auto& source : sources) source.prefetch_rows(begin, end);
      const auto decoder = std::make_unique_for_overwrite<BlockDecoder>();
      DecodedRange<kIpVersion>& range = ranges[index];
      range.rows.clear();
      range.details.clear();
      reserve_huge_pages(range.rows, std::min(row_count, range_row_count * 5 / 4));
      std::vector<size_t> source_ends;
      for (const auto& source : sources) {
        check_not_cancelled(options.cancellation);
        source.read_rows(begin, end, first_epoch, *decoder, range.rows, range.details);
        source_ends.push_back(range.rows.size());
      }
      range.divide_rows(source_ends);
    });
    std::vector<std::span<const std::span<const Row>>> partitions;
    std::vector<size_t> row_counts;
    for (const DecodedRange<kIpVersion>& range : std::span(ranges).first(count)) {
      for (const auto& partition : range.partitions) {
        partitions.emplace_back(partition);
        size_t& partition_size = row_counts.emplace_back();
        for (const std::span<const Row> rows : partition) partition_size += rows.size();
      }
    }
    writer.add_partitions(
        row_counts,
        [&](size_t index, RowSorter<kIpVersion>& sorter) {
          for (const std::span<const Row> rows : partitions[index]) sorter.add_sorted_rows(rows);
        },
        first + count + 1 == bounds.size());
  }
}

}  // namespace

uint64_t merge_runs(std::span<const RunInput> inputs, const RunWriterOptions& options,
                    const RunSink& sink) {
  std::map<Epoch, const Run*> runs;
  for (const RunInput& input : inputs) {
    for (const Epoch epoch : input.epochs) {
      CHECK_INVARIANT(input.run->find_epoch(epoch) != nullptr && !runs.contains(epoch),
                      "epoch {} is absent from its run or taken twice", epoch);
      runs[epoch] = input.run.get();
    }
  }
  CHECK_INVARIANT(!runs.empty() && runs.rbegin()->first - runs.begin()->first < kMaxRunEpochSpan,
                  "{} epochs do not fit in a run", runs.size());
  const EpochScale scale{runs.begin()->first, runs.begin()->second->get_scale().epoch_us};
  uint64_t hash = runs.size();  // Differs from the seed of write_epoch_run, whose encoding differs.
  for (const auto& [epoch, run] : runs) hash = hash_run_epoch(hash, *run->find_epoch(epoch));
  PageWriter pages(get_run_tag(hash), sink);
  RunFooterWriter footer;
  visit_ip_versions([&]<int kIpVersion> {
    for (const RunOrder order : kWrittenRunOrders) {
      OrderWriter<kIpVersion> writer({order, scale}, options, pages, footer);
      merge_order(inputs, order, scale.first_epoch, options, writer);
    }
  });
  for (const auto& [epoch, run] : runs)
    footer.add_epoch(*run->find_epoch(epoch), run->list_batches(epoch));
  return footer.write_footer(scale, pages);
}

}  // namespace flowstitch::collector
