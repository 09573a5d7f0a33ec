#include <deque>

#include "cli/client_options.h"
#include "cli/follow_options.h"
#include "client/watch/watcher.h"

namespace flowstitch {
namespace {

struct WatchCommandOptions {
  ClientOptions client;
  TimeRangeOptions period{.from = "5m"};
  client::WatchOptions watch{.follow = {.is_continuous = true}};
};

void run_watch(WatchCommandOptions& options) {
  options.period.apply_to(options.watch.follow.period);
  run_service_client(options.client, [&](const std::string& token) {
    const ApiClient cluster = make_api_client(options.client, token);
    client::WatchClients clients{cluster};
    std::deque<ApiClient> collectors;
    const ApiEndpoints endpoints = find_api_endpoints(options.client);
    for (const Address& address : endpoints.addresses) {
      clients.collectors.push_back(
          &collectors.emplace_back(std::vector{address}, endpoints.authority_path, token));
    }
    client::watch_rules(clients, options.watch);
  });
}

void add_watch_command(CLI::App& app) {
  const auto options = std::make_shared<WatchCommandOptions>();
  client::WatchOptions& watch = options->watch;
  CLI::App& command =
      *app.add_subcommand("watch", "Alert on attacks and on the hits of hunts, by a rule file");
  command.add_option("--rules", watch.rules_path, "A TOML file, which is reloaded when it changes")
      ->required();
  command.add_option("--webhook", watch.webhook_urls, "Also post the alerts to this URL")
      ->envname("FLOWSTITCH_WEBHOOK")
      ->allow_extra_args(false);
  command
      .add_option("--alertmanager", watch.alertmanager_urls,
                  "Also send them to this Alertmanager, such as http://localhost:9093")
      ->envname("FLOWSTITCH_ALERTMANAGER")
      ->allow_extra_args(false);
  command.add_option("--from", options->period.from, "Where the hunts of a new state begin")
      ->capture_default_str();
  add_follow_state_options(command, watch.follow);
  add_client_options(command, options->client);
  command.callback([options] { run_watch(*options); });
}

const CommandRegistration kWatchCommand("watch", add_watch_command);

}  // namespace
}  // namespace flowstitch
