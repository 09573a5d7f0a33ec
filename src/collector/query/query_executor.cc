#include "collector/query/query_executor.h"

#include <algorithm>

#include "collector/query/top_rows.h"

#include "collector/query/address_buckets.h"

namespace flowstitch::collector {
namespace {

constexpr uint32_t kPartitionSplitFactor = 4;

// Of the large columns, those that the result does not show.
std::vector<BatchColumn> list_unused_columns(const Query& query) {
  const auto omits_fields = [&](std::initializer_list<Field> fields) {
    return query.format != ResultFormat::kBinary &&
           std::ranges::find_first_of(query.fields, fields) == query.fields.end();
  };
  std::vector<BatchColumn> columns;
  if (omits_fields({Field::kFirstUs, Field::kLastUs})) {
    columns = {BatchColumn::kFirstUs, BatchColumn::kDurationUs};
  }
  if (omits_fields({Field::kPrevious, Field::kNext, Field::kIngressRouters})) {
    columns.push_back(BatchColumn::kHops);
  }
  return columns;
}

}  // namespace

QueryExecutor::QueryExecutor(const ApiContext& context, MergeService& merge_service,
                             const QueryLimits& limits, ApiRequest request, Query query,
                             std::vector<uint16_t> remote_shards)
    : context_(context),
      merge_service_(merge_service),
      limits_(limits),
      shard_request_(std::move(request)),
      query_(std::move(query)),
      remote_shards_(std::move(remote_shards)) {
  shard_request_.path += kShardPathSuffix;
  if (query_.range.get_epoch_count() > 0) {
    set_epoch_range(shard_request_, query_.range);
  }
}

uint64_t QueryExecutor::scan_shards(const ApiRequest& request,
                                    const SelectionHandler& handle_local_rows,
                                    const DecoderFactory& make_decoder) const {
  if (query_.range.get_epoch_count() == 0) return 0;
  uint64_t revision = 0;
  const size_t shard_count = remote_shards_.size() + 1;
  run_tasks(shard_count, {shard_count}, [&](size_t index, size_t /*thread_index*/) {
    if (index == remote_shards_.size()) {
      revision = scan_shard(merge_service_, query_, limits_.threads, handle_local_rows);
      return;
    }
    lower_thread_priority(limits_.threads.nice_increment);
    RowStreamDecoder decoder = make_decoder(limits_.threads.thread_count + index);
    context_.call_shard(remote_shards_[index], request,
                        [&](std::string_view bytes) { decoder.add_bytes(bytes); });
    decoder.check_end();
  });
  return revision;
}

void QueryExecutor::stream_rows(const RowHandler& handle_rows) const {
  const std::vector<BatchColumn> unused_columns = list_unused_columns(query_);
  std::atomic<uint64_t> row_count = 0;
  const auto pass_rows = [&](std::span<const FlowRow> rows, size_t thread_index) {
    const uint64_t remaining_count =
        query_.limit - std::min(query_.limit, row_count.fetch_add(rows.size()));
    handle_rows(rows.first(std::min(rows.size(), remaining_count)), thread_index);
    return rows.size() < remaining_count;
  };
  scan_shards(
      shard_request_,
      [&](MergedBatch& batch, RowSelection rows, size_t thread_index) {
        return pass_rows(batch.read_rows(rows, unused_columns), thread_index);
      },
      [&](size_t thread_index) {
        return RowStreamDecoder([&, thread_index](auto rows) { pass_rows(rows, thread_index); });
      });
}

std::optional<std::vector<ResultRow>> QueryExecutor::find_top_groups_by_buckets() const {
  if (!remote_shards_.empty() || query_.range.get_epoch_count() == 0) return std::nullopt;
  const auto buckets = find_largest_buckets(merge_service_, query_, limits_.threads);
  if (!buckets) return std::nullopt;
  Query narrowed_query = query_;
  narrowed_query.filter.bucket_condition = buckets->condition;
  const QueryExecutor narrowed(context_, merge_service_, limits_, {}, narrowed_query, {});

  const std::lock_guard lock(*limits_.aggregation_limiter);
  const GroupLayout layout(query_, generate_hash_seed());
  GroupTable table(layout, {}, limits_.group_memory_bytes);
  if (narrowed.fill_table(layout, {}, table) != buckets->revision || table.has_overflowed()) {
    return std::nullopt;
  }
  TopRows top_rows(*query_.order_by, query_.limit);
  for (size_t stripe = 0; stripe < GroupTable::kStripeCount; ++stripe) {
    table.visit_groups(stripe, &top_rows, std::bind_front(&TopRows::add_row, &top_rows));
  }
  std::vector<ResultRow> groups = top_rows.take_rows();
  const auto is_proven = [&](const ResultRow& group) {
    return get_field_value(top_rows.get_field(), group.row, group.counts) > buckets->excluded_bound;
  };
  const size_t proven_count = std::ranges::count_if(groups, is_proven);
  if (buckets->excluded_bound > 0 && proven_count < query_.limit) return std::nullopt;
  return groups;
}

std::vector<ResultRow> QueryExecutor::find_top_rows() const {
  if (auto groups = find_top_groups_by_buckets()) return std::move(*groups);
  TopRows top_rows(*query_.order_by, query_.limit);
  if (query_.is_aggregate) {
    stream_groups([&](const ResultRow& group, size_t /*thread_index*/) { top_rows.add_row(group); },
                  &top_rows);
    return top_rows.take_rows();
  }
  const auto add_rows = [&](std::span<const FlowRow> rows) {
    for (const FlowRow& row : rows) top_rows.add_row({row});
  };
  const BatchColumn column = get_counter_column(top_rows.get_field());
  const auto add_large_rows = [&](MergedBatch& batch, RowSelection rows, size_t /*thread_index*/) {
    ValueBlock values;
    batch.read_column(column, rows, values.data());
    const uint64_t threshold = top_rows.get_threshold();
    std::vector<uint32_t> large_rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (values[index] >= threshold) large_rows.push_back(rows[index]);
    }
    if (!large_rows.empty()) add_rows(batch.read_rows(large_rows));
    return true;
  };
  scan_shards(shard_request_, add_large_rows,
              [&](size_t /*thread_index*/) { return RowStreamDecoder(add_rows); });
  return top_rows.take_rows();
}

