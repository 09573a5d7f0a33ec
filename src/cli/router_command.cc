#include <latch>

#include "base/heap.h"
#include "cli/node_options.h"
#include "config/secrets.h"
#include "live/live_source.h"
#include "net/worker_executor.h"
#include "router/clock_monitor.h"
#include "router/event_log.h"
#include "router/resident_memory.h"
#include "router/router.h"
#include "testbed/ring_source.h"

namespace flowstitch {
namespace {

struct RouterCommandOptions {
  NodeOptions node;
  std::string name;
  std::string interfaces_path;
  std::string ring_path;
  std::string event_log_path;
  uint32_t capture_buffer_kib = kDefaultCaptureBufferKib;
  uint32_t spool_mib = UploaderOptions{}.max_spool_bytes >> 20;
  double large_flow_share = SamplerOptions{}.large_flow_share;
  bool trusts_clock = false;

  bool is_live() const { return ring_path.empty(); }
};

std::unique_ptr<PacketSource> create_packet_source(const RouterCommandOptions& options,
                                                   const Deployment& deployment, RouterId router,
                                                   int64_t now_us) {
  if (!options.is_live()) return std::make_unique<RingSource>(options.ring_path, now_us);
  return open_live_source(
      {read_interface_map(options.interfaces_path, deployment.get_router_names(), router),
       options.capture_buffer_kib, options.node.runtime.faults.clock_offset_us});
}

// The kernel's capture buffer holds far less time than a replay ring.
int64_t get_tick_interval_us(const RouterCommandOptions& options, const Timing& timing) {
  constexpr int64_t kLiveIntervalUs = 5 * kMillisecondUs;
  constexpr int64_t kMaxReplayIntervalUs = 500 * kMillisecondUs;
  constexpr int64_t kMinTicksPerEpoch = 40;
  return options.is_live() ? kLiveIntervalUs
                           : std::min(timing.epoch_us / kMinTicksPerEpoch, kMaxReplayIntervalUs);
}

RouterOptions get_router_options(const RouterCommandOptions& options, const Deployment& deployment,
                                 RouterId router, int64_t now_us) {
  const size_t hop_count = deployment.routers.size() + 1;
  const auto max_context_count =
      static_cast<ContextIndex>(std::min<size_t>(hop_count * hop_count, kNoContext));
  return {.sampler = {router, deployment.routers[router].record_budget, max_context_count,
                      options.large_flow_share},
          .timing = deployment.timing,
          .incarnation = static_cast<uint64_t>(now_us),
          .shard_seed = deployment.shard_seed,
          .shard_count = deployment.get_shard_count(),
          .controller_count = static_cast<uint16_t>(deployment.controllers.size()),
          .previous_stop = load_stop_record(options.node.data_directory)};
}

void wait_for_tasks(TaskExecutor& executor) {
  const auto completion = std::make_shared<std::latch>(1);
  executor.submit_task([completion] { completion->count_down(); }, [](int64_t /*now_us*/) {});
  completion->wait();
}

void run_router(const RouterCommandOptions& options) {
  // Keeping the encoder's buffers takes 3 MiB, which a live router needs for its capture queue.
  retain_freed_memory(options.is_live() ? 128 << 10 : 2 << 20);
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
  uploader.emplace(UploaderOptions{deployment.timing, deployment.get_shard_count(),
                                   uint64_t{options.spool_mib} << 20},
                   runtime.get_transport(), log_result, disk.get(), &executor);

  const auto source = create_packet_source(options, deployment, self.index, runtime.get_time_us());
  ClockMonitor clock(deployment.timing.clock_error_us, options.is_live() && !options.trusts_clock);
  RouterEnvironment environment{
      .transport = runtime.get_transport(),
      .source = *source,
      .load_hash_keys = [&] { return load_hash_keys(deployment.get_node_directory(self)); },
      .handle_closed_epoch = std::bind_front(&Uploader::add_objects, &*uploader),
      .read_clock_error_us =
          [&] {
            // The kernel cannot see an injected offset, which a time service would report.
            return std::max(clock.read_error_us(),
                            std::abs(options.node.runtime.faults.clock_offset_us));
          },
      .handle_recording_start =
          [&](int64_t now_us, uint32_t version) {
            release_code_pages();
            if (event_log) event_log->log_recording_start(now_us, version);
          }};
  const int64_t now_us = runtime.get_time_us();
  Router router(get_router_options(options, deployment, self.index, now_us), std::move(environment),
                now_us);
  runtime.run({&router, &*uploader}, get_tick_interval_us(options, deployment.timing));

  const StopRecord stop_record = router.stop_recording(runtime.get_time_us());
  wait_for_tasks(executor);
  save_stop_record(options.node.data_directory, stop_record);
}

void add_router_command(CLI::App& app) {
  const auto options = std::make_shared<RouterCommandOptions>();
  CLI::App& command = *app.add_subcommand("router", "Record one router's share of the flows");
  command.add_option("--name", options->name, "This router's name in the deployment")->required();
  add_node_options(command, options->node);
  CLI::App& source = *command.add_option_group("Packet source");
  source.add_option("--interfaces", options->interfaces_path,
                    "Capture forwarded traffic; the CSV file maps interfaces to neighbors");
  source.add_option("--replay-ring", options->ring_path, "Read packets from a testbed's ring");
  source.require_option(1);
  command
      .add_option("--capture-buffer-kib", options->capture_buffer_kib,
                  "Size of the kernel's capture queue")
      ->check(CLI::Range(4, 1 << 20))
      ->capture_default_str();
  command.add_option("--spool-mib", options->spool_mib, "Disk space for epochs that await upload")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command
      .add_option("--large-flow-share", options->large_flow_share,
                  "Share of a full table that keeps the largest flows instead of shedding them")
      ->check(CLI::Range(0.0, 0.5));
  command.add_flag(
      "--trust-clock", options->trusts_clock,
      "Assume that the clock is within its bound even if the kernel reports otherwise");
  command.add_option("--event-log", options->event_log_path,
                     "Append a JSON line for the start of recording and for each saved batch");
  command.callback([options] { run_router(*options); });
}

const CommandRegistration kRouterCommand("router", add_router_command);

}  // namespace
}  // namespace flowstitch
