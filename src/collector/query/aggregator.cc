#include "collector/query/aggregator.h"

#include <algorithm>
#include <atomic>

#include "collector/query/groups/group_writer.h"
#include "collector/query/request/request_body.h"
#include "common/base/cancellation.h"
#include "common/base/heap.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kPartitionSplitFactor = 4;
// A query that needs more partitions, each with a scan of its own, is refused.
constexpr size_t kMaxPartitionCount = 256;
// The scan for bounds also computes groups until they exceed this size, which wastes little time.
// The shards divide it, because each of them wastes that time.
constexpr size_t kSmallTableBytes = size_t{16} << 20;
constexpr size_t kCandidateBucketsPerGroup = kBucketCount / Aggregator::kMaxBoundedGroupCount;

struct TableOverflow : std::exception {};

// The threads for the steps that follow a scan. Starting them takes longer than one thread needs
// for the totals, or for one group per epoch or router.
ThreadOptions get_table_threads(const Grouping& grouping, const QueryLimits& limits) {
  const bool has_few_groups =
      !grouping.distinct && grouping.keys.size() <= 1 &&
      std::ranges::all_of(grouping.keys, is_constant_in_batch, &KeyField::field);
  return has_few_groups ? ThreadOptions() : limits.threads;
}

Aggregator::GroupHandler make_row_adder(TopRows& top_rows) {
  return [&](const ResultRow& group, size_t /*thread_index*/) { top_rows.add_row(group); };
}

}  // namespace

bool Aggregator::can_use_bounds(const Grouping& grouping, const RowOrder& order, uint64_t limit) {
  const bool is_costly = grouping.keys.size() > 1 || grouping.distinct ||
                         std::ranges::any_of(grouping.keys, is_address_field, &KeyField::field);
  return limit < kMaxBoundedGroupCount && is_costly && !grouping.keys.empty() &&
         !order.is_ascending && BucketBounds::is_supported(order.field);
}

Aggregator::Aggregator(const ClusterScanner& scanner, uint64_t hash_seed)
    : scanner_(scanner),
      layout_(scanner.get_query().grouping, hash_seed),
      rollup_(RollupReader::choose_table(scanner.get_query().source, layout_.get_grouping())),
      shard_request_(scanner.get_shard_request()),
      admission_(*scanner.get_limits().aggregation_limiter, std::try_to_lock) {
  shard_request_.parameters.emplace("hash_seed", std::to_string(hash_seed));
  if (layout_.get_grouping().distinct) {
    shard_request_.parameters.emplace("distinct_format", std::to_string(kDistinctFormatVersion));
  }
}

// Freed tables stay in their threads' arenas, where they count against the memory limit.
Aggregator::~Aggregator() { trim_heap(SIZE_MAX); }

uint64_t Aggregator::get_bucket_seed() const {
  return shard_request_.get_flag(kSavedBucketsParameter) ? kSavedBucketSeed
                                                         : layout_.get_hash_seed();
}