uint64_t QueryExecutor::fill_table(const GroupLayout& layout, const ApiRequest& request,
                                   GroupTable& table) const {
  std::vector writers(get_thread_count(), GroupTable::Writer(table));
  std::vector<std::vector<uint64_t>> entries(get_thread_count());
  const auto add_rows = [&](MergedBatch& batch, RowSelection rows, size_t thread_index) {
    layout.make_entries(batch, rows, entries[thread_index]);
    writers[thread_index].add_entries(entries[thread_index]);
    return !table.has_overflowed();
  };
  const auto add_frame = [&](size_t thread_index, FrameType type, std::string_view payload) {
    if (type != FrameType::kGroups || payload.empty() ||
        payload.size() % (layout.get_entry_size() * sizeof(uint64_t)) != 0) {
      throw Error("a shard sent an invalid group frame of {} bytes", payload.size());
    }
    entries[thread_index].resize(payload.size() / sizeof(uint64_t));
    std::memcpy(entries[thread_index].data(), payload.data(), payload.size());
    writers[thread_index].add_entries(entries[thread_index]);
  };
  const uint64_t revision = scan_shards(request, add_rows, [&](size_t thread_index) {
    return RowStreamDecoder([](auto /*rows*/) { throw Error("a shard sent rows, not groups"); },
                            std::bind_front(add_frame, thread_index));
  });
  for (GroupTable::Writer& writer : writers) writer.flush_entries();
  return revision;
}

void QueryExecutor::aggregate_partition(
    uint64_t hash_seed, GroupPartition partition,
    const std::function<void(const GroupTable&)>& handle_table) const {
  const std::lock_guard lock(*limits_.aggregation_limiter);
  const GroupLayout layout(query_, hash_seed);
  // After one overflow, every remaining partition is split too, because it is about as large.
  uint32_t needed_count = partition.count;
  for (std::vector pending = {partition}; !pending.empty();) {
    const auto [index, count] = pending.back();
    pending.pop_back();
    if (count < needed_count) {
      for (uint32_t part = index; part < needed_count; part += count)
        pending.push_back({part, needed_count});
      continue;
    }
    ApiRequest request = shard_request_;
    request.parameters.insert({{"hash_seed", std::to_string(hash_seed)},
                               {"partition_index", std::to_string(index)},
                               {"partition_count", std::to_string(count)}});
    GroupTable table(layout, {index, count}, limits_.group_memory_bytes);
    fill_table(layout, request, table);
    if (!table.has_overflowed()) {
      handle_table(table);
      continue;
    }
    needed_count *= kPartitionSplitFactor;
    if (needed_count > kMaxGroupPartitionCount || query_.group_by.empty()) {
      throw InputError(
          "the groups exceed the memory limit of {} MiB; narrow the period or the filter",
          limits_.group_memory_bytes >> 20);
    }
    pending.push_back({index, count});
  }
}

void QueryExecutor::stream_groups(const GroupHandler& handle_group, const TopRows* top_rows) const {
  std::atomic<bool> has_group = false;
  aggregate_partition(generate_hash_seed() & INT64_MAX, {}, [&](const GroupTable& table) {
    run_tasks(GroupTable::kStripeCount, limits_.threads, [&](size_t stripe, size_t thread_index) {
      if (!table.get_entries(stripe).empty()) has_group = true;
      table.visit_groups(stripe, top_rows,
                         [&](const ResultRow& group) { handle_group(group, thread_index); });
    });
  });
  if (!has_group && query_.group_by.empty()) handle_group({}, 0);  // The totals of no rows.
}

}  // namespace flowstitch::collector
