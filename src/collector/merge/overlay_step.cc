#include "collector/merge/overlay_step.h"

#include <algorithm>

namespace flowstitch::collector {
namespace {

// Each run lists the epoch's objects, so arrivals are decoded in groups.
constexpr int64_t kDecodeIntervalUs = 20 * kMillisecondUs;
// A pause of this length starts a merge if that is cheap to continue or probably final.
constexpr int64_t kMinMergeDebounceUs = 150 * kMillisecondUs;
// These apply to an earlier epoch until it is settled.
constexpr int64_t kMaxMergeDebounceUs = 1500 * kMillisecondUs;
constexpr int64_t kDebounceIntervalsPerEpoch = 8;
// After a restart, older epochs almost always have their overlays. A request merges any other.
constexpr size_t kStartupMergeCount = 60;

}  // namespace

Step make_overlay_step(MergeService& merge_service, ObjectStore& store, const Timing& timing,
                       const SettlementTest& is_settled) {
  const int64_t max_debounce_us =
      std::min(timing.epoch_us / kDebounceIntervalsPerEpoch, kMaxMergeDebounceUs);
  const auto merge_epoch = [&merge_service, &store, timing, max_debounce_us,
                            is_settled](const StepTask& task) {
    const bool is_arriving = task.age_us < timing.epoch_us;
    const bool has_paused = task.unchanged_us >= std::min(kMinMergeDebounceUs, max_debounce_us);
    if (!is_arriving && !has_paused) return StepResult::kRetry;
    if (store.list_local_epochs(task.first, task.first).empty()) return StepResult::kDone;
    // Each epoch has a copy of a version before its first batch arrives.
    const MergeInput input = merge_service.read_local_input(task.first);
    if (input.get_batches().empty()) return StepResult::kDone;
    // A refill notifies each of these epochs before it has copied the predecessor. After a late
    // record, the index steps merge it.
    if (has_replaced_batch(input.get_batches()) || has_replaced_batch(input.get_previous_batches()))
      return StepResult::kDone;
    if (is_arriving) merge_service.decode_arrivals(input);
    const bool is_due =
        is_arriving
            ? has_paused || (is_settled(*input.snapshot) && merge_service.has_named_batches(input))
            : task.unchanged_us >= max_debounce_us || is_settled(*input.snapshot);
    if (!is_due) return StepResult::kRetry;
    merge_service.prepare_epoch(input);
    return StepResult::kDone;
  };
  return {.name = "overlay",
          .worker = Worker::kMerge,
          .debounce_us = kDecodeIntervalUs,
          .runs_during_arrivals = true,
          .startup_count = kStartupMergeCount,
          .run_task = merge_epoch};
}

}  // namespace flowstitch::collector
