#include "collector/runs/run_search.h"

#include <algorithm>
#include <deque>
#include <limits>
#include <numeric>

#include "collector/runs/run_chunk.h"

namespace flowstitch::collector {
namespace {

// A task starts the reads of all its stripes before it decodes one, so the disk works on many.
constexpr size_t kTaskStripeCount = 8;
constexpr uint64_t kSampledStripeCount = 16;
constexpr uint64_t kBlocksPerPortMatch = 4;  // An assumption for SearchPlan.
// A group that the handler reads in at least one of this many blocks is read for all.
constexpr uint64_t kPrefetchBlockRatio = 4;

void add_search_tasks(RunOrder order, bool is_by_address, std::span<const StripeEntry> stripes,
                      std::vector<SearchTask>& tasks) {
  // A short search is divided further, so that it occupies all threads.
  const size_t task_size = std::clamp<size_t>(stripes.size() / 16, 1, kTaskStripeCount);
  for (size_t begin = 0; begin < stripes.size(); begin += task_size) {
    const auto part = stripes.subspan(begin, std::min(task_size, stripes.size() - begin));
    tasks.push_back({order, is_by_address, {part.begin(), part.end()}});
  }
}

// Those that end at or after `address`.
std::span<const AddressRange> skip_ranges(std::span<const AddressRange> ranges,
                                          const NumericAddress& address) {
  if (ranges.empty() || address <= ranges.front().last) return ranges;
  return {std::ranges::lower_bound(ranges, address, {}, &AddressRange::last), ranges.end()};
}

bool is_in_first_range(std::span<const AddressRange> ranges, const NumericAddress& address) {
  return !ranges.empty() && ranges.front().first <= address;
}

// Marks the leading addresses of the open block that are in `ranges`. Returns whether any is.
bool match_leading_addresses(BlockDecoder& decoder, std::span<const AddressRange> ranges,
                             bool* is_match) {
  const BlockColumns& columns = decoder.decode_groups(ColumnGroup::kLeadingAddresses);
  bool has_match = false;
  for (uint32_t index = 0; index < columns.leading_count; ++index) {
    ranges = skip_ranges(ranges, columns.addresses[index]);
    has_match |= is_match[index] = is_in_first_range(ranges, columns.addresses[index]);
  }
  return has_match;
}

std::vector<uint32_t> find_address_blocks(StripeReader& stripe, const StripeEntry& entry,
                                          std::span<const AddressRange> ranges,
                                          BlockDecoder& decoder) {
  std::vector<uint32_t> indexes;
  const std::span<const BlockEntry> blocks = stripe.get_blocks();
  std::array<bool, kRunBlockRowCount> is_match;
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    const NumericAddress& first = blocks[index].first_key.leading;
    ranges = skip_ranges(ranges, first);
    if (!is_in_first_range(ranges, index + 1 < blocks.size() ? blocks[index + 1].first_key.leading
                                                             : entry.last_address))
      continue;
    decoder.open_block(stripe, index, {});
    if (is_in_first_range(ranges, first) ||
        match_leading_addresses(decoder, ranges, is_match.data()))
      indexes.push_back(index);
  }
  return indexes;
}

// Those among `indexes` that may have one of `ports`.
std::vector<uint32_t> select_port_blocks(StripeReader& stripe, std::vector<uint32_t> indexes,
                                         std::span<const uint16_t> ports, BlockDecoder& decoder) {
  const auto has_server_port = [&](uint32_t index) {
    decoder.open_block(stripe, index, {});
    const BlockColumns& columns = decoder.decode_groups(ColumnGroup::kServerPorts);
    const std::span server_ports(columns.server_ports.data(), columns.server_port_count);
    return std::ranges::any_of(
        ports, [&](uint16_t port) { return std::ranges::binary_search(server_ports, port); });
  };
  std::erase_if(indexes, [&](uint32_t index) {
    return ports.empty() ||
           (ports.back() < stripe.get_blocks()[index].min_client_port && !has_server_port(index));
  });
  return indexes;
}

void prefetch_server_ports(const Run& run, const StripeEntry& entry) {
  prefetch_payload(run.get_file(), entry.offset, entry.directory_size);
  prefetch_payload(run.get_file(), entry.offset + entry.address_end,
                   entry.port_end - entry.address_end);
}

std::vector<uint32_t> select_task_blocks(const RowBounds& bounds, const SearchTask& task,
                                         StripeReader& stripe, const StripeEntry& entry,
                                         BlockDecoder& decoder) {
  std::vector<uint32_t> blocks =
      task.is_by_address ? find_address_blocks(stripe, entry, *bounds.addresses, decoder)
                         : stripe.list_blocks();
  return bounds.ports ? select_port_blocks(stripe, std::move(blocks), *bounds.ports, decoder)
                      : blocks;
}

// Removes the rows for which `is_kept` is false, without a branch.
template <typename Predicate>
void keep_rows(std::vector<uint32_t>& rows, Predicate is_kept) {
  size_t kept_count = 0;
  for (const uint32_t row : rows) {
    rows[kept_count] = row;
    kept_count += is_kept(row);
  }
  rows.resize(kept_count);
}

}  // namespace

