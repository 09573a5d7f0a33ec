#include "collector/query/epoch_cache_updater.h"

#include <algorithm>

#include "collector/query/groups/epoch_totals.h"
#include "collector/query/scan/epoch_filter.h"
#include "common/base/log.h"
#include "common/base/parallel.h"
#include "common/base/sleep.h"

namespace flowstitch::collector {
namespace {

constexpr int kCacheUpdateNiceIncrement = 15;
constexpr int64_t kCacheUpdatesPerEpoch = 4;
// So many failures in one update have a common cause, such as a lost quorum or a full disk.
constexpr int kMaxCacheFailureCount = 8;
// Otherwise the merges of a replica that is catching up would delay the next filters for hours.
constexpr int64_t kMaxTotalsUpdateUs = 60 * kSecondUs;

}  // namespace

std::vector<EpochIdentity> EpochCacheUpdater::find_due_epochs() {
  std::map<Epoch, EpochState> states;
  std::vector<EpochIdentity> due_epochs;
  for (const EpochIdentity& identity : list_epoch_identities(
           store_.list_local_epochs(kFirstTimedEpoch, INT64_MAX), kFirstTimedEpoch)) {
    const EpochState& previous = states_[identity.epoch];
    const bool is_unchanged = previous.identity == identity;
    if (is_unchanged && !previous.has_files) due_epochs.push_back(identity);
    states[identity.epoch] = {identity, is_unchanged && previous.has_files};
  }
  states_ = std::move(states);
  std::ranges::reverse(due_epochs);
  return due_epochs;
}

void EpochCacheUpdater::ensure_filter(const EpochIdentity& identity) {
  const NumericAddress any_address;
  if (search_epoch_filter(store_, {identity.epoch, identity.digest}, {&any_address, 1}) ==
      EpochFilterResult::kUnknown) {
    save_epoch_filter(store_, identity.epoch);
  }
}

void EpochCacheUpdater::ensure_totals(const EpochIdentity& identity) {
  if (!read_epoch_totals(store_, identity))
    save_epoch_totals(store_, merge_service_, identity.epoch);
}

void EpochCacheUpdater::update_files(const std::stop_token& stop) {
  const std::vector<EpochIdentity> due_epochs = find_due_epochs();
  std::map<Epoch, int> file_counts;
  int failure_count = 0;
  // All filters come first, because they need no merge.
  for (const auto ensure_file :
       {&EpochCacheUpdater::ensure_filter, &EpochCacheUpdater::ensure_totals}) {
    const int64_t deadline_us = ensure_file == &EpochCacheUpdater::ensure_totals
                                    ? read_clock_us(CLOCK_MONOTONIC) + kMaxTotalsUpdateUs
                                    : INT64_MAX;
    for (const EpochIdentity& identity : due_epochs) {
      if (stop.stop_requested() || failure_count == kMaxCacheFailureCount ||
          read_clock_us(CLOCK_MONOTONIC) > deadline_us) {
        return;
      }
      try {
        (this->*ensure_file)(identity);
        states_[identity.epoch].has_files = ++file_counts[identity.epoch] == 2;
      } catch (const std::exception& error) {
        if (failure_count++ > 0) continue;
        log_warning("cannot update the query cache of epoch {}: {}", identity.epoch, error.what());
      }
    }
  }
}

std::jthread start_epoch_cache_updater(ObjectStore& store, MergeService& merge_service,
                                       const Timing& timing) {
  const std::chrono::microseconds interval(timing.epoch_us / kCacheUpdatesPerEpoch);
  return std::jthread([&store, &merge_service, interval](const std::stop_token& stop) {
    lower_thread_priority(kCacheUpdateNiceIncrement);
    EpochCacheUpdater updater(store, merge_service);
    do {
      updater.update_files(stop);
    } while (sleep_unless_stopped(stop, interval));
  });
}

}  // namespace flowstitch::collector
