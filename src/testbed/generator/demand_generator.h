#pragma once

#include <vector>

#include "testbed/generator/scenario_generator.h"

namespace flowstitch::testbed {

// A gravity model with lognormal router sizes. The counts are positive integers that sum to
// options.flow_count.
std::vector<Demand> draw_demands(const GeneratedNetwork& network, const GenerateOptions& options,
                                 RandomSequence& random);

}  // namespace flowstitch::testbed
