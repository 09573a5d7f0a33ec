#include "collector/merge/background_merger.h"

#include <algorithm>

#include "collector/merge/merge_schedule.h"
#include "common/base/log.h"
#include "common/base/sleep.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kPollIntervalUs = 100 * kMillisecondUs;
constexpr int64_t kMaxDebounceUs = 2 * kSecondUs;
constexpr int64_t kDebounceIntervalsPerEpoch = 8;

// The previous epoch shows how many routers are running.
bool has_all_manifests(ObjectStore& store, Epoch epoch) {
  const auto count_objects = [&](Epoch counted_epoch, ObjectKind kind) {
    return get_objects(store.read_local(counted_epoch), kind).size();
  };
  const size_t previous_count = count_objects(epoch - 1, ObjectKind::kManifest);
  return previous_count > 0 && count_objects(epoch, ObjectKind::kManifest) >= previous_count &&
         count_objects(epoch, ObjectKind::kRoutingHistory) > 0;
}

void run_merges(const std::stop_token& stop_token, MergeService& merge_service, ObjectStore& store,
                int64_t debounce_us) {
  MergeSchedule schedule(kPollIntervalUs, debounce_us,
                         std::bind_front(has_all_manifests, std::ref(store)));
  while (!stop_token.stop_requested()) {
    try {
      const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
      schedule.update_digests(now_us, store.list_local_epochs(kFirstTimedEpoch, INT64_MAX));
      if (const std::optional<Epoch> epoch = schedule.pop_due_epoch(now_us)) {
        merge_service.prepare_epoch(*epoch);
        continue;
      }
    } catch (const std::exception& error) {
      log_warning("background merge failed; the next request retries it: {}", error.what());
    }
    sleep_unless_stopped(stop_token, std::chrono::microseconds(kPollIntervalUs));
  }
}

}  // namespace

BackgroundMerger::BackgroundMerger(MergeService& merge_service, ObjectStore& store,
                                   const Timing& timing)
    : thread_(run_merges, std::ref(merge_service), std::ref(store),
              std::min(timing.epoch_us / kDebounceIntervalsPerEpoch, kMaxDebounceUs)) {}

}  // namespace flowstitch::collector
