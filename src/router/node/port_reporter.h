#pragma once

#include <memory>

#include "router/live/port_counters.h"
#include "router/node/router.h"

namespace flowstitch::router {

// Makes `environment` put the readings of `ports` into each manifest, and uploads those of the
// epochs before `now_us` that no process has saved.
void report_port_counters(const std::shared_ptr<PortCounters>& ports, const RouterOptions& options,
                          RouterEnvironment& environment, int64_t now_us);

}  // namespace flowstitch::router
