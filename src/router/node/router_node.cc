#include "router/node/router_node.h"

#include <latch>

#include "common/base/elapsed.h"
#include "common/base/log.h"
#include "common/batch/numeric_key.h"
#include "common/config/secrets.h"
#include "common/net/worker_executor.h"
#include "common/revision/admission.h"
#include "common/revision/follower.h"
#include "common/revision/node_files.h"
#include "common/timeline/phase_timer.h"
#include "router/node/event_log.h"
#include "router/node/port_reporter.h"
#include "router/node/recovery_directory.h"
#include "router/node/router.h"
#include "router/node/traffic_metrics.h"
#include "router/top/top_reporter.h"

namespace flowstitch::router {
namespace {

UploaderOptions get_uploader_options(const RouterNodeOptions& options, const Deployment& deployment,
                                     RouterId router) {
  constexpr int64_t kDefaultSpoolPeriodUs = 3600 * kSecondUs;
  UploaderOptions uploader_options{.timing = deployment.timing,
                                   .shards = deployment.get_shard_layout(),
                                   .shard_seed = deployment.shard_seed,
                                   .source = router};
  if (options.spool_mib) {
    uploader_options.max_spool_bytes = uint64_t{*options.spool_mib} << 20;
  } else {
    uploader_options.min_spool_period_us = kDefaultSpoolPeriodUs;
  }
  return uploader_options;
}

RouterOptions get_router_options(const RouterNodeOptions& options, const Deployment& deployment,
                                 RouterId router, int64_t now_us) {
  constexpr size_t kSpareHopCount = 32;  // For kNoRouter, kDiscardHop and neighbors that are added.
  const size_t hop_count = deployment.routers.size() + kSpareHopCount;
  const auto max_context_count =
      static_cast<ContextIndex>(std::min<size_t>(hop_count * hop_count, kNoContext));
  const uint32_t audit_level = choose_audit_level(
      deployment.routers.size(),
      std::ranges::max(deployment.routers, {}, &RouterConfig::record_budget).record_budget);
  return {.sampler = {router,
                      deployment.routers[router].record_budget,
                      max_context_count,
                      options.large_flow_share,
                      {.audit_level = audit_level}},
          .timing = deployment.timing,
          .incarnation = static_cast<uint64_t>(now_us),
          .shard_seed = deployment.shard_seed,
          .shards = deployment.get_shard_layout(),
          .controller_count = static_cast<uint16_t>(deployment.controllers.size()),
          .holds_standby = options.holds_standby};
}

// A table is valid only under these settings.
std::string describe_identity(const Deployment& deployment, RouterId router) {
  return fmt::format("router {}, epoch_us {}, shard_seed {}", router, deployment.timing.epoch_us,
                     deployment.shard_seed);
}

void wait_for_tasks(TaskExecutor& executor) {
  const auto completion = std::make_shared<std::latch>(1);
  executor.submit_task([completion] { completion->count_down(); }, [](int64_t /*now_us*/) {});
  completion->wait();
}

// Ends NodeRuntime::run once nothing is pending, or after a timeout.
class UploadWaiter final : public StateMachine {
 public:
  UploadWaiter(NodeRuntime& runtime, const Uploader& uploader)
      : runtime_(runtime), uploader_(uploader), start_us_(runtime.get_time_us()) {}

  void handle_message(int64_t /*now_us*/, NodeId /*source*/, const Message& /*message*/) override {}
  void handle_tick(int64_t now_us) override {
    constexpr int64_t kTimeoutUs = 5 * kSecondUs;
    if (uploader_.get_pending_count() == 0 || has_elapsed(now_us, start_us_, kTimeoutUs)) {
      runtime_.stop();
    }
  }