template <typename RowSelector, typename RollupAdder>
ScanSummary Aggregator::scan_groups(const ApiRequest& request, bool stops_at_overflow,
                                    RowSelector select_rows, RollupAdder add_rollup,
                                    GroupTable& table) const {
  std::vector writers(scanner_.get_limits().threads.thread_count, GroupWriter(table));
  std::vector frame_readers(scanner_.get_thread_count(), GroupFrameReader(table));
  const auto check_overflow = [&] {
    if (stops_at_overflow && table.has_overflowed()) throw TableOverflow();
  };
  const auto add_rows = [&](FieldReader& reader, RowSelection rows, size_t thread_index) {
    rows = select_rows(reader, rows, thread_index);
    if (!rows.empty() && !table.has_overflowed()) writers[thread_index].add_rows(reader, rows);
    check_overflow();
    return true;
  };
  const auto make_decoder = [&](size_t thread_index) {
    return RowStreamDecoder([](auto /*rows*/) { throw Error("a shard sent rows, not groups"); },
                            [&, thread_index](FrameType type, std::string_view payload) {
                              frame_readers[thread_index].read_frame(type, payload);
                              check_overflow();
                            });
  };
  RollupSource rollups;
  if (rollup_) rollups.kind = &rollup_->get_index_kind();
  rollups.read_file = [&](const IndexFile& file, auto epochs, size_t thread_index) {
    if (!rollup_->can_read_file(file, epochs)) return false;
    add_rollup(file, writers[thread_index], thread_index);
    check_overflow();
    return true;
  };
  ScanSummary summary{scanner_.scan_shards(request, add_rows, make_decoder, rollups)};
  run_tasks(
      writers.size(), get_table_threads(layout_.get_grouping(), scanner_.get_limits()),
      [&](size_t index, size_t /*thread_index*/) { GroupWriter::flush_buffers(writers, index); });
  check_overflow();
  summary.has_all_groups = !table.has_overflowed();
  for (const GroupFrameReader& reader : frame_readers) summary.add_summary(reader.get_summary());
  return summary;
}

ScanSummary Aggregator::compute_bounds(Field counter, const TableHandler& handle_table) const {
  const QueryLimits& limits = scanner_.get_limits();
  ApiRequest request = shard_request_;
  request.parameters.emplace("bounds", "true");
  std::vector<BucketBounds> thread_bounds(limits.threads.thread_count);
  const uint64_t seed = get_bucket_seed();
  const auto add_to_bounds = [&](FieldReader& reader, RowSelection rows, size_t thread_index) {
    ValueBlock buckets;
    read_buckets(reader, layout_.get_grouping().keys, seed, rows, buckets);
    thread_bounds[thread_index].add_rows(reader, counter, rows, buckets);
    return rows;
  };
  const size_t table_bytes = kSmallTableBytes / scanner_.get_deployment().get_shard_count();
  GroupTable table(layout_, std::min(table_bytes, limits.group_memory_bytes));
  const auto add_rollup = [&](const IndexFile& file, GroupWriter& writer, size_t thread_index) {
    BucketBounds& bounds = thread_bounds[thread_index];
    if (seed == kSavedBucketSeed && rollup_->has_saved_buckets()) {
      table.mark_overflowed();
      return rollup_->add_saved_bounds(file, counter, bounds);
    }
    rollup_->read_totals(file, BucketSet(), seed, [&](auto key, const GroupTotals& totals) {
      bounds.add_totals(find_bucket(layout_.get_grouping().keys, key, seed), counter, totals);
      if (!table.has_overflowed()) writer.add_totals(key, totals);
    });
  };
  ScanSummary summary =
      scan_groups(request, /*stops_at_overflow=*/false, add_to_bounds, add_rollup, table);
  for (BucketBounds& bounds : thread_bounds) summary.add_summary({.bounds = std::move(bounds)});
  if (summary.has_all_groups) handle_table(table);
  return summary;
}

std::optional<uint64_t> Aggregator::try_fill_table(const BucketSet& buckets,
                                                   GroupTable& table) const {
  const bool has_all_buckets = buckets.count_buckets() == kBucketCount;
  ApiRequest request = shard_request_;
  if (!has_all_buckets) append_body_part(kBucketSetSizeParameter, buckets.get_bytes(), request);
  std::vector<std::array<uint32_t, kBlockSize>> selections(scanner_.get_thread_count());
  const uint64_t seed = get_bucket_seed();
  const auto select_rows = [&](FieldReader& reader, RowSelection rows, size_t thread_index) {
    if (has_all_buckets) return rows;
    ValueBlock row_buckets;
    read_buckets(reader, layout_.get_grouping().keys, seed, rows, row_buckets);
    uint32_t* selection = selections[thread_index].data();
    size_t selected_count = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      selection[selected_count] = rows[index];
      selected_count += buckets.contains(row_buckets[index]);
    }
    return RowSelection(selection, selected_count);
  };
  const auto add_rollup = [&](const IndexFile& file, GroupWriter& writer, size_t /*thread_index*/) {
    rollup_->read_totals(file, buckets, seed, std::bind_front(&GroupWriter::add_totals, &writer));
  };
  try {
    return scan_groups(request, /*stops_at_overflow=*/true, select_rows, add_rollup, table)
        .revision;
  } catch (const TableOverflow&) {
    return std::nullopt;
  }
}

