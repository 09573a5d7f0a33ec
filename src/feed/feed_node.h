// Assembles a feed process.
#pragma once

#include "common/net/node_options.h"
#include "feed/ospf_tracker.h"

namespace flowstitch::feed {

struct FeedNodeOptions {
  NodeOptions node;
  std::string ospf_routers_path;
  std::string ospf_socket_path = "/run/frr/ospfd.vty";
  double poll_seconds = convert_to_seconds(OspfTiming{}.poll_interval_us);
  double convergence_seconds = convert_to_seconds(OspfTiming{}.convergence_us);
  double dead_interval_seconds = convert_to_seconds(OspfTiming{}.dead_interval_us);
  double time_error_seconds = 0;  // Of the events on standard input.
};

// Returns after SIGINT or SIGTERM.
void run_feed(const FeedNodeOptions& options);

}  // namespace flowstitch::feed
