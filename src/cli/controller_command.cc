#include <filesystem>

#include "base/heap.h"
#include "cli/node_options.h"
#include "controller/controller.h"
#include "etcd/gateway_client.h"
#include "formats/network_files.h"
#include "net/worker_executor.h"

namespace flowstitch {
namespace {

constexpr int64_t kControllerTickUs = 10 * kMillisecondUs;

struct ControllerOptions {
  NodeOptions node;
  ControllerConfig config;
};

ControllerConfig complete_config(ControllerConfig config, const Deployment& deployment) {
  if (config.index >= deployment.controllers.size()) {
    throw InputError("--index is {}, but the deployment has {} controllers", config.index,
                     deployment.controllers.size());
  }
  config.incarnation = read_clock_us();
  config.timing = deployment.timing;
  config.collector_count = static_cast<uint16_t>(deployment.collectors.size());
  config.topology = load_initial_topology(deployment);
  for (RouterId router = 0; router < deployment.routers.size(); ++router) {
    config.record_budgets.push_back(deployment.routers[router].record_budget);
    if (deployment.routers[router].is_edge) config.edge_routers.push_back(router);
  }
  if (std::filesystem::exists(deployment.get_demands_path())) {
    config.demands = read_demands(deployment.get_demands_path(), config.topology);
  }
  return config;
}

DeadlineCheck start_deadline(int64_t duration_us) {
  return [end_us = read_clock_us(CLOCK_MONOTONIC) + duration_us] {
    return read_clock_us(CLOCK_MONOTONIC) >= end_us;
  };
}

void run_controller(const ControllerOptions& options) {
  retain_freed_memory();
  const Deployment deployment = load_deployment(options.node.config_path);
  ControllerConfig config = complete_config(options.config, deployment);
  const NodeId self{Role::kController, config.index};
  NodeRuntime runtime(deployment, self, options.node.runtime);
  const auto etcd = make_gateway_client(deployment, deployment.get_node_directory(self),
                                        [&] { return runtime.is_partitioned(); });
  std::optional<Controller> controller;  // Outlives the executors.
  {
    WorkerExecutor etcd_executor(runtime);
    WorkerExecutor planner_executor(runtime);
    controller.emplace(std::move(config),
                       ControllerEnvironment{runtime.get_transport(), *etcd, etcd_executor,
                                             planner_executor, start_deadline});
    runtime.run({&*controller}, kControllerTickUs);
  }
  controller->resign_leadership();
}

void add_controller_command(CLI::App& app) {
  const auto options = std::make_shared<ControllerOptions>();
  ControllerConfig& config = options->config;
  CLI::App& command = *app.add_subcommand("controller", "Run one controller");
  add_node_options(command, options->node);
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
  command.add_option("--planner-threads", config.planner.thread_count, "Threads for each solve")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  command.add_flag("--epoch-boundary-versions", config.cuts_over_at_epoch_boundaries,
                   "Start versions only on epoch boundaries; misses more flows in surges");
  command.callback([options] { run_controller(*options); });
}

const CommandRegistration kControllerCommand("controller", add_controller_command);

}  // namespace
}  // namespace flowstitch
