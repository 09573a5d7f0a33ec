#include "collector/merge/overlay_step.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

constexpr int64_t kMinMergeDebounceUs = 100 * kMillisecondUs;
// These apply until the epoch is settled.
constexpr int64_t kMaxMergeDebounceUs = 1500 * kMillisecondUs;
constexpr int64_t kDebounceIntervalsPerEpoch = 8;
// After a restart, older epochs almost always have their overlays. A request merges any other.
constexpr size_t kStartupMergeCount = 60;

}  // namespace

Step make_overlay_step(MergeService& merge_service, ObjectStore& store, const Timing& timing,
                       const SettlementTest& is_settled) {
  const int64_t max_debounce_us =
      std::min(timing.epoch_us / kDebounceIntervalsPerEpoch, kMaxMergeDebounceUs);
  const auto merge_epoch = [&merge_service, &store, max_debounce_us,
                            is_settled](const StepTask& task) {
    if (store.list_local_epochs(task.first, task.first).empty()) return StepResult::kDone;
    const EpochSnapshotPointer snapshot = store.read_local(task.first);
    // Each epoch has a copy of a version before its first batch arrives.
    if (get_objects(snapshot, ObjectKind::kBatch).empty()) return StepResult::kDone;
    if (task.unchanged_us < max_debounce_us && !is_settled(*snapshot)) return StepResult::kRetry;
    merge_service.prepare_epoch(task.first);
    return StepResult::kDone;
  };
  return {.name = "overlay",
          .worker = Worker::kMerge,
          .debounce_us = kMinMergeDebounceUs,
          .startup_count = kStartupMergeCount,
          .run_task = merge_epoch};
}

}  // namespace flowstitch::collector
