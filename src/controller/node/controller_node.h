// Assembles a controller process.
#pragma once

#include "common/net/node_options.h"
#include "controller/config/controller_config.h"

namespace flowstitch::controller {

struct ControllerNodeOptions {
  NodeOptions node;
  ControllerConfig config;
};

// Returns after SIGINT or SIGTERM.
void run_controller(const ControllerNodeOptions& options);

}  // namespace flowstitch::controller
