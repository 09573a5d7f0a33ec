// Sorts an epoch by distribution. Its batches are decoded once, and each order distributes pointers
// to the rows into ranges of keys. If the rows exceed the memory, each pass keeps some ranges.
#include <algorithm>
#include <numeric>
#include <optional>

#include "collector/runs/order_writer.h"
#include "collector/runs/source_batch.h"
#include "common/base/cancellation.h"
#include "common/base/huge_pages.h"

namespace flowstitch::collector {
namespace {

// The rows of a partition then stay in the processor's cache while they are sorted.
constexpr size_t kPartitionRowCount = 1 << 12;
constexpr uint16_t kNoPartition = UINT16_MAX;
constexpr size_t kGroupsPerThread = 4;
// This many binary searches advance together, so that their loads overlap.
constexpr size_t kSearchWidth = 8;

// Writes the rows of one IP version.
template <int kIpVersion>
class EpochSorter {
 public:
  EpochSorter(std::span<std::optional<SourceBatch>> batches, const RunWriterOptions& options)
      : options_(options), batches_(batches) {
    for (const auto& batch : batches) row_count_ += batch->get_row_count(kIpVersion);
    const size_t group_size = row_count_ / (kGroupsPerThread * options.threads.thread_count);
    for (auto& batch : batches) {
      if (batch->get_row_count(kIpVersion) == 0) continue;
      if (groups_.empty() || groups_.back().row_count > group_size) groups_.emplace_back();
      groups_.back().batches.push_back(&*batch);
      groups_.back().row_count += batch->get_row_count(kIpVersion);
    }
  }

  // The orders must come in the sequence of kWrittenRunOrders.
  void write_order(RunOrder order, OrderWriter<kIpVersion>& writer) {
    size_t row_count = 0;
    for (const Group& group : groups_) row_count += group.get_row_count(order);
    if (row_count == 0) return;
    const std::vector<Key> splitters = sample_splitters(order, row_count);
    const size_t partition_count = splitters.size() + 1;
    const size_t pass_count = std::min(count_passes(row_count), partition_count);
    for (size_t pass = 0; pass < pass_count; ++pass) {
      const size_t first = pass * partition_count / pass_count;
      const size_t last = (pass + 1) * partition_count / pass_count - 1;
      const std::span<const Key> pass_splitters = std::span(splitters).subspan(first, last - first);
      visit_groups([&](Group& group) {
        if (order == RunOrder::kByServer || count_passes(row_count_) > 1) {
          load_rows(group, order, first > 0 ? &splitters[first - 1] : nullptr,
                    last < splitters.size() ? &splitters[last] : nullptr, pass_count);
        } else if (order == RunOrder::kByClient) {
          for (Row& row : group.rows) row.key.swap_addresses();
        }
        assign_partitions(group, order, pass_splitters);
      });
      write_partitions(last + 1 - first, pass + 1 == pass_count, writer);
    }
  }

 private:
  using Key = RowKey<kIpVersion>;
  using Row = RunRow<kIpVersion>;

  // Consecutive batches, and those of their rows that the current pass needs.
  struct Group {
    size_t get_row_count(RunOrder order) const {
      return order == RunOrder::kLargeFlows ? large_row_count : row_count;
    }

    std::vector<SourceBatch*> batches;
    size_t row_count = 0;
    size_t large_row_count = 0;  // Known after the first pass.
    std::vector<Row> rows;
    DetailsPool details;
    std::vector<uint16_t> partitions;  // By row.
    // By partition, the number of rows, and then the position of the next one among the pointers.
    std::vector<size_t> offsets;
  };

  // Each row also has a pointer and a partition.
  size_t count_passes(size_t row_count) const {
    return row_count * (sizeof(Row) + sizeof(uint64_t) + sizeof(uint16_t)) /
               std::max<size_t>(options_.memory_bytes, 1) +
           1;
  }

  void visit_groups(const std::function<void(Group& group)>& visit) {
    run_tasks(groups_.size(), options_.threads, [&](size_t index, size_t /*thread_index*/) {
      check_not_cancelled(options_.cancellation);
      visit(groups_[index]);
    });
  }

  std::vector<Key> sample_splitters(RunOrder order, size_t row_count) const {
    std::vector<Key> samples;
    for (const auto& batch : batches_) {
      for (const NumericKey& key : batch->get_samples()) {
        if (key.source.ip_version == kIpVersion)
          samples.push_back(Key::make_key(make_conversation(key, order)));
      }
    }
    return choose_splitters(std::move(samples),
                            std::min<size_t>(row_count / kPartitionRowCount + 1, kNoPartition));
  }

