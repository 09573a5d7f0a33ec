#include "feed/feed_node.h"

#include <unistd.h>

#include <filesystem>

#include "common/net/worker_executor.h"
#include "common/revision/admission.h"
#include "common/revision/follower.h"
#include "common/upload/uploader.h"
#include "feed/sources.h"

namespace flowstitch::feed {
namespace {

// Sources are read at each tick, so this bounds the delay of an event.
constexpr int64_t kFeedTickUs = 5 * kMillisecondUs;

// "auto" chooses OSPF unless only IS-IS has a table.
FeedNodeOptions choose_router_table(FeedNodeOptions options, const Deployment& deployment) {
  if (options.igp.empty()) return options;
  const auto get_path = [&](Igp igp) {
    return deployment.directory + "/" + get_router_table_name(igp);
  };
  if (options.igp == "isis" ||
      (options.igp == "auto" && !std::filesystem::exists(get_path(Igp::kOspf)) &&
       std::filesystem::exists(get_path(Igp::kIsis)))) {
    options.isis_routers_path = get_path(Igp::kIsis);
  } else {
    options.ospf_routers_path = get_path(Igp::kOspf);
  }
  return options;
}

std::unique_ptr<FeedSource> make_source(const FeedNodeOptions& options,
                                        FeedEnvironment environment) {
  const bool is_isis = !options.isis_routers_path.empty();
  if (!is_isis && options.ospf_routers_path.empty()) {
    environment.options.time_error_us = convert_to_us(options.time_error_seconds);
    environment.options.area = options.area;
    return make_event_line_source(STDIN_FILENO, environment);
  }
  return make_frr_source(
      {.igp = is_isis ? Igp::kIsis : Igp::kOspf,
       .timing = {options.poll_seconds ? convert_to_us(*options.poll_seconds)
                                       : IgpTiming{}.poll_interval_us,
                  convert_to_us(options.convergence_seconds),
                  convert_to_us(options.dead_interval_seconds)},
       .socket_path = is_isis ? options.isis_socket_path : options.ospf_socket_path,
       .routers_path = is_isis ? options.isis_routers_path : options.ospf_routers_path,
       .limits_daemon_load = !options.poll_seconds},
      environment);
}

}  // namespace

void run_feed(const FeedNodeOptions& options) {
  LoadedDeployment loaded = load_node_deployment(options.node.config_path, {Role::kFeed});
  const Deployment& deployment = loaded.deployment;
  const std::unique_ptr<Disk> disk = open_disk(options.node.data_directory);
  NodeRuntime runtime(deployment, {Role::kFeed}, options.node.runtime);
  NodeClock clock(runtime, deployment, {Role::kFeed}, options.node);
  if (!wait_for_admitted_time(clock, runtime, {Role::kFeed}, loaded)) return;
  std::optional<Uploader> uploader;  // Outlives the executor.
  WorkerExecutor executor(runtime);
  uploader.emplace(UploaderOptions{deployment.timing, deployment.get_shard_layout()},
                   runtime.get_transport(), Uploader::ResultHandler(), disk.get(), &executor);

  const auto incarnation = static_cast<uint64_t>(runtime.get_time_us());
  uint32_t sequence = 0;
  const auto upload_history = [&](Epoch epoch, std::string history) {
    const ObjectId id{epoch, ObjectKind::kRoutingHistory, 0, incarnation, sequence++};
    uploader->add_objects(runtime.get_time_us(), {{{id, SharedBytes(std::move(history))}}});
  };
  const std::unique_ptr<FeedSource> source =
      make_source(choose_router_table(options, deployment),
                  {{.timing = deployment.timing,
                    .controller_count = static_cast<uint16_t>(deployment.controllers.size()),
                    .incarnation = incarnation},
                   load_initial_topology(deployment),
                   runtime.get_transport(),
                   upload_history});
  const auto apply_deployment = [&](const LoadedDeployment& next) {
    uploader->set_shards(next.deployment.get_shard_layout());
    source->set_nodes(load_initial_topology(next.deployment),
                      static_cast<uint16_t>(next.deployment.controllers.size()));
    return true;
  };
  RevisionFollower follower(loaded, {Role::kFeed}, runtime, apply_deployment);
  runtime.run({&clock.get_agreement(), source.get(), &*uploader, &follower}, kFeedTickUs);
}

}  // namespace flowstitch::feed
