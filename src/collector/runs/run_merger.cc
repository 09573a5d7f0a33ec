// Merges runs by ranges of keys: each thread decodes one range of all inputs, and sorts it.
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

// The samples of all inputs may have the same keys, so this many of each lie in a partition.
constexpr size_t kInputSamplesPerPartition = 8;

// The indexes of the elements that may have a conversation in [begin, end), given their first ones.
template <typename Elements, typename Projection>
std::pair<size_t, size_t> find_key_span(const Elements& elements, const Conversation& begin,
                                        const Conversation& end, Projection get_first_key) {
  const auto count_before = [&](const Conversation& key) -> size_t {
    return std::ranges::lower_bound(elements, key, {}, get_first_key) - elements.begin();
  };
  return {std::max<size_t>(count_before(begin), 1) - 1, count_before(end)};
}

// One order of one input.
class MergeSource {
 public:
  // Adds the first key of every `sample_step`th block to `samples`.
  MergeSource(const RunInput& input, RunOrder order, size_t sample_step,
              std::vector<Conversation>& samples)
      : run_(*input.run),
        order_(order),
        is_taken_(run_.mark_epochs(input.epochs)),
        stripes_(run_.list_stripes(order)) {
    for (const StripeEntry& entry : stripes_)
      prefetch_payload(run_.get_file(), entry.offset, entry.directory_size);
    for (size_t block_count = 0; const StripeEntry& entry : stripes_) {
      const StripeReader stripe(run_.get_file(), order, entry);
      first_keys_.push_back(stripe.get_blocks().front().first_key);
      for (const BlockEntry& block : stripe.get_blocks()) {
        if (block_count++ % sample_step == 0) samples.push_back(block.first_key);
      }
    }
  }

  void prefetch_rows(const Conversation& begin, const Conversation& end) const {
    const auto [first, last] = find_key_span(first_keys_, begin, end, std::identity());
    for (size_t index = first; index < last; ++index) {
      if (first_keys_[index] >= begin)
        prefetch_payload(run_.get_file(), stripes_[index].offset, stripes_[index].size);
    }
  }

  // Appends the taken rows in [begin, end), with their epoch offsets from `first_epoch`.
  void read_rows(const Conversation& begin, const Conversation& end, Epoch first_epoch,
                 BlockDecoder& decoder, std::vector<RunRow>& output) const {
    using enum ColumnGroup;
    std::vector<uint32_t> rows;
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
        const BlockColumns& columns = decoder.decode_groups(kEpochs);
        rows.clear();
        for (uint32_t row = decoder.find_row(begin), end_row = decoder.find_row(end); row < end_row;
             ++row) {
          if (is_taken_[columns.epoch_offsets[row]]) rows.push_back(row);
        }
        if (rows.empty()) continue;
        decoder.append_rows(rows, output);
        for (RunRow& row : std::span(output).last(rows.size()))
          row.epoch_offset += run_.get_scale().first_epoch - first_epoch;
      }
    }
  }

 private:
  const Run& run_;
  const RunOrder order_;
  const std::vector<uint8_t> is_taken_;  // By epoch offset.
  const std::vector<StripeEntry> stripes_;
  std::vector<Conversation> first_keys_;  // By stripe.
};

void merge_order(std::span<const RunInput> inputs, RunOrder order, Epoch first_epoch,
                 const RunWriterOptions& options, OrderWriter& writer) {
  const size_t thread_count = options.threads.thread_count;
  const size_t partition_row_count = options.memory_bytes / kSortedRowBytes / thread_count + 1;
  const size_t sample_step =
      partition_row_count / (kRunBlockRowCount * inputs.size() * kInputSamplesPerPartition) + 1;
  std::vector<Conversation> samples;
  std::vector<MergeSource> sources;
  uint64_t row_count = 0;
  for (const RunInput& input : inputs) {
    check_not_cancelled(options.cancellation);
    sources.emplace_back(input, order, sample_step, samples);
    row_count += input.run->get_row_count(order);
  }
  std::vector<Conversation> bounds =
      choose_splitters(std::move(samples), row_count / partition_row_count + 1);
  bounds.insert(bounds.begin(), Conversation());
  bounds.push_back({kGreatestAddress, UINT64_MAX, UINT64_MAX, UINT64_MAX});

  std::vector<std::vector<RunRow>> buffers(thread_count);
  for (size_t first = 0; first + 1 < bounds.size(); first += thread_count) {
    const size_t count = std::min(thread_count, bounds.size() - 1 - first);
    std::vector<std::span<RunRow>> partitions(count);
    run_tasks(count, options.threads, [&](size_t index, size_t /*thread_index*/) {
      const Conversation& begin = bounds[first + index];
      const Conversation& end = bounds[first + index + 1];
      for (const MergeSource& source : sources) source.prefetch_rows(begin, end);
      const auto decoder = std::make_unique<BlockDecoder>();
      buffers[index].clear();
      reserve_huge_pages(buffers[index], std::min(row_count, partition_row_count * 5 / 4));
      for (const MergeSource& source : sources) {
        check_not_cancelled(options.cancellation);
        source.read_rows(begin, end, first_epoch, *decoder, buffers[index]);
      }
      partitions[index] = buffers[index];
    });
    writer.add_partitions(partitions);
  }
  writer.finish_order();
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
  for (const RunOrder order : kRunOrders) {
    OrderWriter writer({order, scale}, options, pages, footer);
    merge_order(inputs, order, scale.first_epoch, options, writer);
  }
  for (const auto& [epoch, run] : runs)
    footer.add_epoch(*run->find_epoch(epoch), run->list_batches(epoch));
  return footer.write_footer(scale, pages);
}

}  // namespace flowstitch::collector
