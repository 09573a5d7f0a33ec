#include <fmt/format.h>

#include <algorithm>

#include "cli/node_options.h"
#include "feed/feed_node.h"

namespace flowstitch {

void add_role_options(CLI::App& command, feed::FeedNodeOptions& options) {
  add_node_options(command, options.node);
  CLI::Option* igp =
      command
          .add_option("--igp", options.igp,
                      "Follow FRR's database, with the router table in the deployment's directory")
          ->check(CLI::IsMember({"auto", "isis", "ospf"}));
  CLI::Option* ospf_routers =
      command
          .add_option("--ospf-routers", options.ospf_routers_path,
                      "Follow FRR's OSPF database; the CSV file has router,router_id")
          ->excludes(igp);
  CLI::Option* isis_routers =
      command
          .add_option("--isis-routers", options.isis_routers_path,
                      "Follow FRR's IS-IS database; the CSV file has router,system_id")
          ->excludes(igp, ospf_routers);
  const auto require_one_of = [](const std::vector<CLI::Option*>& choices) {
    std::vector<std::string> names;
    for (const CLI::Option* choice : choices) names.push_back(choice->get_name());
    const std::string message = fmt::format("requires {}", fmt::join(names, " or "));
    return CLI::Validator(
        [=](const std::string&) {
          return std::ranges::all_of(choices, &CLI::Option::empty) ? message : "";
        },
        "");
  };
  command.add_option("--ospf-socket", options.ospf_socket_path, "Unix socket of ospfd")
      ->check(require_one_of({ospf_routers, igp}))
      ->capture_default_str();
  command.add_option("--isis-socket", options.isis_socket_path, "Unix socket of isisd")
      ->check(require_one_of({isis_routers, igp}))
      ->capture_default_str();
  const CLI::Validator needs_igp = require_one_of({ospf_routers, isis_routers, igp});
  command
      .add_option("--poll-seconds", options.poll_seconds,
                  "Time between database reads; default 0.5, and more in a large network")
      ->check(CLI::Range(0.05, 10.0) & needs_igp);
  command
      .add_option("--convergence-seconds", options.convergence_seconds,
                  "Longest time between a change in the database and in forwarding")
      ->check(CLI::Range(0.0, 60.0) & needs_igp)
      ->capture_default_str();
  command
      .add_option("--dead-interval-seconds", options.dead_interval_seconds,
                  "Longest OSPF dead interval or IS-IS holding time")
      ->check(CLI::Range(0.0, 1800.0) & needs_igp)
      ->capture_default_str();
  for (CLI::Option* option :
       {command
            .add_option(
                "--time-error-seconds", options.time_error_seconds,
                "Longest time between an input event's time_us and its effect on forwarding")
            ->check(CLI::Range(0.0, 60.0)),
        command.add_option("--area", options.area, "The area that the input events describe")}) {
    option->excludes(igp, ospf_routers, isis_routers)->capture_default_str();
  }
}

namespace {

void add_feed_command(CLI::App& app) {
  const auto options = std::make_shared<feed::FeedNodeOptions>();
  CLI::App& command = *app.add_subcommand(
      "feed", "Report link events from OSPF, IS-IS, or JSON Lines on standard input");
  add_role_options(command, *options);
  command.callback([options] { feed::run_feed(*options); });
}

const CommandRegistration kFeedCommand("feed", add_feed_command);

}  // namespace
}  // namespace flowstitch