 private:
  NodeRuntime& runtime_;
  const Uploader& uploader_;
  int64_t start_us_;
};

void finish_uploads(NodeRuntime& runtime, Uploader& uploader) {
  constexpr int64_t kTickIntervalUs = 20 * kMillisecondUs;
  UploadWaiter waiter(runtime, uploader);
  runtime.run({&uploader, &waiter}, kTickIntervalUs);
  if (const size_t pending_count = uploader.get_pending_count()) {
    log_warning("{} objects are not saved yet; start the router again to upload them",
                pending_count);
  }
}

}  // namespace

void run_router(const RouterNodeOptions& options, const CaptureFactory& open_capture) {
  LoadedDeployment loaded = load_router_deployment(options.node.config_path, options.name);
  const Deployment& deployment = loaded.deployment;
  const NodeId self{Role::kRouter, deployment.get_router_id(options.name)};
  const std::unique_ptr<Disk> disk = open_disk(options.node.data_directory);
  RecoveryDirectory recovery_directory(options.memory_directory, options.node.data_directory,
                                       describe_identity(deployment, self.index));
  StopRecordFile stop_record_file(options.node.data_directory, recovery_directory.get_path());
  std::optional<EventLog> event_log;
  if (!options.event_log_path.empty()) event_log.emplace(options.event_log_path, options.name);
  NodeRuntime runtime(deployment, self, options.node.runtime);
  NodeClock clock(runtime, deployment, self, options.node);
  if (!wait_for_admitted_time(clock, runtime, self, loaded)) return;
  // Packets queue while the spool and the recovery files are read, which shortens a restart's gap.
  const Capture capture = open_capture(deployment, self.index, clock.get_clock());
  const int64_t start_us = runtime.get_time_us();

  PhaseTimer phase_timer(deployment.timing, start_us,
                         std::bind_front(&NodeRuntime::send_to_collectors, &runtime));
  std::optional<ManifestChain> chain;
  const auto handle_result = [&](int64_t now_us, const UploadResult& result) {
    chain->handle_upload_result(result);
    if (!result.is_saved) return;
    if (result.id.kind == ObjectKind::kManifest) {
      phase_timer.record_phase(now_us, result.id.epoch, pb::PhaseTime::SAVED);
    } else if (event_log && result.id.kind == ObjectKind::kBatch) {
      event_log->log_saved_batch(result.id, result.record_count);
    }
  };
  std::string node_directory = deployment.get_node_directory(self);
  UploaderOptions uploader_options = get_uploader_options(options, deployment, self.index);
  uploader_options.load_hash_keys = [&] { return load_hash_keys(node_directory); };
  std::optional<Uploader> uploader;  // Outlives the executor.
  WorkerExecutor executor(runtime);
  uploader.emplace(uploader_options, runtime.get_transport(), handle_result, disk.get(), &executor);

  Router* recording_router = nullptr;
  RouterEnvironment environment{
      .transport = runtime.get_transport(),
      .source = *capture.source,
      .load_hash_keys = uploader_options.load_hash_keys,
      .handle_closed_epoch =
          [&](int64_t now_us, std::vector<UploadObject> objects) {
            phase_timer.record_phase(now_us, objects.back().object.id.epoch,
                                     pb::PhaseTime::ENCODED);
            uploader->add_objects(now_us, std::move(objects));
          },
      .read_clock_error_us = capture.read_clock_error_us,
      .handle_recording_start =
          [&](int64_t now_us, uint32_t version) {
            if (event_log) event_log->log_recording_start(now_us, version);
          },
      .save_stop_record = std::bind_front(&StopRecordFile::save_record, &stop_record_file),
      .run_after_spooling = std::bind_front(&Uploader::run_after_spooling, &*uploader),
      .get_first_pending_epoch = std::bind_front(&Uploader::get_first_pending_epoch, &*uploader),
      .handle_early_batch = std::bind_front(&Uploader::add_early_batch, &*uploader),
      .request_tick =
          [&] {
            runtime.post_task([&] {
              if (recording_router != nullptr) recording_router->handle_tick(runtime.get_time_us());
            });
          },
      .handle_edge_sample = std::bind_front(&Uploader::add_objects, &*uploader)};
  RouterOptions router_options = get_router_options(options, deployment, self.index, start_us);
  router_options.previous_stop = stop_record_file.load_record();
  router_options.recovery_directory = recovery_directory.get_path();
  router_options.uses_encoder_thread = true;
  environment.chain =
      &chain.emplace(deployment.timing, router_options.incarnation, *disk, executor);
  environment.complete_manifest = capture.complete_manifest;
  if (capture.ports) report_port_counters(capture.ports, router_options, environment, start_us);
  TopReporter top_reporter(runtime.get_transport(), *capture.source, start_us,
                           generate_hash_seed());
  router_options.sampler.top_counter = &top_reporter.get_counter();
  Router router(router_options, std::move(environment), start_us);
  TrafficMetrics traffic_metrics(deployment.timing, router.get_sampler(), *capture.source,
                                 capture.ports, deployment.get_router_names(), start_us);
  const auto apply_deployment = [&](const LoadedDeployment& next) {
    node_directory = next.deployment.get_node_directory(self);
    uploader->set_shards(next.deployment.get_shard_layout());
    router.apply_options(get_router_options(options, next.deployment, self.index, start_us));
    traffic_metrics.set_router_names(next.deployment.get_router_names());
    if (capture.apply_deployment) capture.apply_deployment(next.deployment);
    return true;
  };
  RevisionFollower follower(loaded, self, runtime, apply_deployment);
  recording_router = &router;
  runtime.run(
      {&clock.get_agreement(), &router, &top_reporter, &traffic_metrics, &*uploader, &follower},
      capture.tick_interval_us);

  recording_router = nullptr;
  router.stop_recording(runtime.get_time_us());
  wait_for_tasks(executor);
  // A drained router may never start again, and a reboot loses what is not in the spool. In other
  // cases, uploading would only lengthen the gap of a restart.
  if (router.is_drained() || uploader->has_unspooled_objects()) finish_uploads(runtime, *uploader);
  wait_for_tasks(executor);
  if (uploader->has_unspooled_objects()) {
    throw Error(
        "the spool in {} cannot be written; repair it and start the router before the next reboot, "
        "to recover the unsaved epochs from {}",
        options.node.data_directory, options.memory_directory);
  }
  if (!stop_record_file.is_only_in_memory()) recovery_directory.remove_directory();
}

}  // namespace flowstitch::router
