#include "common/upload/uploader.h"
#include "router/node/clock_monitor.h"
#include "router/node/router.h"
#include "router/top/top_reporter.h"
#include "tests/simulation/cluster.h"

namespace flowstitch::simulation {
namespace {

void inject_manifest_bug(InjectedBug bug, StoredObject& object) {
  auto manifest = parse_proto<pb::Manifest>(object.content.view());
  if (bug == InjectedBug::kHiddenCaptureDrops) manifest.clear_drops();
  if (bug == InjectedBug::kUnlinkedManifests) manifest.clear_link();
  if (bug == InjectedBug::kHiddenFloods) manifest.clear_flood_prefixes();
  if (bug == InjectedBug::kMisnamedFloods) {
    for (pb::FloodPrefix& flood : *manifest.mutable_flood_prefixes())
      ++flood.mutable_address()->front();
  }
  if (bug == InjectedBug::kAuditedStandby) {
    pb::AuditList& list = *manifest.mutable_measurement()->mutable_audit_list();
    *list.mutable_record_fingerprints() = list.fingerprints();
  }
  if (bug == InjectedBug::kHiddenRefusals) {
    manifest.set_retained_share(1);
    for (pb::ClaimTerms& terms : *manifest.mutable_claims()->mutable_terms())
      terms.set_retained_share(1);
    manifest.clear_refused_flow_count();
    manifest.clear_refused_packet_count();
  }
  object.content = SharedBytes(manifest.SerializeAsString());
}

// A router that receives no call after it has stopped.
struct StoppableRouter final : StateMachine {
  void handle_message(int64_t now_us, NodeId source, const Message& message) override {
    if (router) router->handle_message(now_us, source, message);
  }
  void handle_tick(int64_t now_us) override {
    if (router) router->handle_tick(now_us);
  }

