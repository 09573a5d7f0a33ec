#include "admin/publish/publisher.h"
#include "cli/command.h"
#include "client/console/status_text.h"
#include "common/igp/router_table.h"
#include "router/live/interface_map.h"

namespace flowstitch {
namespace {

void run_publish(const std::string& config_path, const admin::PublishOptions& options) {
  const auto check_interfaces = [](const Deployment& deployment, const std::string& path) {
    const std::vector<std::string> names = deployment.get_router_names();
    for (RouterId router = 0; router < names.size(); ++router) {
      if (!deployment.routers[router].retired_epoch)
        router::read_interface_map(path, names, router);
    }
  };
  const auto check_routers = [](Igp igp, const Deployment& deployment, const std::string& path) {
    read_router_map(igp, path, deployment.get_router_names());
  };
  admin::publish_revision(config_path, options,
                          {check_interfaces, std::bind_front(check_routers, Igp::kOspf),
                           std::bind_front(check_routers, Igp::kIsis)});
}

void add_publish_command(CLI::App& app) {
  const auto config_path = std::make_shared<std::string>();
  const auto options = std::make_shared<admin::PublishOptions>();
  options->print_state = [](const std::string& body) {
    fmt::print("{}", client::format_revision_text(body, read_clock_us()));
  };
  CLI::App& command = *app.add_subcommand(
      "publish", "Sign the deployment's files as a new revision, which the running nodes apply");
  add_config_option(command, *config_path);
  command.add_option("--interfaces", options->interfaces_path,
                     "Replaces every router's interfaces.csv, in this and all later revisions");
  command.add_option("--ospf-routers", options->ospf_routers_path,
                     "Replaces the feed's ospf-routers.csv, in this and all later revisions");
  command.add_option("--isis-routers", options->isis_routers_path,
                     "Replaces the feed's isis-routers.csv, in this and all later revisions");
  command
      .add_option("--timeout", options->timeout_seconds, "Seconds to wait for the running nodes")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
  command.add_flag(
      "--force", options->is_forced,
      "If another revision conflicts with this directory's edits, set the edits aside");
  command.add_flag(
      "--offline", options->is_offline,
      "Contact no collector, and only write the file `revision`, to be copied by hand");
  command.add_flag("--override-nodes", options->overrides_nodes,
                   "Also replace revisions that nodes have and the collectors lack");
  command.callback([config_path, options] { run_publish(*config_path, *options); });
}

const CommandRegistration kPublishCommand("publish", add_publish_command);

}  // namespace
}  // namespace flowstitch
