#include "collector/query/scan/epoch_filter_updater.h"

#include "collector/query/scan/epoch_filter.h"
#include "common/base/log.h"
#include "common/base/parallel.h"
#include "common/base/sleep.h"

namespace flowstitch::collector {
namespace {

constexpr int kFilterUpdateNiceIncrement = 15;

}  // namespace

void EpochFilterUpdater::ensure_filter(const EpochDigest& epoch) {
  const NumericAddress any_address;
  if (search_epoch_filter(store_, epoch, {&any_address, 1}) != EpochFilterResult::kUnknown) return;
  try {
    save_epoch_filter(store_, epoch.epoch);
  } catch (const std::exception& error) {
    log_warning("cannot save the address filter of epoch {}: {}", epoch.epoch, error.what());
  }
}

void EpochFilterUpdater::update_filters(const std::stop_token& stop) {
  std::map<Epoch, EpochState> states;
  for (const EpochDigest& epoch : store_.list_local_epochs(kFirstTimedEpoch, INT64_MAX)) {
    if (stop.stop_requested()) return;
    const EpochState& previous = states_[epoch.epoch];
    const bool is_unchanged = previous.digest == epoch.digest;
    if (is_unchanged && !previous.is_processed) ensure_filter(epoch);
    states[epoch.epoch] = {epoch.digest, is_unchanged};
  }
  states_ = std::move(states);
}

std::jthread start_epoch_filter_updater(ObjectStore& store, const Timing& timing) {
  return std::jthread(
      [&store, interval = std::chrono::microseconds(timing.epoch_us)](const std::stop_token& stop) {
        lower_thread_priority(kFilterUpdateNiceIncrement);
        EpochFilterUpdater updater(store);
        do {
          updater.update_filters(stop);
        } while (sleep_unless_stopped(stop, interval));
      });
}

}  // namespace flowstitch::collector
