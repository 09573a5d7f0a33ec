#include "collector/merge/overlay_step.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

constexpr int64_t kMinMergeDebounceUs = 100 * kMillisecondUs;
// These apply while a router's manifest is missing.
constexpr int64_t kMaxMergeDebounceUs = 1500 * kMillisecondUs;
constexpr int64_t kDebounceIntervalsPerEpoch = 8;
// After a restart, older epochs almost always have their overlays. A request merges any other.
constexpr size_t kStartupMergeCount = 60;

// The previous epoch shows how many routers are running.
bool has_all_manifests(ObjectStore& store, Epoch epoch) {
  const auto count_objects = [&](Epoch counted_epoch, ObjectKind kind) {
    return get_objects(store.read_local(counted_epoch), kind).size();
  };
  const size_t previous_count = count_objects(epoch - 1, ObjectKind::kManifest);
  return previous_count > 0 && count_objects(epoch, ObjectKind::kManifest) >= previous_count;
}

}  // namespace

Step make_overlay_step(MergeService& merge_service, ObjectStore& store, const Timing& timing) {
  const int64_t max_debounce_us =
      std::min(timing.epoch_us / kDebounceIntervalsPerEpoch, kMaxMergeDebounceUs);
  const auto merge_epoch = [&merge_service, &store, max_debounce_us](const StepTask& task) {
    if (store.list_local_epochs(task.first, task.first).empty()) return StepResult::kDone;
    if (task.unchanged_us < max_debounce_us && !has_all_manifests(store, task.first)) {
      return StepResult::kRetry;
    }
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
