#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "collector/api/api_context.h"
#include "collector/query/group_table.h"
#include "collector/query/shard_scanner.h"
#include "common/api/row_stream.h"
#include "common/base/concurrency_limiter.h"

namespace flowstitch::collector {

struct QueryLimits {
  ThreadOptions threads;  // For the scan of the local shard.
  size_t group_memory_bytes = size_t{512} << 20;
  // Copies of the limits share it.
  std::shared_ptr<ConcurrencyLimiter> aggregation_limiter = std::make_shared<ConcurrencyLimiter>(2);
};

// A query that needs more partitions, each with a scan of its own, is refused.
inline constexpr uint32_t kMaxGroupPartitionCount = 256;

// Appended to the path of a query to ask one shard for its share of the result.
inline constexpr const char* kShardPathSuffix = "/shard";

// Runs one query on the local shard and on `remote_shards`, all at once. Handlers are called from
// several threads, with a `thread_index` below get_thread_count(). Functions throw
// UnavailableError, or InputError if the query exceeds a limit.
class QueryExecutor {
 public:
  using RowHandler = std::function<void(std::span<const FlowRow> rows, size_t thread_index)>;
  using GroupHandler = std::function<void(const ResultRow& group, size_t thread_index)>;

  // `query` is the parsed `request`.
  QueryExecutor(const ApiContext& context, MergeService& merge_service, const QueryLimits& limits,
                ApiRequest request, Query query, std::vector<uint16_t> remote_shards);

  const Query& get_query() const { return query_; }
  size_t get_thread_count() const { return limits_.threads.thread_count + remote_shards_.size(); }

  // For a query with order_by.
  std::vector<ResultRow> find_top_rows() const;
  // For a query without order_by, depending on is_aggregate.
  void stream_rows(const RowHandler& handle_rows) const;
  void stream_groups(const GroupHandler& handle_group, const TopRows* top_rows = nullptr) const;

  // Passes tables that together hold the groups of `partition` to `handle_table`, one at a time.
  void aggregate_partition(uint64_t hash_seed, GroupPartition partition,
                           const std::function<void(const GroupTable&)>& handle_table) const;

 private:
  using DecoderFactory = std::function<RowStreamDecoder(size_t thread_index)>;

  // Returns nothing if the query does not suit address buckets, or they cannot prove the result.
  std::optional<std::vector<ResultRow>> find_top_groups_by_buckets() const;
  // Returns the local shard's revision.
  uint64_t scan_shards(const ApiRequest& request, const SelectionHandler& handle_local_rows,
                       const DecoderFactory& make_decoder) const;
  uint64_t fill_table(const GroupLayout& layout, const ApiRequest& request,
                      GroupTable& table) const;

  const ApiContext& context_;
  MergeService& merge_service_;
  const QueryLimits limits_;
  ApiRequest shard_request_;
  const Query query_;
  const std::vector<uint16_t> remote_shards_;
};

}  // namespace flowstitch::collector
