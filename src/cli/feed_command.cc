#include "cli/node_options.h"
#include "feed/feed_node.h"

namespace flowstitch {

void add_role_options(CLI::App& command, feed::FeedNodeOptions& options) {
  add_node_options(command, options.node);
  CLI::Option* ospf_routers =
      command.add_option("--ospf-routers", options.ospf_routers_path,
                         "Follow FRR's OSPF database; the CSV file has router,router_id");
  for (CLI::Option* option :
       {command.add_option("--ospf-socket", options.ospf_socket_path, "Unix socket of ospfd"),
        command.add_option("--poll-seconds", options.poll_seconds, "Time between database reads")
            ->check(CLI::Range(0.05, 10.0)),
        command
            .add_option("--convergence-seconds", options.convergence_seconds,
                        "Longest time between a change in the database and in forwarding")
            ->check(CLI::Range(0.0, 60.0)),
        command
            .add_option("--dead-interval-seconds", options.dead_interval_seconds,
                        "Longest OSPF dead interval in the area")
            ->check(CLI::Range(0.0, 1800.0))}) {
    option->needs(ospf_routers)->capture_default_str();
  }
  command
      .add_option("--time-error-seconds", options.time_error_seconds,
                  "Longest time between an input event's time_us and its effect on forwarding")
      ->check(CLI::Range(0.0, 60.0))
      ->excludes(ospf_routers)
      ->capture_default_str();
}

namespace {

void add_feed_command(CLI::App& app) {
  const auto options = std::make_shared<feed::FeedNodeOptions>();
  CLI::App& command = *app.add_subcommand(
      "feed", "Report link events from OSPF, or from JSON Lines on standard input");
  add_role_options(command, *options);
  command.callback([options] { feed::run_feed(*options); });
}

const CommandRegistration kFeedCommand("feed", add_feed_command);

}  // namespace
}  // namespace flowstitch
