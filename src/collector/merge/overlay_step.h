#pragma once

#include "collector/delivery/delivery.h"
#include "collector/merge/merge_service.h"
#include "collector/pipeline/step.h"

namespace flowstitch::collector {

// Merges an epoch that has batches once its objects have stopped changing, so that the arrival of
// hundreds of batches causes one merge. The arguments must outlive the step.
Step make_overlay_step(MergeService& merge_service, ObjectStore& store, const Timing& timing,
                       const SettlementTest& is_settled);

}  // namespace flowstitch::collector
