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
}

}  // namespace flowstitch
