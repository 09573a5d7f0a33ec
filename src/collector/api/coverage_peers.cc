#include "collector/api/coverage_peers.h"

#include <atomic>
#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>

#include "collector/api/shard_batches.h"
#include "collector/merge/merged_batch.h"
#include "common/base/parallel.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr const char* kMergedBytesPath = "/v1/shard/merged-bytes";
constexpr const char* kProtobufType = "application/x-protobuf";
constexpr size_t kBatchesPerCountingThread = 256;

uint64_t count_chunk_bytes(RowChunk& chunk) {
  uint64_t byte_count = 0;
  chunk.visit_blocks([&](RowSelection rows) {
    ValueBlock bytes;
    chunk.read_values(Field::kBytes, rows, bytes);
    byte_count = std::accumulate(bytes.begin(), bytes.begin() + rows.size(), byte_count);
  });
  return byte_count;
}

uint64_t count_shard_bytes(MergeService& merge_service, Epoch epoch) {
  std::atomic<uint64_t> byte_count = 0;
  for (const MergedEpochPointer& merged : merge_service.read_epochs(epoch, epoch)) {
    if (const auto stored_count = merged->get_byte_count()) return *stored_count;
    const size_t batch_count = merged->get_batch_count();
    const size_t thread_count = get_usable_core_count(1 + batch_count / kBatchesPerCountingThread);
    run_tasks(batch_count, {thread_count}, [&](size_t index, size_t /*thread_index*/) {
      merged->visit_batch(index, RowKind::kFlows,
                          [&](RowChunk& chunk) { byte_count += count_chunk_bytes(chunk); });
    });
  }
  return byte_count;
}

EpochRange parse_peer_range(const ApiContext& context, const ApiRequest& request,
                            uint64_t max_epoch_count) {
  const Timing& timing = context.deployment.timing;
  const EpochRange range =
      parse_epoch_range(request, timing, context.get_time_us(), timing.epoch_us);
  if (range.get_epoch_count() == 0 || range.get_epoch_count() > max_epoch_count) {
    throw InputError("the period has {} epochs, but {} needs 1 to {}", range.get_epoch_count(),
                     request.path, max_epoch_count);
  }
  return range;
}

}  // namespace

uint64_t count_cluster_bytes(const ApiContext& context, MergeService& merge_service, Epoch epoch,
                             const std::stop_token& stop) {
  ApiRequest request{.path = kMergedBytesPath, .cancellation = stop};
  set_epoch_range(request, {epoch, epoch});
  std::atomic<uint64_t> byte_count = 0;
  const size_t shard_count = context.deployment.get_shard_count(epoch);
  run_tasks(shard_count, {shard_count}, [&](size_t shard, size_t /*thread_index*/) {
    if (shard == context.get_local_shard()) {
      byte_count += count_shard_bytes(merge_service, epoch);
      return;
    }
    const auto response = nlohmann::json::parse(context.fetch_from_shard(shard, request));
    byte_count += response.at("byte_count").get<uint64_t>();
  });
  return byte_count;
}

pb::CoverageSummaryList fetch_peer_summaries(const ApiContext& context, const EpochRange& range,
                                             SummaryUnit unit) {
  ApiRequest request{.path = kSummariesPath};
  set_epoch_range(request, range);
  if (unit == SummaryUnit::kBlock) request.parameters.emplace("blocks", "true");
  return parse_proto<pb::CoverageSummaryList>(context.fetch_from_peer_replica(request));
}

ApiRoutes make_coverage_peer_routes(const ApiContext& context, MergeService& merge_service,
                                    PeriodService& periods) {
  const auto serve_bytes = [&](const ApiRequest& request) {
    const Epoch epoch = parse_peer_range(context, request, 1).first;
    return ApiResponse{
        nlohmann::json{{"byte_count", count_shard_bytes(merge_service, epoch)}}.dump()};
  };
  const auto counter = std::make_shared<BatchCounter>(context.store, periods);
  const auto serve_summaries = [&, counter](const ApiRequest& request) {
    if (request.get_flag(kBatchCountsParameter)) {
      const EpochRange range = parse_peer_range(context, request, UINT64_MAX);
      return ApiResponse{counter->count_batches(range).SerializeAsString(), kProtobufType};
    }
    const EpochRange range = parse_peer_range(context, request, kMaxFetchedSummaryCount);
    const auto unit = request.get_flag("blocks") ? SummaryUnit::kBlock : SummaryUnit::kEpoch;
    return ApiResponse{.body = periods.list_cached_summaries(range, unit).SerializeAsString(),
                       .content_type = kProtobufType};
  };
  return {{"GET", kMergedBytesPath, "For other collectors: this shard's merged bytes in one epoch",
           add_time_range_parameters(), serve_bytes, "`byte_count`"},
          {"GET",
           kSummariesPath,
           "For other collectors: this replica's cached coverage summaries",
           add_time_range_parameters(
               {{"blocks", "Return the sums of blocks of 64 epochs instead", "boolean"},
                {kBatchCountsParameter, "Return the number of saved batches per epoch instead",
                 "boolean"}}),
           serve_summaries,
           "A CoverageSummaryList message",
           {kProtobufType}}};
}

}  // namespace flowstitch::collector
