#pragma once

#include <vector>

#include "collector/delivery/delivery.h"
#include "collector/index/index_builder.h"
#include "collector/index/run_builder.h"
#include "collector/pipeline/step.h"

namespace flowstitch::collector {

// They run `builders` and `runs` on the epochs that are settled, and on the epochs and ended hours
// that have stopped changing. `store` must outlive them.
std::vector<Step> make_index_steps(ObjectStore& store, const Timing& timing,
                                   const SettlementTest& is_settled,
                                   const std::vector<IndexBuilder>& builders,
                                   const RunBuilder& runs);

}  // namespace flowstitch::collector
