// flowstitch-router contains only what a router runs, so that it needs little memory.
#include "cli/node_options.h"
#include "cli/program.h"
#include "router/node/live_router.h"

namespace flowstitch {
namespace {

void add_live_router_options(CLI::App& command) {
  const auto options = std::make_shared<router::RouterNodeOptions>();
  const auto live_options = std::make_shared<router::LiveRouterOptions>();
  add_role_options(command, *options);
  router::InterfaceOptions& interfaces = live_options->interfaces;
  command.add_option("--interfaces", interfaces.table_path,
                     "CSV file that maps interfaces to neighbors. Default: the deployment's "
                     "interfaces.csv, or without one the IGP's adjacencies");
  command
      .add_option("--port-alias", interfaces.alias_pattern,
                  "Name external ports by the first group of this pattern in their alias")
      ->type_name("REGEX");
  command
      .add_option("--frr-directory", interfaces.frr_directory,
                  "Directory with the sockets isisd.vty and ospfd.vty")
      ->capture_default_str();
  command
      .add_option("--capture-buffer-kib", live_options->capture_buffer_kib,
                  "Total size of the kernel's capture rings; by default 896 for each CPU")
      ->check(CLI::Range(4, 1 << 20));
  command
      .add_option("--pin-directory", live_options->pin_directory,
                  "Directory on a bpf file system that keeps the port counters between processes")
      ->capture_default_str();
  command
      .add_option_function<std::string>(
          "--remove-port-counters",
          [](const std::string& directory) {
            router::remove_all_port_counters(directory);
            throw CLI::Success();
          },
          "Stop and delete the port counters in this pin directory, and exit")
      ->type_name("DIRECTORY");
  command.add_flag("--classic-tc", live_options->uses_classic_tc,
                   "Attach the capture filters to the clsact qdisc even if the kernel has tcx");
  command.add_flag(
      "--trust-clock", live_options->trusts_clock,
      "Assume that the clock is within its bound even if the kernel reports otherwise");
  command.callback([options, live_options] { router::run_live_router(*options, *live_options); });
}

}  // namespace
}  // namespace flowstitch

int main(int argument_count, char** arguments) {
  CLI::App app("Record one router's share of the flows", "flowstitch router");
  flowstitch::add_live_router_options(app);
  return flowstitch::run_program(app, argument_count, arguments);
}