  std::optional<router::Router> router;
};

// Removes the chain's files, or makes the newest one invalid.
void corrupt_chain_file(Cluster& cluster, Disk& disk) {
  try {
    const std::vector<std::string> names = disk.list_directory("manifest-chain");
    if (names.empty() || cluster.scheduler.draw_boolean(0.5)) {
      disk.remove_path("manifest-chain");
    } else {
      disk.append_to_file("manifest-chain/" + names.back(), std::array<std::string_view, 1>{"1"});
    }
    cluster.checker.increment_counter("fault_chain_file");
  } catch (const Error&) {
    // The disk has another fault.
  }
}

// The process ends once its executor has spooled the open epoch.
void schedule_orderly_stop(Cluster& cluster, Process& process, StoppableRouter& node,
                           TaskExecutor& executor) {
  const int64_t epoch_us = cluster.timing.epoch_us;
  const int64_t delay_us = cluster.scheduler.draw_integer(0, 4 * epoch_us);
  const int64_t downtime_us = cluster.scheduler.draw_integer(0, 1) == 0 ? kSecondUs : 2 * epoch_us;
  if (cluster.scheduler.get_time_us() + delay_us + downtime_us >=
      cluster.timing.get_start_us(kFirstSimulatedEpoch + kFaultEpochCount)) {
    return;
  }
  const auto restart_process = [&cluster, &host = process.get_host(), downtime_us] {
    ++host.stop_count;
    host.process.reset();
    if (cluster.scheduler.draw_boolean(0.2)) corrupt_chain_file(cluster, host.disk);
    cluster.scheduler.schedule_event(downtime_us, [&] {
      if (--host.stop_count == 0) cluster.start_process(host);
    });
  };
  process.schedule_event(delay_us, [&, restart_process] {
    node.router->stop_recording(process.get_time_us());
    node.router.reset();
    executor.submit_task([] {},
                         [&cluster, restart_process](int64_t) {
                           cluster.scheduler.schedule_event(0, restart_process);
                         });
  });
}

}  // namespace

void start_router(Cluster& cluster, Process& process) {
  Host& host = process.get_host();
  cluster.chain_checker.observe_router_start(host.id.index, host.disk);
  auto& executor = process.add_disk_executor();
  const auto incarnation = static_cast<uint64_t>(process.get_time_us());
  auto& chain = process.add_component<router::ManifestChain>(cluster.timing, incarnation, host.disk,
                                                             executor);
  const auto handle_result = [&](int64_t, const UploadResult& result) {
    chain.handle_upload_result(result);
    if (result.is_saved) return cluster.storage_checker.observe_acknowledgement(result.id);
    cluster.checker.increment_counter("failed_upload");
  };
  const auto load_hash_keys = [&] { return cluster.list_hash_keys(); };
  auto& uploader =
      process.add_component<Uploader>(UploaderOptions{.timing = cluster.timing,
                                                      .shards = cluster.storage.shards,
                                                      .max_spool_bytes = cluster.max_spool_bytes,
                                                      .load_hash_keys = load_hash_keys},
                                      process, handle_result, &host.disk, &executor);
  auto& queue = process.add_component<CaptureQueue>();
  cluster.capture_queues[host.id.index] = &queue;

  router::RouterEnvironment environment{
      .transport = process,
      .source = queue,
      .load_hash_keys = load_hash_keys,
      .handle_closed_epoch =
          [&](int64_t now_us, std::vector<UploadObject> objects) {
            inject_manifest_bug(cluster.bug, objects.back().object);
            cluster.grant_checker.check_export(objects, cluster.list_hash_keys());
            cluster.fence_checker.observe_closed_epoch(objects);
            const ObjectId id = objects.back().object.id;
            const bool is_stopping = now_us < cluster.timing.get_end_us(id.epoch);
            if (cluster.profile == Profile::kRouterStops && is_stopping &&
                cluster.scheduler.draw_boolean(0.3)) {
              cluster.checker.increment_counter("fault_lost_manifest");
            } else {
              uploader.add_objects(now_us, std::move(objects));
            }
            executor.submit_task([&, id] { cluster.chain_checker.observe_manifest(id, host.disk); },
                                 [](int64_t) {});
          },
      .read_clock_error_us =
          [&, monitor = router::ClockMonitor(process.get_clock(), 0, false)]() mutable {
            const int64_t bound_us = cluster.timing.clock_error_us;
            const int64_t error_us = std::max(bound_us, std::abs(host.clock_offset_us));
            process.get_clock().set_system_error_us(error_us - bound_us);
            return error_us + monitor.read_error_us();
          },
      .save_stop_record =
          [&](const router::StopRecord& record) { cluster.stop_records[host.id.index] = record; },
      .get_first_pending_epoch = [&] { return uploader.get_first_pending_epoch(); },
      .chain = &chain,
      .handle_early_batch = std::bind_front(&Uploader::add_early_batch, &uploader),
      .handle_edge_sample = std::bind_front(&Uploader::add_objects, &uploader)};
  const uint32_t budget =
      cluster.record_budget * (cluster.bug == InjectedBug::kOversizedTable ? 2 : 1);
  const int hop_count = cluster.get_router_count() + 1;
  router::RouterOptions options{
      .sampler = {host.id.index, budget, static_cast<router::ContextIndex>(hop_count * hop_count)},
      .timing = cluster.timing,
      .incarnation = incarnation,
      .shard_seed = cluster.bug == InjectedBug::kWrongShardSeed ? host.id.index : 0U,
      .shards = cluster.storage.shards,
      .controller_count = kControllerCount,
      .previous_stop = cluster.stop_records[host.id.index]};
  if (cluster.profile == Profile::kLiveView) {
    options.sampler.top_counter =
        &process
             .add_component<router::TopReporter>(process, queue, process.get_time_us(), incarnation)
             .get_counter();
  }
  auto& node = process.add_component<StoppableRouter>();
  node.router.emplace(options, std::move(environment), process.get_time_us());
  if (cluster.profile == Profile::kRouterStops)
    schedule_orderly_stop(cluster, process, node, executor);
  process.start_ticks(100 * kMillisecondUs);
}

}  // namespace flowstitch::simulation
