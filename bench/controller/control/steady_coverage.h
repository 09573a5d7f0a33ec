#pragma once

#include <deque>

#include "bench/controller/control/model_table.h"
#include "testbed/traffic/route_timeline.h"

namespace flowstitch::controller {

// Estimates the testbed's min_steady_coverage from a sample of paths and hashes. `tables` have
// just closed the epoch, which began at `start_us` by their clocks.
double estimate_min_steady_coverage(const testbed::Scenario& scenario,
                                    const testbed::RouteTimeline& routes, size_t epoch_index,
                                    int64_t start_us, const std::deque<ModelTable>& tables);

}  // namespace flowstitch::controller
