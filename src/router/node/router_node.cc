#include "router/node/router_node.h"

#include <latch>

#include "common/config/secrets.h"
#include "common/net/worker_executor.h"
#include "router/node/event_log.h"
#include "router/node/router.h"

namespace flowstitch::router {
namespace {

RouterOptions get_router_options(const RouterNodeOptions& options, const Deployment& deployment,
                                 RouterId router, int64_t now_us) {
  const size_t hop_count = deployment.routers.size() + 1;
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
          .previous_stop = load_stop_record(options.node.data_directory)};
}

void wait_for_tasks(TaskExecutor& executor) {
  const auto completion = std::make_shared<std::latch>(1);
  executor.submit_task([completion] { completion->count_down(); }, [](int64_t /*now_us*/) {});
  completion->wait();
}

}  // namespace

void run_router(const RouterNodeOptions& options, const CaptureFactory& open_capture) {
  const Deployment deployment = load_deployment(options.node.config_path);
  const NodeId self{Role::kRouter, deployment.get_router_id(options.name)};
  const std::unique_ptr<Disk> disk = open_disk(options.node.data_directory);
  std::optional<EventLog> event_log;
  if (!options.event_log_path.empty()) event_log.emplace(options.event_log_path, options.name);
  NodeRuntime runtime(deployment, self, options.node.runtime);

  const auto log_result = [&](int64_t /*now_us*/, const UploadResult& result) {
    if (event_log && result.is_saved && result.id.kind == ObjectKind::kBatch) {
      event_log->log_saved_batch(result.id, result.record_count);
    }
  };
  std::optional<Uploader> uploader;  // Outlives the executor.
  WorkerExecutor executor(runtime);
  uploader.emplace(UploaderOptions{deployment.timing, deployment.get_shard_layout(),
                                   uint64_t{options.spool_mib} << 20},
                   runtime.get_transport(), log_result, disk.get(), &executor);

  const Capture capture = open_capture(deployment, self.index, runtime.get_time_us());
  RouterEnvironment environment{
      .transport = runtime.get_transport(),
      .source = *capture.source,
      .load_hash_keys = [&] { return load_hash_keys(deployment.get_node_directory(self)); },
      .handle_closed_epoch = std::bind_front(&Uploader::add_objects, &*uploader),
      .read_clock_error_us = capture.read_clock_error_us,
      .handle_recording_start =
          [&](int64_t now_us, uint32_t version) {
            if (event_log) event_log->log_recording_start(now_us, version);
          }};
  const int64_t now_us = runtime.get_time_us();
  Router router(get_router_options(options, deployment, self.index, now_us), std::move(environment),
                now_us);
  runtime.run({&router, &*uploader}, capture.tick_interval_us);

  const StopRecord stop_record = router.stop_recording(runtime.get_time_us());
  wait_for_tasks(executor);
  save_stop_record(options.node.data_directory, stop_record);
}

}  // namespace flowstitch::router
