#pragma once

#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {

// Injects overlapping faults. The only limit is the one that promise 2 states: at most one replica
// has lost synced data at any time.
class FaultInjector {
 public:
  // Schedules faults that all end within `period_us`. It must outlive them.
  FaultInjector(Cluster& cluster, int64_t period_us);

 private:
  using Repair = std::function<void()>;

  struct ClockStep {
    int64_t offset_us = 0;
    double host_share = 0;
    bool is_at_boot = false;  // Most of those hosts boot with the new time.
  };

  ClockStep draw_clock_step();
  void schedule_lasting_step(int64_t period_us);
  void schedule_consecutive_steps(int64_t start_us, int64_t duration_us);
  void schedule_floods(int64_t period_us);
  void schedule_feed_faults(int64_t period_us);
  void schedule_shard_outage(int64_t period_us);
  void schedule_compaction_faults(int64_t period_us);
  void interrupt_compaction(Host& host, int64_t duration_us);
  void schedule_site_outage(int64_t period_us);
  void close_connections(Host& host);
  void start_fault(int64_t duration_us);
  Host& draw_host(std::optional<Role> role = {});
  bool may_lose_data(const Host& host);

  // Each starts a fault and returns what ends it, or nothing if the fault does not apply.
  Repair stop_process(Host& host);
  Repair stop_in_order(Host& host);
  Repair restart_beside_dead_replica(int64_t duration_us);
  Repair crash_host(Host& host);
  Repair crash_all_collectors();
  Repair pause_process(Host& host);
  Repair partition_host(Host& host);
  Repair replace_disk(Host& host, const MemoryDisk& replacement);
  Repair flip_bit(Host& host);
  Repair damage_run(Host& host);
  Repair fail_writes(Host& host);
  Repair offset_clock(Host& host);
  Repair step_clocks(const ClockStep& step);
  Repair change_link();
  Repair drain_router(RouterId router);

  Cluster& cluster_;
  Scheduler& scheduler_;
  std::map<NodeId, MemoryDisk> backups_;
  std::optional<uint16_t> damaged_replica_;
  bool has_latent_corruption_ = false;
};

}  // namespace flowstitch::simulation
