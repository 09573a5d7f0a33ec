#include <unistd.h>

#include "cli/node_options.h"
#include "feed/sources.h"
#include "net/worker_executor.h"
#include "upload/uploader.h"

namespace flowstitch {
namespace {

// Sources are read at each tick, so this bounds the delay of an event.
constexpr int64_t kFeedTickUs = 5 * kMillisecondUs;

struct FeedCommandOptions {
  NodeOptions node;
  std::string ospf_routers_path;
  std::string ospf_socket_path = "/run/frr/ospfd.vty";
  double poll_seconds = convert_to_seconds(OspfTiming{}.poll_interval_us);
  double convergence_seconds = convert_to_seconds(OspfTiming{}.convergence_us);
};

void run_feed(const FeedCommandOptions& options) {
  const Deployment deployment = load_deployment(options.node.config_path);
  const std::unique_ptr<Disk> disk = open_disk(options.node.data_directory);
  NodeRuntime runtime(deployment, {Role::kFeed}, options.node.runtime);
  std::optional<Uploader> uploader;  // Outlives the executor.
  WorkerExecutor executor(runtime);
  uploader.emplace(UploaderOptions{deployment.timing, deployment.get_shard_count()},
                   runtime.get_transport(), Uploader::ResultHandler(), disk.get(), &executor);

  const auto incarnation = static_cast<uint64_t>(runtime.get_time_us());
  uint32_t sequence = 0;
  const auto upload_history = [&](Epoch epoch, std::string history) {
    const ObjectId id{epoch, ObjectKind::kRoutingHistory, 0, incarnation, sequence++};
    uploader->add_objects(runtime.get_time_us(), {{{id, SharedBytes(std::move(history))}}});
  };
  const bool is_ospf = !options.ospf_routers_path.empty();
  const OspfTiming ospf_timing{convert_to_us(options.poll_seconds),
                               convert_to_us(options.convergence_seconds)};
  Feed feed({.timing = deployment.timing,
             .controller_count = static_cast<uint16_t>(deployment.controllers.size()),
             .incarnation = incarnation,
             .time_error_us = is_ospf ? ospf_timing.get_time_error_us() : 0},
            load_initial_topology(deployment), runtime.get_transport(), upload_history);
  const std::unique_ptr<StateMachine> source =
      is_ospf ? make_frr_source(
                    options.ospf_socket_path, ospf_timing,
                    read_ospf_router_map(options.ospf_routers_path, deployment.get_router_names()),
                    feed)
              : make_event_line_source(STDIN_FILENO, deployment.timing, feed);
  runtime.run({source.get(), &feed, &*uploader}, kFeedTickUs);
}

void add_feed_command(CLI::App& app) {
  const auto options = std::make_shared<FeedCommandOptions>();
  CLI::App& command = *app.add_subcommand(
      "feed", "Report link events from OSPF, or from JSON Lines on standard input");
  add_node_options(command, options->node);
  CLI::Option* ospf_routers =
      command.add_option("--ospf-routers", options->ospf_routers_path,
                         "Follow FRR's OSPF database; the CSV file has router,router_id");
  for (CLI::Option* option :
       {command.add_option("--ospf-socket", options->ospf_socket_path, "Unix socket of ospfd"),
        command.add_option("--poll-seconds", options->poll_seconds, "Time between database reads")
            ->check(CLI::Range(0.05, 10.0)),
        command
            .add_option("--convergence-seconds", options->convergence_seconds,
                        "Longest time between a change in the database and in forwarding")
            ->check(CLI::Range(0.0, 60.0))}) {
    option->needs(ospf_routers)->capture_default_str();
  }
  command.callback([options] { run_feed(*options); });
}

const CommandRegistration kFeedCommand("feed", add_feed_command);

}  // namespace
}  // namespace flowstitch