class RunSearch::TaskRunner {
 public:
  TaskRunner(RunSearch& search, const Run& run, std::span<const Epoch> epochs,
             const SearchTask& task, bool splits_epochs)
      : search_(search), bounds_(search.bounds_), run_(run), task_(task) {
    if (epochs.size() < run.get_epochs().size()) is_epoch_selected_ = run.mark_epochs(epochs);
    if (epochs.size() == 1) only_epoch_ = epochs[0];
    if (!splits_epochs && !epochs.empty()) begin_segment(epochs);
  }

  void read_stripes(const ChunkHandler& handle_chunk, bool splits_epochs) {
    for (const StripeEntry& entry : task_.stripes) {
      prefetch_payload(run_.get_file(), entry.offset,
                       task_.is_by_address ? entry.address_end : entry.directory_size);
      if (bounds_.ports) prefetch_server_ports(run_, entry);
    }
    const GroupMask groups = predict_groups();
    std::deque<std::pair<StripeReader, std::vector<uint32_t>>> stripes;
    for (const StripeEntry& entry : task_.stripes) {
      auto& [stripe, blocks] =
          stripes.emplace_back(StripeReader(run_.get_file(), task_.order, entry), 0);
      blocks = select_task_blocks(bounds_, task_, stripe, entry, *decoder_);
      stripe.prefetch_groups(blocks, groups);
    }
    for (; !stripes.empty(); stripes.pop_front()) {
      auto& [stripe, blocks] = stripes.front();
      if (const GroupMask added = predict_groups() & ~groups) stripe.prefetch_groups(blocks, added);
      stripe.load_groups(blocks, predict_groups());
      std::array<uint64_t, kColumnGroupCount> decoded_counts{};
      for (const uint32_t block : blocks) {
        decoder_->open_block(stripe, block, run_.get_scale());
        select_rows();
        pass_rows(handle_chunk, splits_epochs);
        for (size_t group = 0; group < kColumnGroupCount; ++group)
          decoded_counts[group] += decoder_->get_decoded_groups() >> group & 1;
      }
      for (size_t group = 0; group < kColumnGroupCount; ++group)
        search_.decoded_counts_[group] += decoded_counts[group];
      search_.block_count_ += blocks.size();
    }
  }

 private:
  GroupMask predict_groups() const {
    const uint64_t block_count = search_.block_count_;
    if (block_count == 0) return kAllGroups;
    GroupMask groups = 0;
    for (size_t group = 0; group < kColumnGroupCount; ++group)
      groups |= (search_.decoded_counts_[group] * kPrefetchBlockRatio >= block_count) << group;
    return groups;
  }

  void begin_segment(std::span<const Epoch> epochs) {
    SortedSegment::Scope scope{epochs.front(), 0, static_cast<uint32_t>(task_.order),
                               task_.is_by_address};
    for (const Epoch epoch : epochs) {
      if (epoch - scope.first_epoch >= std::numeric_limits<uint64_t>::digits) return;
      scope.epoch_mask |= uint64_t{1} << (epoch - scope.first_epoch);
    }
    chunk_.set_segment({search_.segment_count_++, scope});
  }

  void select_rows() {
    using enum ColumnGroup;
    const BlockColumns& columns = decoder_->decode_groups(kRowTypes);
    rows_.resize(decoder_->get_row_count());
    std::iota(rows_.begin(), rows_.end(), 0);
    if (task_.is_by_address) {
      std::array<bool, kRunBlockRowCount> is_match{};
      match_leading_addresses(*decoder_, *bounds_.addresses, is_match.data());
      keep_rows(rows_, [&](uint32_t row) { return is_match[columns.leading_indexes[row]]; });
    }
    if (bounds_.kind == RowKind::kFlows)
      keep_rows(rows_, [&](uint32_t row) { return (columns.types[row] & kSecondaryBit) == 0; });
    if (!is_epoch_selected_.empty()) {
      decoder_->decode_groups(kEpochs);
      keep_rows(rows_,
                [&](uint32_t row) { return is_epoch_selected_[columns.epoch_offsets[row]]; });
    }
    if (!task_.is_by_address || task_.order != RunOrder::kByClient || rows_.empty()) return;
    // The order by server has passed on the rows whose two addresses are both searched.
    decoder_->decode_groups(kPeers);
    keep_rows(rows_, [&, peer_index = 0, is_kept = false](uint32_t row) mutable {
      if (std::exchange(peer_index, columns.peer_indexes[row]) == columns.peer_indexes[row])
        return is_kept;
      const NumericAddress& peer = columns.addresses[peer_index];
      return is_kept = !is_in_first_range(skip_ranges(*bounds_.addresses, peer), peer);
    });
  }

