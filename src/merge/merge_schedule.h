#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/object_store.h"

namespace flowstitch {

// Decides when to merge ahead of requests: once an epoch's objects have stopped changing for a
// debounce interval, so that the arrival of hundreds of batches causes one merge.
class MergeSchedule {
 public:
  explicit MergeSchedule(int64_t debounce_us) : debounce_us_(debounce_us) {}

  // `digests` lists all of the replica's epochs, ascending.
  void update_digests(int64_t now_us, std::vector<EpochDigest> digests);

  // Removes and returns the newest epoch that is due.
  std::optional<Epoch> pop_due_epoch(int64_t now_us);

 private:
  const int64_t debounce_us_;
  bool is_first_update_ = true;
  std::vector<EpochDigest> digests_;
  std::map<Epoch, int64_t, std::greater<>> due_times_us_;
};

}  // namespace flowstitch
