#pragma once

#include <vector>

#include "collector/index/index_builder.h"
#include "collector/index/run_builder.h"

namespace flowstitch::collector {

// The builders of the flow rollup and of the address rollup, which share the store, timing, epochs
// and memory limit of `runs`.
std::vector<IndexBuilder> make_flow_index_builders(const RunBuilder& runs);

}  // namespace flowstitch::collector
