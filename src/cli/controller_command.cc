#include "cli/node_options.h"
#include "common/base/parallel.h"
#include "controller/node/controller_node.h"

namespace flowstitch {

void add_role_options(CLI::App& command, controller::ControllerNodeOptions& options) {
  controller::ControllerConfig& config = options.config;
  config.planner.thread_count = static_cast<int>(get_usable_core_count(/*limit=*/8));
  // A version is one encrypted message per router, and after a start each router needs a handshake.
  options.node.runtime.connection_thread_count = get_usable_core_count(/*limit=*/8) / 4;
  add_node_options(command, options.node);
  command
      .add_option("--index", config.index, "Position in the deployment's controller list, from 0")
      ->required();
  command
      .add_option("--fence-after-epochs", config.fence_after_epochs,
                  "Move a silent router's ranges after this many epochs; 0 for never")
      ->capture_default_str();
  command
      .add_option("--min-coverage-cap", config.planner.min_coverage_cap,
                  "Above this minimum path coverage, maximize only total coverage")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command.add_flag("--allow-overlap", config.planner.allow_overlap,
                   "Fill gaps from idle tables at the cost of duplicate raw records");
  command
      .add_option("--planner-threads", config.planner.thread_count,
                  "Threads for each solve. Default: the cores, at most 8")
      ->check(CLI::Range(1, 64));
  command.add_flag("--epoch-boundary-versions", config.cuts_over_at_epoch_boundaries,
                   "Start versions only on epoch boundaries; misses more flows in surges");
  command.add_flag(
      "!--no-standby", config.uses_standby,
      "Let routers hold no standby entries; saves their CPU time, but misses more flows in surges");
}

namespace {

void add_controller_command(CLI::App& app) {
  const auto options = std::make_shared<controller::ControllerNodeOptions>();
  CLI::App& command = *app.add_subcommand("controller", "Run one controller");
  add_role_options(command, *options);
  command.callback([options] { controller::run_controller(*options); });
}

const CommandRegistration kControllerCommand("controller", add_controller_command);

}  // namespace
}  // namespace flowstitch