std::optional<uint64_t> Aggregator::try_aggregate(const BucketSet& buckets, size_t memory_bytes,
                                                  const TableHandler& handle_table) const {
  for (int attempt = 1;; ++attempt) {
    GroupTable table(layout_, memory_bytes);
    try {
      const std::optional<uint64_t> revision = try_fill_table(buckets, table);
      if (revision) handle_table(table);
      return revision;
    } catch (const InterruptedResponseError&) {
      if (attempt == kMaxResponseAttemptCount) throw;
    }
  }
}

std::optional<uint64_t> Aggregator::aggregate_buckets(const BucketSet& buckets,
                                                      const TableHandler& handle_table) const {
  const size_t memory_bytes = scanner_.get_limits().group_memory_bytes;
  const size_t bucket_count = buckets.count_buckets();
  std::optional<uint64_t> revision;
  // Waiting in the middle of a scan would block other shards, which may hold their own limiters.
  if (!admission_ && bucket_count > 0) {
    revision = try_aggregate(buckets, scanner_.get_limits().get_small_group_bytes(), handle_table);
    if (revision) return revision;
    admission_ =
        wait_for_admission(*scanner_.get_limits().aggregation_limiter, scanner_.get_cancellation());
  }
  // A partition has the next `partition_size` buckets. All partitions are about equally large, so
  // after an overflow the later ones keep the reduced size.
  for (size_t begin = 0, partition_size = bucket_count; begin < bucket_count;) {
    size_t index = 0;
    const BucketSet partition =
        buckets.select_buckets([&](size_t /*bucket*/) { return index++ - begin < partition_size; });
    revision = try_aggregate(partition, memory_bytes, handle_table);
    if (revision) {
      begin += partition_size;
      continue;
    }
    if (partition_size == 1 || partition_size * kMaxPartitionCount < 2 * bucket_count ||
        layout_.get_grouping().keys.empty()) {
      throw InputError(
          "the groups exceed the memory limit of {} MiB; narrow the period or the filter",
          memory_bytes >> 20);
    }
    partition_size = (partition_size + kPartitionSplitFactor - 1) / kPartitionSplitFactor;
  }
  return revision;
}

bool Aggregator::try_aggregate_partitions(AddressPartitioner& partitioner,
                                          const TableHandler& handle_table) const {
  // Each partition waits for the limiter itself.
  if (admission_) admission_.unlock();
  for (bool has_passed_table = false; !partitioner.is_finished();) {
    const ClusterScanner scanner = partitioner.take_partition();
    size_t group_bytes = 0;
    try {
      Aggregator(scanner, layout_.get_hash_seed())
          .aggregate_buckets(BucketSet(), [&](const GroupTable& table) {
            has_passed_table = true;
            group_bytes += table.get_allocated_bytes();
            handle_table(table);
          });
    } catch (const InputError&) {
      if (has_passed_table) throw;
      return false;
    }
    partitioner.adapt_size(group_bytes);
  }
  return true;
}

void Aggregator::aggregate_all(const TableHandler& handle_table) const {
  if (!rollup_ && AddressPartitioner::is_applicable(scanner_.get_query())) {
    if (try_aggregate(BucketSet(), scanner_.get_limits().get_small_group_bytes(), handle_table))
      return;
    std::optional<AddressPartitioner> partitioner =
        AddressPartitioner::create_partitioner(scanner_);
    if (partitioner && try_aggregate_partitions(*partitioner, handle_table)) return;
  }
  aggregate_buckets(BucketSet(), handle_table);
}

