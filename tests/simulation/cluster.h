#pragma once

#include "collector/pipeline/arrival_notifier.h"
#include "collector/replication/replica.h"
#include "common/protocol/top.h"
#include "controller/node/controller.h"
#include "router/node/stop_record.h"
#include "tests/simulation/chain_checker.h"
#include "tests/simulation/fence_checker.h"
#include "tests/simulation/grant_checker.h"
#include "tests/simulation/process.h"
#include "tests/simulation/run_checker.h"
#include "tests/support/memory_etcd.h"

namespace flowstitch::simulation {

inline constexpr Epoch kFirstSimulatedEpoch = 1'000'000;
inline constexpr Epoch kFaultEpochCount = 6;
inline constexpr Epoch kCompactedEnd = kFirstSimulatedEpoch + kFaultEpochCount;
inline constexpr uint16_t kControllerCount = 3;

// One simulated deployment. All of its parameters derive from the seed.
struct Cluster {
  Cluster(uint64_t seed, InjectedBug bug, Profile profile);

  // Starts the host's process from what its disk holds.
  void start_process(Host& host);
  RouterId get_router_count() const;
  FenceChecker::HashKeys list_hash_keys() const {
    return {{1, {1, hash_key_byte}}, {2, {2, hash_key_byte}}};
  }
  uint16_t get_feed_count() const { return profile == Profile::kSeveralFeeds ? 3 : 1; }

  InjectedBug bug;
  Profile profile;
  Scheduler scheduler;
  Timing timing;
  Traffic traffic;
  uint32_t record_budget;
  uint64_t max_spool_bytes;
  uint8_t hash_key_byte;
  Checker checker;
  ChainChecker chain_checker{checker};
  FenceChecker fence_checker{traffic, checker, list_hash_keys()};
  GrantChecker grant_checker{checker};
  StorageSetup storage;
  StorageChecker storage_checker;
  RunChecker run_checker{storage_checker, checker};
  // Called before a collector changes a run, or a segment of an epoch that has a run.
  std::function<void(Host& host)> handle_compaction_step = [](Host&) {};
  MemoryEtcd etcd;
  int etcd_outage_count = 0;
  bool has_reliable_feed = false;    // The last feed has no fault.
  bool may_have_wrong_time = false;  // Two collectors of a shard may have voted for one.

  // By node index. An entry is valid while that node's process runs.
  std::map<uint16_t, CaptureQueue*> capture_queues;
  std::map<uint16_t, controller::Controller*> controllers;
  std::map<uint16_t, collector::Replica*> replicas;
  std::map<uint16_t, collector::LocalStore*> local_stores;

  // By the router's clock, also while it is down. Only for Profile::kLiveView.
  using WindowPacketCounts = std::map<std::pair<RouterId, TopWindow>, int64_t>;
  WindowPacketCounts entering_packet_counts;
  WindowPacketCounts misdated_packet_counts;  // Another process may report their window.
  std::map<RouterId, router::StopRecord> stop_records;
  std::map<Epoch, pb::CoverageSummary> latest_summaries;
  std::map<uint64_t, std::string> agreed_revisions;  // The changes that each includes, by number.
  std::set<uint16_t> pending_full_reads;  // Collectors that are to merge and check the whole run.
  std::set<uint16_t> pending_pipeline_checks;  // Likewise for their derived data.

  // The merged bytes of an epoch, by shard and epoch. Only for Profile::kTotals.
  struct ObservedBytes {
    uint64_t least = UINT64_MAX;
    uint64_t greatest = 0;
    bool is_required = false;  // It was stored while all of its step was retained.
  };
  std::map<std::pair<uint16_t, Epoch>, ObservedBytes> observed_bytes;

  Network network;  // Last, because the processes use the other members.
};

// Calls `start_role` once the time is admitted.
void start_clock(Cluster& cluster, Process& process, const std::function<void()>& start_role);
// As the operator must if a wrong time was admitted. All system clocks must be right.
void reset_wrong_time(Cluster& cluster);
void start_router(Cluster& cluster, Process& process);
void start_controller(Cluster& cluster, Process& process);
void start_collector(Cluster& cluster, Process& process);
// Also adds the saver of long-term totals, and a client of them.
void start_collector_with_totals(Cluster& cluster, Process& process);
// Adds the services of derived data to the collector in `process`.
void start_pipeline(Cluster& cluster, Process& process, collector::ArrivalNotifier& arrivals);
// Adds the compactor to the collector in `process`. It compacts the epochs before kCompactedEnd.
void start_compaction(Cluster& cluster, Process& process, TaskExecutor& write_executor);
// Adds the live view and a client of it to the collector in `process`.
void start_live_view(Cluster& cluster, Process& process);
// Adds a publisher of revisions to the collector in `process`.
void start_publisher(Cluster& cluster, Process& process);
void inject_live_view_bug(InjectedBug bug, Message& message);
void forge_period_reply(Cluster& cluster, uint16_t receiver_index, Message& message);
// Describes an unfinished compaction or repair. Empty if there is none.
std::string find_uncompacted_epoch(Cluster& cluster);
void start_feed(Cluster& cluster, Process& process);

}  // namespace flowstitch::simulation
