#pragma once

#include <map>
#include <stop_token>
#include <thread>

#include "collector/merge/merge_service.h"
#include "collector/query/scan/epoch_identity.h"

namespace flowstitch::collector {

// Keeps the epoch filters and epoch totals of one replica current. A query that finds none scans
// the epoch instead. Not thread-safe.
class EpochCacheUpdater {
 public:
  EpochCacheUpdater(ObjectStore& store, MergeService& merge_service)
      : store_(store), merge_service_(merge_service) {}

  // Saves the missing files of the epochs that have not changed since the previous call.
  void update_files(const std::stop_token& stop);

 private:
  struct EpochState {
    EpochIdentity identity;
    bool has_files = false;
  };

  // Newest first.
  std::vector<EpochIdentity> find_due_epochs();
  void ensure_filter(const EpochIdentity& identity);
  void ensure_totals(const EpochIdentity& identity);

  ObjectStore& store_;
  MergeService& merge_service_;
  std::map<Epoch, EpochState> states_;
};

// Runs an updater at a priority below queries. The first two arguments must outlive the thread.
std::jthread start_epoch_cache_updater(ObjectStore& store, MergeService& merge_service,
                                       const Timing& timing);

}  // namespace flowstitch::collector
