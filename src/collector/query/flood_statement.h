#pragma once

#include <vector>

#include "collector/coverage/flood_totals.h"
#include "collector/query/scan/condition.h"

namespace flowstitch::collector {

// Removes the floods of which `filter` can match no flow, whatever its other fields are.
std::vector<FloodTotal> select_matching_floods(std::vector<FloodTotal> floods,
                                               const Condition& filter);

}  // namespace flowstitch::collector
