// The options that the router, controller, collector and feed commands share.
#pragma once

#include <string>

#include "cli/command.h"
#include "net/node_runtime.h"

namespace flowstitch {

struct NodeOptions {
  std::string config_path;
  std::string data_directory;
  RuntimeOptions runtime;
};

// `options` must outlive the parsing of `command`.
void add_node_options(CLI::App& command, NodeOptions& options);

}  // namespace flowstitch
