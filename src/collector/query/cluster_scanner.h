#pragma once

#include <functional>
#include <vector>

#include "collector/api/api_context.h"
#include "collector/query/query_limits.h"
#include "collector/query/request/query.h"
#include "common/api/row_stream.h"

namespace flowstitch::collector {

// Appended to the path of a query to ask one shard for its share of the result.
inline constexpr const char* kShardPathSuffix = "/shard";

// Runs one query on the local shard and on `remote_shards`, all at once.
class ClusterScanner {
 public:
  using DecoderFactory = std::function<RowStreamDecoder(size_t thread_index)>;
  using RemoteRowHandler = std::function<void(std::span<const FlowRow> rows, size_t thread_index)>;

  // `query` is the parsed `request`. Waits for admission, and then pins the local shard's epochs.
  // Throws UnavailableError.
  ClusterScanner(const ApiContext& context, MergeService& merge_service, QueryLimits limits,
                 ApiRequest request, Query query, std::vector<uint16_t> remote_shards);
  // A part of the query of `whole`, whose admission and snapshot it shares. `shard_request` is
  // derived from that of `whole`. The part covers the shares of its work from `begin` to `end`.
  ClusterScanner(const ClusterScanner& whole, ApiRequest shard_request, Query query, double begin,
                 double end);

  const ApiContext& get_context() const { return context_; }
  const Deployment& get_deployment() const { return context_.deployment; }
  ObjectStore& get_store() const { return context_.store; }
  const std::shared_ptr<PinnedSnapshot>& get_snapshot() const { return snapshot_; }
  const QueryLimits& get_limits() const { return limits_; }
  const Query& get_query() const { return query_; }
  const ApiRequest& get_shard_request() const { return shard_request_; }
  const std::stop_token& get_cancellation() const { return shard_request_.cancellation; }
  // Every `thread_index` that a handler receives is less than this.
  size_t get_thread_count() const { return limits_.threads.thread_count + remote_shards_.size(); }

  // Scans the local shard, and decodes each remote shard's answer to `request`. Returns the local
  // shard's revision. The first exception of any thread cancels the others and is rethrown.
  uint64_t scan_shards(ApiRequest request, const SelectionHandler& handle_local_rows,
                       const DecoderFactory& make_decoder,
                       const RollupSource& local_rollups = {}) const;
  // The same for unordered rows. If a remote replica fails, another one continues without repeats.
  void stream_shards(const SelectionHandler& handle_local_rows,
                     const RemoteRowHandler& handle_remote_rows) const;

 private:
  using ShardCaller =
      std::function<void(uint16_t shard, const ApiRequest& request, size_t thread_index)>;

  uint64_t run_on_shards(ApiRequest request, const SelectionHandler& handle_local_rows,
                         const RollupSource& local_rollups, const ShardCaller& call_shard) const;

  const ApiContext& context_;
  const QueryLimits limits_;
  const ShardScanner local_scanner_;
  ApiRequest shard_request_;
  const Query query_;
  const std::vector<uint16_t> remote_shards_;
  const std::unique_lock<ConcurrencyLimiter> admission_;
  const std::shared_ptr<PinnedSnapshot> snapshot_;
  const std::pair<double, double> progress_scope_ = {0, 1};
};

}  // namespace flowstitch::collector
