#pragma once

#include <map>
#include <stop_token>
#include <thread>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Keeps the epoch filters of one replica current. Not thread-safe.
class EpochFilterUpdater {
 public:
  explicit EpochFilterUpdater(ObjectStore& store) : store_(store) {}

  // Saves the missing filters of the epochs that have not changed since the previous call.
  void update_filters(const std::stop_token& stop);

 private:
  struct EpochState {
    uint64_t digest = 0;
    bool is_processed = false;
  };

  // A failure is logged. It only makes searches open the epoch.
  void ensure_filter(const EpochDigest& epoch);

  ObjectStore& store_;
  std::map<Epoch, EpochState> states_;
};

// Updates the filters once per epoch, at a priority below queries. `store` must outlive the thread.
std::jthread start_epoch_filter_updater(ObjectStore& store, const Timing& timing);

}  // namespace flowstitch::collector
