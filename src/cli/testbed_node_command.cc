// `testbed-node`: a production node on a host with injected faults. Only the testbed starts it.
#include "cli/node_options.h"
#include "collector/node/collector_node.h"
#include "controller/node/controller_node.h"
#include "feed/feed_node.h"
#include "testbed/node/faulty_host.h"
#include "testbed/node/replay_router.h"

namespace flowstitch {
namespace {

void add_fault_options(CLI::App& command, testbed::InjectedFaults& faults) {
  command.add_option("--clock-offset-us", faults.clock_offset_us, "Offset added to the clock");
  command.add_option("--clock-step-file", faults.clock_step_path,
                     "File with a further offset of the clock in microseconds, which may change");
  command.add_option("--min-router-delay-us", faults.min_router_delay_us,
                     "Least delay of a message to a router");
  command.add_option("--max-router-delay-us", faults.max_router_delay_us,
                     "Greatest delay of a message to a router");
  command.add_option("--partition-flag", faults.partition_flag_path,
                     "File whose first byte is 1 while this node is partitioned");
}

template <typename Options>
CLI::App& add_faulty_node(CLI::App& parent, const std::string& role_name,
                          const std::shared_ptr<testbed::InjectedFaults>& faults,
                          std::function<void(const Options&)> run_node) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand(role_name);
  add_role_options(command, *options);
  add_fault_options(command, *faults);
  command.callback([options, faults, run_node] {
    options->node.runtime.host = std::make_shared<testbed::FaultyHost>(*faults);
    run_node(*options);
  });
  return command;
}

void add_testbed_node_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("testbed-node", "Run one node with injected faults");
  command.group("")->require_subcommand(1);
  const auto faults = std::make_shared<testbed::InjectedFaults>();
  add_faulty_node<collector::CollectorNodeOptions>(command, "collector", faults,
                                                   collector::run_collector);
  add_faulty_node<controller::ControllerNodeOptions>(command, "controller", faults,
                                                     controller::run_controller);
  add_faulty_node<feed::FeedNodeOptions>(command, "feed", faults, feed::run_feed);
  const auto ring_path = std::make_shared<std::string>();
  const auto run_router = [faults, ring_path](const router::RouterNodeOptions& options) {
    testbed::run_replay_router(options, *ring_path, faults->clock_offset_us);
  };
  add_faulty_node<router::RouterNodeOptions>(command, "router", faults, run_router)
      .add_option("--replay-ring", *ring_path, "The ring from which the router reads packets")
      ->required();
}

const CommandRegistration kTestbedNodeCommand("testbed-node", add_testbed_node_command);

}  // namespace
}  // namespace flowstitch
