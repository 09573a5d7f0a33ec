#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "common/base/context.h"

namespace flowstitch::testbed {

// Flow counts by the set of routers that saw the flows. Each set is ascending.
using FlowCountsByRouters = std::map<std::vector<RouterId>, uint32_t>;

// The most flows that `budgets`, indexed by RouterId, can hold if any router that sees a flow may
// record it. This maximum flow bounds every way to divide the work among routers.
uint64_t count_recordable_flows(const FlowCountsByRouters& flow_counts,
                                std::span<const uint32_t> budgets);

}  // namespace flowstitch::testbed
