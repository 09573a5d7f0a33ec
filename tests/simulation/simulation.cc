#include "tests/simulation/simulation.h"

#include "tests/simulation/fault_injector.h"

namespace flowstitch::simulation {
namespace {

constexpr Epoch kMaxRecoveryEpochCount = 12;

// Compares the epochs up to `last` that no replica of `shard` has deleted.
bool have_equal_replicas(Cluster& cluster, uint16_t shard, Epoch last) {
  std::vector<collector::LocalStore*> stores;
  Epoch first = 0;
  for (int replica = 0; replica < kReplicaCount; ++replica) {
    stores.push_back(cluster.local_stores.at(shard * kReplicaCount + replica));
    first = std::max(first, stores.back()->get_first_retained_epoch());
  }
  std::set<uint64_t> digests;
  for (collector::LocalStore* store : stores) {
    uint64_t digest = 0;
    for (const auto& selection : store->select_epochs(first, last)) digest += selection.digest;
    digests.insert(digest);
  }
  return first < last && digests.size() == 1;
}

// Returns why the cluster has not converged by `epoch`, which has ended, or an empty string.
std::string find_divergence(Cluster& cluster, Epoch epoch) {
  for (const auto& [id, host] : cluster.network.hosts) {
    if (!host.process) return "a node has no admitted time";
  }
  int leader_count = 0;
  for (const auto& [index, controller] : cluster.controllers)
    leader_count += controller->is_leader();
  if (leader_count != 1) return fmt::format("{} controllers lead", leader_count);

  for (const auto& [index, replica] : cluster.replicas) {
    if (!replica->get_health().is_caught_up) return "a replica has not caught up";
  }
  for (uint16_t shard = 0; shard < cluster.storage.shards.get_shard_count(); ++shard) {
    if (!have_equal_replicas(cluster, shard, epoch)) return "the replicas hold different objects";
  }
  if (cluster.profile == Profile::kCompaction) {
    if (std::string cause = find_uncompacted_epoch(cluster); !cause.empty()) return cause;
  }

  const pb::CoverageSummary& summary = cluster.latest_summaries[epoch];
  if (!summary.is_final()) return "the report is not final";
  const bool has_ample_budget = cluster.record_budget > 2 * cluster.traffic.get_flows_per_epoch();
  for (const pb::Gap& gap : summary.gaps()) {
    if (gap.reason() == pb::Gap::INCOMPLETE_HISTORY && cluster.traffic.has_policy_routes() &&
        summary.unlisted_traffic().is_feed_complete()) {
      continue;  // The report must say that the listed routes lack these flows.
    }
    if (has_ample_budget ||
        (gap.reason() != pb::Gap::OVERFLOW && gap.reason() != pb::Gap::UNASSIGNED &&
         gap.reason() != pb::Gap::DISCARD)) {
      return fmt::format("router {} loses {} to the gap {}", gap.router(), gap.expected_loss(),
                         pb::Gap::Reason_Name(gap.reason()));
    }
  }
  return "";
}

void run_scenario(Cluster& cluster) {
  Scheduler& scheduler = cluster.scheduler;
  const int64_t fault_period_us = kFaultEpochCount * cluster.timing.epoch_us;
  Epoch open_epoch = kFirstSimulatedEpoch;
  const auto run_epoch = [&] {
    cluster.traffic.schedule_epoch();
    scheduler.run_until(cluster.timing.get_end_us(open_epoch++));
  };
  FaultInjector faults(cluster, fault_period_us);
  scheduler.schedule_event(scheduler.draw_integer(0, fault_period_us),
                           [&] { cluster.pending_full_reads = {0}; });
  while (open_epoch < kFirstSimulatedEpoch + kFaultEpochCount) run_epoch();

  cluster.network.loss_probability = 0;
  reset_wrong_time(cluster);
  const Epoch end_epoch = open_epoch + kMaxRecoveryEpochCount;
  run_epoch();
  std::string divergence;
  do {
    run_epoch();
    divergence = find_divergence(cluster, open_epoch - 2);
  } while (!divergence.empty() && open_epoch < end_epoch);
  if (!divergence.empty()) cluster.checker.add_violation(Property::kConvergence, divergence);

  for (const auto& [index, replica] : cluster.replicas) cluster.pending_full_reads.insert(index);
  if (cluster.profile == Profile::kPipeline || cluster.profile == Profile::kTotals)
    cluster.pending_pipeline_checks = cluster.pending_full_reads;
  const int64_t deadline_us = cluster.timing.get_end_us(open_epoch + kMaxRecoveryEpochCount);
  while ((!cluster.pending_full_reads.empty() || !cluster.pending_pipeline_checks.empty()) &&
         scheduler.get_time_us() < deadline_us) {
    scheduler.run_until(scheduler.get_time_us() + kSecondUs);
  }
  if (!cluster.pending_full_reads.empty()) {
    cluster.checker.add_violation(Property::kConvergence, "a replica cannot read the whole run");
  }
  if (!cluster.pending_pipeline_checks.empty()) {
    cluster.checker.add_violation(Property::kConvergence, "a pipeline lacks an output");
  }
  for (Epoch epoch = kFirstSimulatedEpoch; epoch + 1 < open_epoch; ++epoch) {
    cluster.checker.check_report_deadline(epoch);
  }
  cluster.checker.check_saved_records();
  if (cluster.storage.shards.get_shard_count() == 1) cluster.fence_checker.check_records();
}

}  // namespace

SimulationResult run_simulation(uint64_t seed, InjectedBug bug, Profile profile) {
  Cluster cluster(seed, bug, profile);
  try {
    run_scenario(cluster);
  } catch (const std::exception& error) {
    cluster.checker.add_violation(Property::kConvergence,
                                  fmt::format("a node crashed: {}", error.what()));
  }
  return cluster.checker.get_result();
}

}  // namespace flowstitch::simulation
