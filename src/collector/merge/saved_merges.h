#pragma once

#include "collector/runs/run.h"

namespace flowstitch::collector {

// What the saved runs of a period state about the merges whose results they hold.
class SavedMerges {
 public:
  // Omits the runs that are unreadable, and merges with other bounds than those of `timing`.
  SavedMerges(ObjectStore& store, const Timing& timing, Epoch first, Epoch last);

  // Null unless a run has the merge of exactly these objects.
  const RunEpoch* find_merge(const EpochIdentity& identity) const;

 private:
  std::vector<RunEpoch> epochs_;
};

}  // namespace flowstitch::collector
