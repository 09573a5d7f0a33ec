#include "collector/api/shard_batches.h"

#include <algorithm>
#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "common/base/error.h"
#include "common/base/parallel.h"
#include "common/protocol/message.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kBatchChecksPerEpoch = 4;

pb::CoverageSummaryList fetch_batch_counts(const ApiContext& context, uint16_t shard,
                                           const EpochRange& range, const std::stop_token& stop) {
  ApiRequest request{.path = kSummariesPath,
                     .parameters = {{kBatchCountsParameter, "true"}},
                     .cancellation = stop};
  set_epoch_range(request, range);
  return parse_proto<pb::CoverageSummaryList>(context.fetch_from_shard(shard, request));
}

}  // namespace

pb::CoverageSummaryList BatchCounter::count_batches(const EpochRange& range) {
  const std::vector<EpochDigest> epochs = store_.read_quorum_digests(range.first, range.last);
  pb::CoverageSummaryList list;
  auto& counts = *list.mutable_batch_counts();
  for (const EpochFigures& figures : periods_.list_cached_figures(epochs)) {
    counts[figures.epoch] = figures.local_batch_count;
  }
  for (const EpochDigest& stored : epochs) {
    if (!counts.contains(stored.epoch)) counts[stored.epoch] = count_stored_batches(stored);
  }
  return list;
}

uint32_t BatchCounter::count_stored_batches(const EpochDigest& stored) {
  const Epoch first_served = store_.get_first_served_epoch();
  std::unique_lock lock(mutex_);
  counts_.erase(counts_.begin(), counts_.lower_bound(first_served));
  const auto known = counts_.find(stored.epoch);
  if (known != counts_.end() && known->second.digest == stored.digest) return known->second.count;
  lock.unlock();
  const auto count =
      static_cast<uint32_t>(store_.read_quorum_objects(stored.epoch, {ObjectKind::kBatch}).size());
  lock.lock();
  counts_[stored.epoch] = {stored.digest, count};
  return count;
}

bool check_remote_batches(const ApiContext& context, PeriodService& periods,
                          std::span<const EpochFigures> epochs, const std::stop_token& stop) {
  std::atomic<bool> has_changed = false;
  const size_t shard_count = context.deployment.get_shard_count();
  run_tasks(shard_count, {shard_count}, [&](size_t shard, size_t /*thread_index*/) {
    if (shard == context.get_local_shard()) return;
    std::vector<const EpochFigures*> named;
    for (const EpochFigures& figures : epochs) {
      if (shard < figures.batch_counts.size()) named.push_back(&figures);
    }
    if (named.empty()) return;
    auto list =
        fetch_batch_counts(context, shard, {named.front()->epoch, named.back()->epoch}, stop);
    auto& held_counts = *list.mutable_batch_counts();
    for (const EpochFigures* figures : named) {
      const bool is_incomplete = held_counts[figures->epoch] < figures->batch_counts[shard];
      periods.get_evidence().set_shard_incomplete(figures->epoch, shard, is_incomplete);
      if (is_incomplete != std::ranges::binary_search(figures->incomplete_shards, shard))
        has_changed = true;
    }
  });
  return has_changed;
}

Step make_batch_check_step(const ApiContext& context, PeriodService& periods,
                           const RetentionMonitor& retention) {
  const auto check_batches = [&context, &periods, &retention](const StepTask& task) {
    if (context.deployment.get_shard_count() > 1) {
      const auto epochs =
          context.store.list_local_epochs(retention.get_first_retained_epoch(), INT64_MAX);
      check_remote_batches(context, periods, periods.list_cached_figures(epochs), task.stop);
    }
    return StepResult::kDone;
  };
  return {.name = "shard_batches",
          .worker = Worker::kRetention,
          .interval_us = context.deployment.timing.epoch_us / kBatchChecksPerEpoch,
          .run_task = check_batches};
}

}  // namespace flowstitch::collector
