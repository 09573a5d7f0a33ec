#include "collector/node/collector_node.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <filesystem>

#include "collector/api/shard_retention.h"
#include "collector/compaction/close_pause.h"
#include "collector/compaction/compactor.h"
#include "collector/index/run_directory.h"
#include "collector/merge/merge_service.h"
#include "collector/misdating/store_view.h"
#include "collector/node/api_host.h"
#include "collector/node/stored_revision.h"
#include "collector/replication/directory_identity.h"
#include "collector/replication/replicated_store.h"
#include "common/base/heap.h"
#include "common/base/log.h"
#include "common/base/memory_limit.h"
#include "common/base/parallel.h"
#include "common/net/node_clock.h"
#include "common/net/worker_executor.h"
#include "common/revision/admission.h"
#include "common/revision/follower.h"
#include "common/revision/server.h"
#include "common/storage/monitored_disk.h"

namespace flowstitch::collector {
namespace {

constexpr int64_t kCollectorTickUs = 20 * kMillisecondUs;
// For decryption and, as many again, for writing. See journal/parallel-ingest.md.
constexpr size_t kMaxIngestThreadCount = 6;
constexpr size_t kMinConnectionThreadCount = 2;  // One would only add handovers.
// One for each thread of a merge or a query. See journal/soak.md.
constexpr int kHeapArenaCount = 8;
constexpr int kVerifyNiceIncrement = 19;

MaintenanceOptions resolve_maintenance_options(const CollectorNodeOptions& options,
                                               uint64_t used_bytes) {
  MaintenanceOptions maintenance = options.maintenance;
  maintenance.retention_us += maintenance.retention_us / 100 * kExpiringEpochPercent;
  if (maintenance.retention_bytes == UINT64_MAX) {
    maintenance.retention_bytes = compute_default_retention_bytes(
        std::filesystem::space(options.node.data_directory).capacity, used_bytes);
    if (maintenance.retention_bytes != UINT64_MAX) maintenance.min_retention_bytes = used_bytes;
  }
  log_info("the store has {} bytes; above {} it votes to delete the oldest epochs", used_bytes,
           maintenance.retention_bytes);
  return maintenance;
}

CompactionOptions make_compaction_options(uint16_t collector_index, const Timing& timing) {
  const auto get_candidate_path = [](Epoch first) {
    const IndexLocation location = locate_hour_run(first);
    return fmt::format("{}/cache/{}", get_epoch_directory(location.directory_epoch), location.name);
  };
  return {.collector_index = collector_index,
          .timing = timing,
          .period_epoch_count = kEpochsPerHour,
          .delay_epoch_count = kEpochsPerHour,
          .get_candidate_path = get_candidate_path,
          .verify_threads = {1, kVerifyNiceIncrement}};
}

ReplicaHealth read_health(const Replica& replica, const MonitoredDisk& disk) {
  constexpr int64_t kDiskStallUs = 10 * kSecondUs;
  ReplicaHealth health = replica.get_health();
  if (const auto call = disk.find_oldest_call(); call && call->duration_us >= kDiskStallUs) {
    health.stall_error =
        fmt::format("an access to {} in the data directory has been blocked for {} s", call->path,
                    call->duration_us / kSecondUs);
  }
  return health;
}

}  // namespace

void run_collector(const CollectorNodeOptions& options) {
  retain_freed_memory();
  limit_heap_arenas(kHeapArenaCount);
  const NodeId self{Role::kCollector, options.index};
  LoadedDeployment loaded = load_node_deployment(options.node.config_path, self);
  const Deployment& deployment = loaded.deployment;
  const Timing& timing = deployment.timing;
  const size_t thread_count = (get_usable_core_count(2 * kMaxIngestThreadCount) + 1) / 2;
  RuntimeOptions runtime_options = options.node.runtime;
  if (thread_count >= kMinConnectionThreadCount)
    runtime_options.connection_thread_count = thread_count;
  NodeRuntime runtime(deployment, self, runtime_options);
  if (!wait_for_published_shard(runtime, self, loaded)) return;
  MonitoredDisk disk(open_disk(options.node.data_directory));
  NodeClock clock(runtime, deployment, self, options.node);
  ArrivalNotifier arrivals;
  StoreOptions store_options{thread_count, timing};
  store_options.max_pending_bytes =
      std::min(store_options.max_pending_bytes, read_memory_limit_bytes() / 8);
  store_options.handle_arrival = std::bind_front(&ArrivalNotifier::notify_listeners, &arrivals);
  LocalStore local_store(disk, std::move(store_options));
  check_stored_revision(disk, deployment.shard_seed);
  claim_data_directory(local_store, deployment.shard_seed, deployment.get_shard_layout(),
                       options.index / kReplicaCount);
  ExpiryHold expiry_hold;
  auto maintenance = resolve_maintenance_options(options, local_store.get_used_bytes());
  maintenance.totals.hold = &expiry_hold;
  ClosePause close_pause(timing);
  const ArrivalNotifier::Subscription pause_subscription(
      arrivals, [&](Epoch epoch) { close_pause.handle_arrival(runtime.get_time_us(), epoch); });
  WorkerExecutor write_executor(runtime);
  WorkerExecutor scrub_executor(runtime);
  WorkerExecutor copy_executor(runtime);
  WorkerExecutor version_executor(runtime);
  WorkerExecutor transfer_executor(runtime);
  WorkerExecutor verify_executor(runtime);
  PausableExecutor pausable_scrub_executor(scrub_executor, close_pause.get_pause());
  PausableExecutor pausable_verify_executor(verify_executor, close_pause.get_pause());
  Replica replica({options.index, timing, maintenance, deployment.get_shard_layout(),
                   loaded.get_agreed_number()},
                  {runtime.get_transport(), local_store, write_executor, pausable_scrub_executor,
                   copy_executor},
                  runtime.get_time_us());
  Compactor compactor(make_compaction_options(options.index, timing),
                      {runtime.get_transport(), local_store, write_executor, transfer_executor,
                       pausable_verify_executor});
  replica.set_stub_handler(std::bind_front(&Compactor::receive_stub, &compactor));
  const RestoreOptions restore_options{get_default_merge_options().threads,
                                       read_memory_limit_bytes() / 16};
  ReplicatedStore store(
      replica, local_store, options.node.data_directory,
      [&](auto task) {
        runtime.post_task([&runtime, task = std::move(task)] { task(runtime.get_time_us()); });
      },
      restore_options);
  VersionService versions(timing, runtime.get_transport(), store, version_executor);
  versions.set_shards(options.index, deployment.get_shard_layout());
  StoreView dated_store(store, Dating::kCorrect);
  StoreView misdated_store(store, Dating::kMisdated);
  RevisionServer revisions(deployment, self, options.node.data_directory, runtime.get_transport());
  Timeline timeline(timing);
  TopSubscriber top_subscriber(runtime.get_transport());
  std::optional<PhaseTimer> phase_timer;  // Once the time is admitted.
  const auto record_phase = [&](Phase phase, Epoch epoch, bool is_complete) {
    if (phase == pb::PhaseTime::REPORTED && is_complete) close_pause.handle_complete_report(epoch);
    runtime.post_task([&phase_timer, now_us = runtime.get_time_us(), epoch, phase, is_complete] {
      if (phase_timer) phase_timer->record_phase(now_us, epoch, phase, is_complete);
    });
  };
  std::optional<ApiHost> api;
  const absl::Cleanup stop_threads = [&] {
    store.close();
    compactor.request_stop();
    close_pause.handle_complete_report(kLastEpoch);
    // Their tasks use objects that are destroyed before the executors.
    for (WorkerExecutor* executor : {&version_executor, &write_executor, &scrub_executor,
                                     &copy_executor, &transfer_executor, &verify_executor}) {
      executor->stop();
    }
  };
  api.emplace(
      loaded,
      ApiEnvironment{options.index, runtime, dated_store, misdated_store, arrivals, versions,
                     revisions, std::bind_front(read_health, std::cref(replica), std::cref(disk)),
                     clock.get_agreement(), timeline, top_subscriber, record_phase,
                     close_pause.get_pause(), expiry_hold});
  const auto apply_deployment = [&](const LoadedDeployment& next) {
    // The replica refuses reads once a shard that it lacks is in use, which protects the services.
    if (!api->apply_deployment(next)) return false;
    replica.set_shards(next.deployment.get_shard_layout(), next.get_agreed_number());
    versions.set_shards(options.index, next.deployment.get_shard_layout());
    return true;
  };
  RevisionFollower follower(loaded, self, runtime, apply_deployment, &revisions);
  // The API and the revisions are served meanwhile, but nothing is read from a quorum or written.
  if (!clock.wait_for_admission({&*api, &revisions, &follower})) return;
  phase_timer.emplace(timing, runtime.get_time_us(), [&](const Message& message) {
    timeline.handle_message(runtime.get_time_us(), self, message);
    runtime.send_to_collectors(message);
  });
  runtime.post_task([&] { store.open(); });
  runtime.run({&clock.get_agreement(), &replica, &compactor, &versions, &*api, &revisions,
               &follower, &timeline, &top_subscriber},
              kCollectorTickUs);

  store.close();
  replica.start_handover([&] { runtime.stop(); });
  runtime.run({&clock.get_agreement(), &replica, &compactor}, kCollectorTickUs);
}

}  // namespace flowstitch::collector