  // Keeps the rows of `order` whose keys are in [begin, end). A null bound is open.
  void load_rows(Group& group, RunOrder order, const Key* begin, const Key* end,
                 size_t pass_count) const {
    group.rows.clear();
    group.details.clear();
    const size_t row_count = group.get_row_count(order);
    reserve_huge_pages(group.rows, std::min(row_count, row_count * 5 / 4 / pass_count));
    size_t large_row_count = 0;
    const auto keep_rows = [&](std::span<Row> rows) {
      for (Row& row : rows) {
        const bool is_large = row.values.is_large();
        large_row_count += is_large;
        if (order == RunOrder::kByClient) row.key.swap_addresses();
        if ((begin != nullptr && row.key < *begin) || (end != nullptr && !(row.key < *end)) ||
            (order == RunOrder::kLargeFlows && !is_large))
          continue;
        if (row.values.has_details) row.values.set_details(*row.values.details, group.details);
        group.rows.push_back(row);
      }
    };
    for (SourceBatch* batch : group.batches) {
      check_not_cancelled(options_.cancellation);
      batch->read_rows<kIpVersion>(keep_rows);
    }
    group.large_row_count = large_row_count;
  }

  static void assign_partitions(Group& group, RunOrder order, std::span<const Key> splitters) {
    const std::span<const Row> rows = group.rows;
    group.partitions.resize(rows.size());
    group.offsets.assign(splitters.size() + 1, 0);
    if (order == RunOrder::kLargeFlows) {
      for (size_t index = 0; index < rows.size(); ++index) {
        uint16_t& partition = group.partitions[index] = kNoPartition;
        if (!rows[index].values.is_large()) continue;
        partition = std::upper_bound(splitters.begin(), splitters.end(), rows[index].key) -
                    splitters.begin();
        ++group.offsets[partition];
      }
      return;
    }
    for (size_t first = 0; first < rows.size(); first += kSearchWidth) {
      std::array<Key, kSearchWidth> keys;
      for (size_t lane = 0; lane < kSearchWidth; ++lane)
        keys[lane] = rows[std::min(first + lane, rows.size() - 1)].key;
      // The partition is among the `count` ones from this one on.
      std::array<size_t, kSearchWidth> partitions{};
      for (size_t count = splitters.size() + 1; count > 1; count -= count / 2) {
        const Key* const middle = &splitters[count / 2 - 1];
#pragma GCC unroll 8
        for (size_t lane = 0; lane < kSearchWidth; ++lane)
          partitions[lane] += count / 2 & ~make_opaque_mask(keys[lane] < middle[partitions[lane]]);
      }
      for (size_t lane = 0; lane < std::min(kSearchWidth, rows.size() - first); ++lane) {
        group.partitions[first + lane] = partitions[lane];
        ++group.offsets[partitions[lane]];
      }
    }
  }

  void write_partitions(size_t partition_count, bool is_last, OrderWriter<kIpVersion>& writer) {
    std::vector<size_t> begins(partition_count);
    std::vector<size_t> row_counts(partition_count);
    size_t offset = 0;
    for (size_t partition = 0; partition < partition_count; ++partition) {
      begins[partition] = offset;
      for (Group& group : groups_) offset += std::exchange(group.offsets[partition], offset);
      row_counts[partition] = offset - begins[partition];
    }
    reserve_huge_pages(pointers_, offset);
    pointers_.resize(std::max(pointers_.size(), offset));
    visit_groups([&](Group& group) {
      for (size_t index = 0; index < group.rows.size(); ++index) {
        const uint16_t partition = group.partitions[index];
        if (partition != kNoPartition) pointers_[group.offsets[partition]++] = &group.rows[index];
      }
    });
    writer.add_partitions(
        row_counts,
        [&](size_t index, RowSorter<kIpVersion>& sorter) {
          sorter.add_rows(std::span(pointers_).subspan(begins[index], row_counts[index]));
        },
        is_last);
  }

  const RunWriterOptions& options_;
  const std::span<std::optional<SourceBatch>> batches_;
  size_t row_count_ = 0;
  std::deque<Group> groups_;
  std::vector<const Row*> pointers_;  // By partition, and in the order of the batches' rows.
};

}  // namespace

uint64_t write_epoch_run(const EpochRows& epoch, const RunWriterOptions& options,
                         const RunSink& sink) {
  const EpochScale scale{epoch.description.identity.epoch, epoch.epoch_us};
  PageWriter pages(get_run_tag(hash_run_epoch(0, epoch.description)), sink);
  RunFooterWriter footer;
  std::vector<std::optional<SourceBatch>> batches(epoch.batches.size());
  run_tasks(batches.size(), options.threads, [&](size_t index, size_t /*thread_index*/) {
    check_not_cancelled(options.cancellation);
    batches[index].emplace(epoch, index);
  });
  visit_ip_versions([&]<int kIpVersion> {
    EpochSorter<kIpVersion> sorter(batches, options);
    for (const RunOrder order : kWrittenRunOrders) {
      OrderWriter<kIpVersion> writer({order, scale, /*uses_bins=*/false}, options, pages, footer);
      sorter.write_order(order, writer);
    }
  });
  RunEpoch description = epoch.description;
  description.record_count = description.flow_count = description.flow_bytes = 0;
  std::vector<RunBatch> descriptions;
  for (const auto& batch : batches) {
    batch->add_counts(description);
    descriptions.push_back(batch->get_description());
  }
  footer.add_epoch(description, descriptions);
  return footer.write_footer(scale, pages);
}

}  // namespace flowstitch::collector
