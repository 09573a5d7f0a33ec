#include "controller/node/controller_node.h"

#include <filesystem>

#include "common/base/heap.h"
#include "common/formats/network_files.h"
#include "common/net/worker_executor.h"
#include "controller/etcd/gateway_client.h"
#include "controller/node/controller.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kControllerTickUs = 10 * kMillisecondUs;

ControllerConfig complete_config(ControllerConfig config, const Deployment& deployment) {
  if (config.index >= deployment.controllers.size()) {
    throw InputError("--index is {}, but the deployment has {} controllers", config.index,
                     deployment.controllers.size());
  }
  config.timing = deployment.timing;
  config.shards = deployment.get_shard_layout();
  config.topology = load_initial_topology(deployment);
  for (RouterId router = 0; router < deployment.routers.size(); ++router) {
    config.record_budgets.push_back(deployment.routers[router].record_budget);
    if (deployment.routers[router].retired_epoch) {
      config.retired_routers.insert(router);
    } else if (deployment.routers[router].is_edge) {
      config.edge_routers.push_back(router);
    }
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

}  // namespace

void run_controller(const ControllerNodeOptions& options) {
  retain_freed_memory();
  const Deployment deployment = load_deployment(options.node.config_path);
  ControllerConfig config = complete_config(options.config, deployment);
  const NodeId self{Role::kController, config.index};
  NodeRuntime runtime(deployment, self, options.node.runtime);
  config.incarnation = runtime.get_time_us();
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

}  // namespace flowstitch::controller
