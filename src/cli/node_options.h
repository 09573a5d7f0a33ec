// The options of the node commands, which `testbed-node` accepts too.
#pragma once

#include "cli/command.h"
#include "common/net/node_options.h"

namespace flowstitch {

namespace collector {
struct CollectorNodeOptions;
}
namespace controller {
struct ControllerNodeOptions;
}
namespace feed {
struct FeedNodeOptions;
}
namespace router {
struct RouterNodeOptions;
}

// `options` must outlive the parsing of `command`. add_role_options calls add_node_options.
void add_node_options(CLI::App& command, NodeOptions& options);
void add_role_options(CLI::App& command, collector::CollectorNodeOptions& options);
void add_role_options(CLI::App& command, controller::ControllerNodeOptions& options);
void add_role_options(CLI::App& command, feed::FeedNodeOptions& options);
void add_role_options(CLI::App& command, router::RouterNodeOptions& options);

}  // namespace flowstitch
