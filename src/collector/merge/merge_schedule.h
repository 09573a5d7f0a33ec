#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/protocol/object_store.h"

namespace flowstitch::collector {

// Decides when to merge ahead of requests: once an epoch's objects have stopped changing for a
// debounce interval, so that the arrival of hundreds of batches causes one merge.
class MergeSchedule {
 public:
  // `has_all_manifests` selects the shorter interval for an epoch.
  MergeSchedule(int64_t min_debounce_us, int64_t max_debounce_us,
                std::function<bool(Epoch)> has_all_manifests)
      : min_debounce_us_(min_debounce_us),
        max_debounce_us_(max_debounce_us),
        has_all_manifests_(std::move(has_all_manifests)) {}

  // `digests` lists all of the replica's epochs, ascending.
  void update_digests(int64_t now_us, std::vector<EpochDigest> digests);

  // Removes and returns the newest epoch that is due.
  std::optional<Epoch> pop_due_epoch(int64_t now_us);

 private:
  const int64_t min_debounce_us_;
  const int64_t max_debounce_us_;
  const std::function<bool(Epoch)> has_all_manifests_;
  bool is_first_update_ = true;
  std::vector<EpochDigest> digests_;
  std::map<Epoch, int64_t, std::greater<>> change_times_us_;
};

}  // namespace flowstitch::collector
