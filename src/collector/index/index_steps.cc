#include "collector/index/index_steps.h"

#include <algorithm>
#include <memory>
#include <mutex>
#include <set>

#include "collector/history/earlier_history.h"

namespace flowstitch::collector {
namespace {

// Both steps write and remove the files of an hour's epochs, so only one at a time may work on it.
class HourLocks {
 public:
  // Returns null if the hour of `epoch` is locked. The result unlocks it when it is destroyed.
  std::shared_ptr<void> try_lock_hour(Epoch epoch) {
    const Epoch hour = get_hour_begin(epoch);
    if (const std::scoped_lock lock(mutex_); !locked_hours_.insert(hour).second) return nullptr;
    return {this, [hour](HourLocks* locks) {
              const std::scoped_lock lock(locks->mutex_);
              locks->locked_hours_.erase(hour);
            }};
  }

 private:
  std::mutex mutex_;
  std::set<Epoch> locked_hours_;
};

}  // namespace

std::vector<Step> make_index_steps(ObjectStore& store, const Timing& timing,
                                   const SettlementTest& is_settled,
                                   const std::vector<IndexBuilder>& builders,
                                   const RunBuilder& runs) {
  const auto locks = std::make_shared<HourLocks>();
  const auto update_files = [&store, builders, runs, locks](const StepTask& task) {
    const std::shared_ptr<void> lock = locks->try_lock_hour(task.first);
    if (!lock) return StepResult::kRetry;
    // The predecessor of the oldest served epoch is not listed, so that epoch has no identity.
    const Epoch first = std::max(task.first, store.get_first_served_epoch() + 1);
    const std::vector<EpochIdentity> epochs =
        list_epoch_identities(store.list_local_epochs(first - 1, task.last), first);
    const bool is_whole_hour = task.last + 1 - first == kEpochsPerHour;
    const auto run_builder = [&](const auto& builder) {
      if (is_whole_hour && !epochs.empty()) return builder.update_hour(epochs, task.stop);
      for (const EpochIdentity& identity : epochs) builder.update_epoch(identity, task.stop);
    };
    // The batches may be deleted once the hour's run exists.
    for (const IndexBuilder& builder : builders) {
      if (!builder.kind.is_derived_from_runs) run_builder(builder);
    }
    run_builder(runs);
    for (const IndexBuilder& builder : builders) {
      if (builder.kind.is_derived_from_runs) run_builder(builder);
    }
    return StepResult::kDone;
  };
  const int64_t debounce_us = timing.epoch_us / 4;
  const auto update_epoch_files = [&store, update_files, is_settled,
                                   debounce_us](const StepTask& task) {
    if (task.unchanged_us < debounce_us) {
      // Any further object outdates the files, and a feed may save the routing history late.
      const EpochSnapshotPointer snapshot = store.read_local(task.first);
      if (std::ranges::none_of(snapshot->objects, is_routing_history) || !is_settled(*snapshot))
        return StepResult::kRetry;
    }
    return update_files(task);
  };
  return {{.name = "epoch_index",
           .worker = Worker::kEpochIndex,
           .debounce_us = debounce_us / 16 + 1,  // The fourth retry is the last.
           .startup_count = kEpochsPerHour + 1,
           .run_task = update_epoch_files},
          {.name = "hour_index",
           .worker = Worker::kHourIndex,
           .epoch_count = kEpochsPerHour,
           .delay_us = timing.epoch_us,
           .debounce_us = debounce_us,
           .run_task = update_files}};
}

}  // namespace flowstitch::collector
