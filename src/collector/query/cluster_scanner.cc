#include "collector/query/cluster_scanner.h"

#include <algorithm>
#include <cmath>
#include <exception>
#include <mutex>

#include "collector/query/resumed_rows.h"

namespace flowstitch::collector {
namespace {

EpochRange get_read_epochs(const RowSource& source) {
  const Epoch margin = source.kind == RowKind::kSamples ? kSampleScanMargin : 0;
  return {source.range.first, source.range.last + margin};
}

}  // namespace

ClusterScanner::ClusterScanner(const ApiContext& context, MergeService& merge_service,
                               QueryLimits limits, ApiRequest request, Query query,
                               std::vector<uint16_t> remote_shards)
    : context_(context),
      limits_(std::move(limits)),
      local_scanner_{context.store,
                     merge_service,
                     limits_.threads,
                     limits_.get_open_epoch_bytes(),
                     /*is_handler_repeatable=*/query.kind == ResultKind::kRows && !query.order,
                     /*may_end_early=*/query.kind == ResultKind::kRows && !query.order &&
                         query.limit != kNoLimit,
                     limits_.progress_registry->add_request(request.request_id)},
      shard_request_(std::move(request)),
      query_(std::move(query)),
      remote_shards_(std::move(remote_shards)),
      admission_(wait_for_admission(*limits_.query_limiter, get_cancellation())),
      snapshot_(context.pin_period(get_read_epochs(query_.source))) {
  shard_request_.path += kShardPathSuffix;
  shard_request_.is_resumable = true;
  shard_request_.request_id.clear();
  set_epoch_range(shard_request_, query_.source.range);
  shard_request_.handle_progress = [progress = local_scanner_.progress](const RequestProgress&) {
    progress->add_step();
  };
}

ClusterScanner::ClusterScanner(const ClusterScanner& whole, ApiRequest shard_request, Query query,
                               double begin, double end)
    : context_(whole.context_),
      limits_(whole.limits_),
      local_scanner_(whole.local_scanner_),
      shard_request_(std::move(shard_request)),
      query_(std::move(query)),
      remote_shards_(whole.remote_shards_),
      snapshot_(whole.snapshot_),
      progress_scope_(std::lerp(whole.progress_scope_.first, whole.progress_scope_.second, begin),
                      std::lerp(whole.progress_scope_.first, whole.progress_scope_.second, end)) {}

uint64_t ClusterScanner::scan_shards(ApiRequest request, const SelectionHandler& handle_local_rows,
                                     const DecoderFactory& make_decoder,
                                     const RollupSource& local_rollups) const {
  const auto call_shard = [&](uint16_t shard, const ApiRequest& shard_request,
                              size_t thread_index) {
    RowStreamDecoder decoder = make_decoder(thread_index);
    context_.call_shard(shard, shard_request,
                        [&](std::string_view bytes) { decoder.add_bytes(bytes); });
    decoder.check_end();
  };
  return run_on_shards(std::move(request), handle_local_rows, local_rollups, call_shard);
}

void ClusterScanner::stream_shards(const SelectionHandler& handle_local_rows,
                                   const RemoteRowHandler& handle_remote_rows) const {
  const auto call_shard = [&](uint16_t shard, const ApiRequest& request, size_t thread_index) {
    stream_resumed_rows(
        std::bind_front(std::cref(context_.call_shard), shard), request, query_.source.kind,
        [&](auto rows) { handle_remote_rows(rows, thread_index); },
        list_required_addresses(query_.source.filter).value_or(std::vector<AddressRange>()));
  };
  run_on_shards(shard_request_, handle_local_rows, {}, call_shard);
}

uint64_t ClusterScanner::run_on_shards(ApiRequest request,
                                       const SelectionHandler& handle_local_rows,
                                       const RollupSource& local_rollups,
                                       const ShardCaller& call_shard) const {
  const SnapshotScope scope(snapshot_);
  local_scanner_.progress->set_scope(progress_scope_.first, progress_scope_.second);
  std::stop_source stop_source;
  const std::stop_callback forward_cancellation(get_cancellation(),
                                                [&] { stop_source.request_stop(); });
  request.cancellation = stop_source.get_token();
  uint64_t revision = 0;
  const auto scan_shard = [&](size_t index) {
    if (index == remote_shards_.size()) {
      revision = local_scanner_.scan_rows(query_.source, request.cancellation, handle_local_rows,
                                          local_rollups);
      return;
    }
    lower_thread_priority(limits_.threads.nice_increment);
    // A shard that has yet to learn of its postponement would serve its copy of an earlier epoch.
    const uint16_t shard = remote_shards_[index];
    EpochRange range = query_.source.range;
    range.first =
        std::max(range.first, context_.deployment.get_shard_layout().first_epochs.at(shard));
    ApiRequest clamped_request = request;
    if (range.first != query_.source.range.first) {
      if (range.first > range.last) return;
      set_epoch_range(clamped_request, range);
    }
    call_shard(shard, clamped_request, limits_.threads.thread_count + index);
  };

  std::exception_ptr first_error;
  std::once_flag error_flag;
  const size_t shard_count = remote_shards_.size() + 1;
  run_tasks(shard_count, {shard_count}, [&](size_t index, size_t /*thread_index*/) {
    try {
      scan_shard(index);
    } catch (const std::exception&) {
      std::call_once(error_flag, [&] { first_error = std::current_exception(); });
      stop_source.request_stop();
    }
  });
  if (first_error) std::rethrow_exception(first_error);
  return revision;
}

}  // namespace flowstitch::collector
