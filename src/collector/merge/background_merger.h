#pragma once

#include <thread>

#include "collector/merge/merge_service.h"

namespace flowstitch::collector {

// Merges the epochs that change in `store` on its own thread, from construction to destruction.
class BackgroundMerger {
 public:
  BackgroundMerger(MergeService& merge_service, ObjectStore& store, const Timing& timing);

 private:
  std::jthread thread_;
};

}  // namespace flowstitch::collector
