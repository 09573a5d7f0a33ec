#include "controller/node/controller_node.h"

#include "common/base/heap.h"
#include "common/base/log.h"
#include "common/base/parallel.h"
#include "common/formats/network_files.h"
#include "common/net/node_clock.h"
#include "common/net/worker_executor.h"
#include "common/revision/follower.h"
#include "controller/etcd/gateway_client.h"
#include "controller/node/controller.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kControllerTickUs = 10 * kMillisecondUs;
// Repairs take precedence over the plan for the next epoch. Its threads inherit the priority.
constexpr int kSolverNiceIncrement = 10;
// A leader applies a change after this many load reports, so that its successor knows the load.
constexpr int64_t kLeaderDelayReportCount = 10;

ControllerConfig complete_config(ControllerConfig config, const Deployment& deployment) {
  if (config.index >= deployment.controllers.size()) {
    throw InputError("--index is {}, but the deployment has {} controllers", config.index,
                     deployment.controllers.size());
  }
  config.controller_count = deployment.controllers.size();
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
  if (const auto text = read_shared_file(deployment, kDemandsFileName)) {
    config.demands = parse_demand_file(*text, deployment.get_demands_path(), config.topology);
  }
  return config;
}

DeadlineCheck start_deadline(int64_t duration_us) {
  return [end_us = read_clock_us(CLOCK_MONOTONIC) + duration_us] {
    return read_clock_us(CLOCK_MONOTONIC) >= end_us;
  };
}

// Runs a Controller, and replaces it when the deployment changes.
class ControllerHost {
 public:
  explicit ControllerHost(const ControllerNodeOptions& options)
      : options_(options),
        self_{Role::kController, options.config.index},
        loaded_(load_node_deployment(options.node.config_path, self_)),
        config_(complete_config(options.config, loaded_.deployment)),
        runtime_(loaded_.deployment, self_, options.node.runtime),
        clock_(runtime_, loaded_.deployment, self_, options.node),
        follower_(loaded_, self_, runtime_,
                  std::bind_front(&ControllerHost::apply_deployment, this)) {}

  void run_until_signal() {
    // A revision interrupts the wait.
    while (!clock_.get_clock().is_admitted()) {
      needs_controller_ = false;
      if (!clock_.wait_for_admission({&follower_}) && !needs_controller_) return;
      needs_controller_ = true;
    }
    while (std::exchange(needs_controller_, false)) run_one_controller();
  }

 private:
  void run_one_controller() {
    const Deployment deployment = loaded_.deployment;
    const auto etcd =
        make_gateway_client(deployment, deployment.get_node_directory(self_), self_.index,
                            [this] { return runtime_.is_partitioned(); });
    config_.incarnation = runtime_.get_time_us();
    bool is_outdated = false;
    try {
      WorkerExecutor lease_executor(runtime_);
      WorkerExecutor write_executor(runtime_);
      WorkerExecutor planner_executor(runtime_);
      WorkerExecutor solver_executor(runtime_);
      solver_executor.submit_task([] { lower_thread_priority(kSolverNiceIncrement); },
                                  [](int64_t /*now_us*/) {});
      controller_.emplace(config_, ControllerEnvironment{runtime_.get_transport(),
                                                         {*etcd, lease_executor},
                                                         {*etcd, write_executor},
                                                         planner_executor,
                                                         solver_executor,
                                                         start_deadline});
      runtime_.run({&clock_.get_agreement(), &*controller_, &follower_}, kControllerTickUs);
      controller_->cancel_solves();
    } catch (const OutdatedDeploymentError& error) {
      log_error("{}; another controller must lead until a revision adds them", error.what());
      is_outdated = true;
    }
    controller_->resign_leadership();
    controller_.reset();
    if (is_outdated) runtime_.run({&clock_.get_agreement(), &follower_}, kControllerTickUs);
  }

  bool apply_deployment(const LoadedDeployment& next) {
    if (next.get_digest() == loaded_.get_digest()) return true;
    if (controller_ && controller_->is_leader()) {
      const int64_t now_us = runtime_.get_time_us();
      change_us_ = change_us_.value_or(now_us);
      const int64_t delay_us = kLeaderDelayReportCount * get_report_interval_us(config_.timing);
      if (!has_elapsed(now_us, *change_us_, delay_us)) return false;
    }
    config_ = complete_config(options_.config, next.deployment);
    loaded_ = next;
    change_us_.reset();
    needs_controller_ = true;
    runtime_.stop();
    return true;
  }

  const ControllerNodeOptions& options_;
  const NodeId self_;
  LoadedDeployment loaded_;
  ControllerConfig config_;
  NodeRuntime runtime_;
  NodeClock clock_;
  RevisionFollower follower_;
  std::optional<Controller> controller_;
  std::optional<int64_t> change_us_;  // When the leader received the change that it delays.
  bool needs_controller_ = true;
};

}  // namespace

void run_controller(const ControllerNodeOptions& options) {
  retain_freed_memory();
  ControllerHost(options).run_until_signal();
}

}  // namespace flowstitch::controller
