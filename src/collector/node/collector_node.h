// Assembles a collector process.
#pragma once

#include "collector/replication/maintenance.h"
#include "common/net/node_options.h"

namespace flowstitch::collector {

struct CollectorNodeOptions {
  NodeOptions node;
  uint16_t index = 0;
  MaintenanceOptions maintenance;
};

// Returns after SIGINT or SIGTERM.
void run_collector(const CollectorNodeOptions& options);

}  // namespace flowstitch::collector