bool Aggregator::try_stream_few_groups(const GroupHandler& handle_group) const {
  const auto pass_groups = [&](const GroupTable& table) {
    visit_groups(table, nullptr, handle_group);
  };
  return try_aggregate(BucketSet(), scanner_.get_limits().get_small_group_bytes(), pass_groups)
      .has_value();
}

uint64_t Aggregator::visit_groups(const GroupTable& table, const TopRows* top_rows,
                                  const GroupHandler& handle_group) const {
  std::atomic<uint64_t> group_count = 0;
  run_tasks(
      GroupTable::kStripeCount, get_table_threads(layout_.get_grouping(), scanner_.get_limits()),
      [&](size_t stripe, size_t thread_index) {
        check_not_cancelled(scanner_.get_cancellation());
        group_count += table.visit_groups(
            stripe, top_rows, [&](const ResultRow& group) { handle_group(group, thread_index); });
      });
  return group_count;
}

uint64_t Aggregator::stream_groups(const GroupHandler& handle_group,
                                   const TopRows* top_rows) const {
  uint64_t group_count = 0;
  aggregate_all(
      [&](const GroupTable& table) { group_count += visit_groups(table, top_rows, handle_group); });
  const Grouping& grouping = layout_.get_grouping();
  if (group_count > 0 || !grouping.keys.empty() || grouping.min_distinct_count > 0)
    return group_count;
  handle_group({}, 0);  // The totals of no rows.
  return 1;
}

uint64_t Aggregator::add_all_groups(TopRows& top_rows) const {
  return stream_groups(make_row_adder(top_rows), &top_rows);
}

bool Aggregator::stream_top_candidates(Field counter, uint64_t group_count,
                                       const GroupHandler& handle_group,
                                       const std::function<uint64_t()>& get_min_rank,
                                       const TopRows* top_rows) const {
  const auto add_groups = [&](const GroupTable& table) {
    visit_groups(table, top_rows, handle_group);
  };
  const ScanSummary summary = compute_bounds(counter, add_groups);
  if (summary.has_all_groups) return true;

  const auto try_add_buckets = [&](uint64_t min_bound, uint64_t max_bound) {
    const BucketSet buckets = summary.bounds->find_buckets(min_bound, max_bound);
    return aggregate_buckets(buckets, add_groups).value_or(summary.revision) == summary.revision;
  };
  // The largest buckets set a minimum for the result. Usually no other bucket reaches it.
  const uint64_t cutoff = summary.bounds->find_cutoff(kCandidateBucketsPerGroup * group_count);
  return try_add_buckets(cutoff + 1, UINT64_MAX) &&
         try_add_buckets(std::max<uint64_t>(get_min_rank(), 1), cutoff);
}

std::vector<ResultRow> Aggregator::find_top_groups(const RowOrder& order, uint64_t limit) {
  if (can_use_bounds(layout_.get_grouping(), order, limit)) {
    if (rollup_ && rollup_->has_saved_buckets())
      shard_request_.parameters.emplace(kSavedBucketsParameter, "true");
    try {
      TopRows candidates(order, limit);
      if (stream_top_candidates(
              order.field, limit, make_row_adder(candidates),
              [&] { return candidates.get_min_rank(); }, &candidates))
        return candidates.take_rows();
    } catch (const InputError&) {
      // Chosen addresses can overfill one saved bucket.
      if (!shard_request_.get_flag(kSavedBucketsParameter)) throw;
    }
    shard_request_.parameters.erase(kSavedBucketsParameter);
  }
  TopRows top_rows(order, limit);
  add_all_groups(top_rows);
  return top_rows.take_rows();
}

}  // namespace flowstitch::collector
