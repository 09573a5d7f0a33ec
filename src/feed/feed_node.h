// Assembles a feed process.
#pragma once

#include "common/net/node_options.h"
#include "feed/area_tracker.h"

namespace flowstitch::feed {

struct FeedNodeOptions {
  NodeOptions node;
  // "ospf", "isis" or "auto": follows it with the router table in the deployment's directory.
  std::string igp;
  std::string ospf_routers_path;
  std::string ospf_socket_path = "/run/frr/ospfd.vty";
  std::string isis_routers_path;
  std::string isis_socket_path = "/run/frr/isisd.vty";
  std::optional<double> poll_seconds;  // By default it depends on the size of the database.
  double convergence_seconds = convert_to_seconds(IgpTiming{}.convergence_us);
  double dead_interval_seconds = convert_to_seconds(IgpTiming{}.dead_interval_us);
  // Of the events on standard input.
  double time_error_seconds = 0;
  AreaId area = kBackboneArea;
};

// Returns after SIGINT or SIGTERM.
void run_feed(const FeedNodeOptions& options);

}  // namespace flowstitch::feed
