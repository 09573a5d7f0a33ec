#include "cli/node_options.h"

namespace flowstitch {

void add_node_options(CLI::App& command, NodeOptions& options) {
  add_config_option(command, options.config_path);
  command.add_option("--data-directory", options.data_directory, "Directory for this node's state")
      ->required();
  command.add_option_function<std::string>(
      "--metrics-address",
      [&options](const std::string& text) {
        options.runtime.metrics_address = parse_address(text);
      },
      "HOST:PORT for /metrics and /healthz");

  InjectedFaults& faults = options.runtime.faults;
  const std::string group = "Fault injection (set by the testbed)";
  command.add_option("--clock-offset-us", faults.clock_offset_us, "Offset added to the clock")
      ->group(group);
  command
      .add_option("--min-router-delay-us", faults.min_router_delay_us,
                  "Least delay of a message to a router")
      ->group(group);
  command
      .add_option("--max-router-delay-us", faults.max_router_delay_us,
                  "Greatest delay of a message to a router")
      ->group(group);
  command
      .add_option("--partition-flag", faults.partition_flag_path,
                  "File whose first byte is 1 while this node is partitioned")
      ->group(group);
}

}  // namespace flowstitch
