#pragma once

#include "router/live/live_source.h"
#include "router/node/interface_updates.h"
#include "router/node/router_node.h"

namespace flowstitch::router {

struct LiveRouterOptions {
  InterfaceOptions interfaces;
  std::optional<uint32_t> capture_buffer_kib;
  bool uses_classic_tc = false;
  bool trusts_clock = false;
  std::string pin_directory = "/run/flowstitch";
};

// Runs a router on the traffic that this host forwards.
void run_live_router(const RouterNodeOptions& options, const LiveRouterOptions& live_options);

// For a router that is retired. Throws Error.
void remove_all_port_counters(const std::string& pin_directory);

}  // namespace flowstitch::router
