#include "merge/background_merger.h"

#include <algorithm>

#include "base/log.h"
#include "merge/merge_schedule.h"

namespace flowstitch {
namespace {

constexpr int64_t kDebounceIntervalsPerEpoch = 20;
constexpr int64_t kMaxDebounceUs = 600 * kMillisecondUs;
constexpr int64_t kPollsPerDebounceInterval = 4;

void run_merges(const std::stop_token& stop_token, MergeService& merge_service, ObjectStore& store,
                int64_t debounce_us) {
  MergeSchedule schedule(debounce_us);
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
    std::this_thread::sleep_for(std::chrono::microseconds(debounce_us / kPollsPerDebounceInterval));
  }
}

}  // namespace

BackgroundMerger::BackgroundMerger(MergeService& merge_service, ObjectStore& store,
                                   const Timing& timing)
    : thread_(run_merges, std::ref(merge_service), std::ref(store),
              std::min(timing.epoch_us / kDebounceIntervalsPerEpoch, kMaxDebounceUs)) {}

}  // namespace flowstitch
