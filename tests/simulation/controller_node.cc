#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {
namespace {

constexpr int64_t kEtcdTimeoutUs = kSecondUs;

// Blocks the executor's task for a round trip. A request that times out may take effect later.
class RemoteEtcd final : public controller::EtcdClient {
 public:
  RemoteEtcd(Cluster& cluster, Host& host, FiberExecutor& executor)
      : cluster_(cluster), host_(host), executor_(executor) {}

  controller::EtcdResult run_transaction(const controller::EtcdTransaction& original) override {
    controller::EtcdTransaction transaction = original;
    if (cluster_.bug == InjectedBug::kUnguardedCommit && transaction.condition &&
        transaction.condition->create_revision != 0) {
      transaction.condition.reset();
    }
    const auto result = std::make_shared<controller::EtcdResult>();
    send_request([result, transaction](controller::EtcdClient& etcd) {
      *result = etcd.run_transaction(transaction);
    });
    return *result;
  }

  int64_t grant_lease(int64_t ttl_seconds) override {
    const auto lease = std::make_shared<int64_t>();
    send_request([lease, ttl_seconds](controller::EtcdClient& etcd) {
      *lease = etcd.grant_lease(ttl_seconds);
    });
    return *lease;
  }

  void renew_lease(int64_t lease) override {
    send_request([lease](controller::EtcdClient& etcd) { etcd.renew_lease(lease); });
  }

  void revoke_lease(int64_t lease) override {
    send_request([lease](controller::EtcdClient& etcd) { etcd.revoke_lease(lease); });
  }

  std::optional<controller::EtcdLeaseTime> read_lease_time(int64_t lease) override {
    const auto time = std::make_shared<std::optional<controller::EtcdLeaseTime>>();
    send_request(
        [time, lease](controller::EtcdClient& etcd) { *time = etcd.read_lease_time(lease); });
    return *time;
  }

 private:
  void send_request(const std::function<void(controller::EtcdClient&)>& apply_request) {
    Scheduler& scheduler = cluster_.scheduler;
    if (wait_for_delivery(host_.outbound_block_count)) {
      apply_request(cluster_.etcd);
      if (wait_for_delivery(host_.inbound_block_count)) return;
    } else if (host_.outbound_block_count == 0 && scheduler.draw_boolean(0.5)) {
      scheduler.schedule_event(scheduler.draw_integer(0, 3 * kEtcdTimeoutUs),
                               [&cluster = cluster_, apply_request] {
                                 try {
                                   apply_request(cluster.etcd);
                                 } catch (const UnavailableError&) {
                                   cluster.checker.increment_counter("late_etcd_failure");
                                 }
                               });
    }
    executor_.sleep_for(kEtcdTimeoutUs);
    throw UnavailableError("the etcd request timed out");
  }

  bool wait_for_delivery(const int& block_count) {
    executor_.sleep_for(cluster_.scheduler.draw_integer(0, cluster_.network.max_delay_us));
    return block_count == 0 && cluster_.etcd_outage_count == 0 &&
           !cluster_.scheduler.draw_boolean(cluster_.network.loss_probability / 4);
  }

  Cluster& cluster_;
  Host& host_;
  FiberExecutor& executor_;
};

// Counts the planner's checks instead of reading a clock.
controller::DeadlineCheck start_counted_deadline(int64_t check_count) {
  return [remaining = std::make_shared<int64_t>(check_count)] { return --*remaining < 0; };
}

}  // namespace

void start_controller(Cluster& cluster, Process& process) {
  Host& host = process.get_host();
  controller::ControllerConfig config{.index = host.id.index,
                                      .incarnation = static_cast<uint64_t>(process.get_time_us()),
                                      .timing = cluster.timing,
                                      .shards = cluster.storage.shards,
                                      .topology = cluster.traffic.get_states()[0].topology};
  for (RouterId router = 0; router < cluster.get_router_count(); ++router) {
    config.record_budgets.push_back(cluster.record_budget);
    config.edge_routers.push_back(router);
  }
  if (cluster.scheduler.draw_boolean(0.7)) config.demands = cluster.traffic.get_demands();
  config.fence_after_epochs = 2;
  const auto add_etcd_channel = [&]() -> controller::EtcdChannel {
    FiberExecutor& executor = process.add_executor(kMillisecondUs);
    return {process.add_component<RemoteEtcd>(cluster, host, executor), executor};
  };
  const controller::ControllerEnvironment environment{
      process,
      add_etcd_channel(),
      add_etcd_channel(),
      process.add_executor(100 * kMillisecondUs),
      process.add_executor(100 * kMillisecondUs),
      [&](int64_t) { return start_counted_deadline(cluster.scheduler.draw_integer(0, 60)); }};
  cluster.controllers[host.id.index] =
      &process.add_component<controller::Controller>(config, environment);
  process.start_ticks(60 * kMillisecondUs);
}

}  // namespace flowstitch::simulation