  void pass_rows(const ChunkHandler& handle_chunk, bool splits_epochs) {
    if (rows_.empty()) return;
    if (only_epoch_ || !splits_epochs) {
      chunk_.set_rows(rows_, only_epoch_);
      return handle_chunk(chunk_);
    }
    const BlockColumns& columns = decoder_->decode_groups(ColumnGroup::kEpochs);
    const auto get_offset = [&](uint32_t row) { return columns.epoch_offsets[row]; };
    std::ranges::stable_sort(rows_, {}, get_offset);
    for (auto begin = rows_.begin(); begin != rows_.end();) {
      const auto end =
          std::ranges::upper_bound(begin, rows_.end(), get_offset(*begin), {}, get_offset);
      chunk_.set_rows({begin, end}, run_.get_scale().first_epoch + get_offset(*begin));
      handle_chunk(chunk_);
      begin = end;
    }
  }

  RunSearch& search_;
  const RowBounds& bounds_;
  const Run& run_;
  const SearchTask& task_;
  std::vector<uint8_t> is_epoch_selected_;  // By epoch offset. Empty if all are.
  std::optional<Epoch> only_epoch_;
  const std::unique_ptr<BlockDecoder> decoder_ = std::make_unique_for_overwrite<BlockDecoder>();
  RunChunk chunk_{*decoder_, bounds_.kind};
  std::vector<uint32_t> rows_;
};

// The rows of a port are adjacent in one order if few servers offer it, and in the other if few
// clients scan it.
RunOrder RunSearch::choose_scan_order(const Run& run) const {
  if (bounds_.min_bytes >= kLargeFlowBytes) return RunOrder::kLargeFlows;
  if (!bounds_.ports || run.get_stripe_count(RunOrder::kByServer) < 4 * kSampledStripeCount)
    return RunOrder::kByServer;
  const auto decoder = std::make_unique_for_overwrite<BlockDecoder>();
  const auto count_sampled_blocks = [&](RunOrder order) {
    std::vector<StripeEntry> samples;
    for (uint64_t index = 0; index < kSampledStripeCount; ++index) {
      samples.push_back(
          run.list_stripes(order, index * run.get_stripe_count(order) / kSampledStripeCount, 1)
              .at(0));
      prefetch_server_ports(run, samples.back());
    }
    size_t block_count = 0;
    for (const StripeEntry& entry : samples) {
      StripeReader stripe(run.get_file(), order, entry);
      block_count +=
          select_port_blocks(stripe, stripe.list_blocks(), *bounds_.ports, *decoder).size();
    }
    return block_count;
  };
  // A block by client is read whole.
  return 2 * count_sampled_blocks(RunOrder::kByClient) < count_sampled_blocks(RunOrder::kByServer)
             ? RunOrder::kByClient
             : RunOrder::kByServer;
}

SearchPlan RunSearch::plan_search(const Run& run) const {
  if (bounds_.addresses) {
    SearchPlan plan;
    for (const RunOrder order : {RunOrder::kByServer, RunOrder::kByClient}) {
      std::vector<StripeEntry> stripes;
      for (const StripeMatch& match : run.find_stripes(order, *bounds_.addresses)) {
        stripes.push_back(match.entry);
        plan.estimated_row_count += match.is_inside_range ? match.entry.row_count : 0;
      }
      add_search_tasks(order, /*is_by_address=*/true, stripes, plan.tasks);
    }
    const bool is_large = bounds_.min_bytes >= kLargeFlowBytes;
    if (plan.estimated_row_count <=
        run.get_row_count(is_large ? RunOrder::kLargeFlows : RunOrder::kByServer))
      return plan;
  }
  const RunOrder order = choose_scan_order(run);
  SearchPlan plan{.estimated_row_count =
                      run.get_row_count(order) / (bounds_.ports ? kBlocksPerPortMatch : 1)};
  add_search_tasks(order, /*is_by_address=*/false, run.list_stripes(order), plan.tasks);
  return plan;
}

void RunSearch::run_task(const Run& run, std::span<const Epoch> epochs, const SearchTask& task,
                         const ChunkHandler& handle_chunk, bool splits_epochs) {
  TaskRunner(*this, run, epochs, task, splits_epochs).read_stripes(handle_chunk, splits_epochs);
}

uint64_t RunSearch::check_task_pages(const Run& run, const SearchTask& task) const {
  const auto decoder = std::make_unique_for_overwrite<BlockDecoder>();
  uint64_t row_count = 0;
  for (const StripeEntry& entry : task.stripes) {
    StripeReader stripe(run.get_file(), task.order, entry);
    const std::vector<uint32_t> blocks = select_task_blocks(bounds_, task, stripe, entry, *decoder);
    stripe.prefetch_groups(blocks, kAllGroups);
    stripe.load_groups(blocks, kAllGroups);
    for (const uint32_t block : blocks) row_count += stripe.get_blocks()[block].row_count;
  }
  return row_count;
}

void scan_run(const Run& run, std::span<const Epoch> epochs, RowKind kind,
              const ChunkHandler& handle_chunk) {
  RunSearch search({kind});
  for (const SearchTask& task : search.plan_search(run).tasks)
    search.run_task(run, epochs, task, handle_chunk);
}

}  // namespace flowstitch::collector
