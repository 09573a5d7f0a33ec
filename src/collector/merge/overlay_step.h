#pragma once

#include "collector/delivery/delivery.h"
#include "collector/merge/merge_service.h"
#include "collector/pipeline/step.h"

namespace flowstitch::collector {

// Decodes the batches of the epoch that has ended last as they arrive. Merges an epoch that has
// batches once it is complete or arrivals pause. The arguments must outlive the step.
Step make_overlay_step(MergeService& merge_service, ObjectStore& store, const Timing& timing,
                       const SettlementTest& is_settled);

}  // namespace flowstitch::collector
