#pragma once

#include <string>
#include <vector>

#include "testbed/generator/scenario_generator.h"

namespace flowstitch::testbed {

// The [[event]] tables of a scenario, in time order. Requires options.epoch_seconds > 0. Throws
// InputError.
std::string draw_events(const GenerateOptions& options, const Topology& topology,
                        const std::vector<Demand>& demands, RandomSequence& random);

}  // namespace flowstitch::testbed
