#include "cli/node_options.h"
#include "router/node/router_node.h"

namespace flowstitch {

void add_role_options(CLI::App& command, router::RouterNodeOptions& options) {
  command.add_option("--name", options.name, "This router's name in the deployment")->required();
  add_node_options(command, options.node);
  command
      .add_option("--spool-mib", options.spool_mib,
                  "Disk space for epochs that await upload (default: 256, or an hour of epochs if "
                  "that is more)")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--large-flow-share", options.large_flow_share,
                  "Share of a full table that keeps the largest flows instead of shedding them")
      ->check(CLI::Range(0.0, 0.5))
      ->capture_default_str();
  command.add_flag("!--no-standby", options.holds_standby,
                   "Hold no standby entries; saves CPU time, but misses more flows in surges");
  command
      .add_option("--memory-directory", options.memory_directory,
                  "Directory on a tmpfs that keeps the open epoch through a crash")
      ->capture_default_str();
  command.add_option("--event-log", options.event_log_path,
                     "Append a JSON line for the start of recording and for each saved batch");
}

}  // namespace flowstitch
