#include "admin/authority/secrets.h"
#include "admin/publish/cluster_state.h"
#include "cli/command.h"
#include "controller/node/maintenance_requests.h"

namespace flowstitch {
namespace {

void add_maintenance_commands(CLI::App& app) {
  const auto options = std::make_shared<controller::MaintenanceRequest>();
  CLI::App& drain =
      *app.add_subcommand("drain", "Move a router's ranges to other routers before maintenance");
  add_config_option(drain, options->config_path);
  drain.add_option("router", options->router_name, "Name of the router")->required();
  drain.add_flag("--return", options->is_return, "Let a drained router record again");
  drain.add_option("--timeout", options->timeout_seconds, "Seconds to wait for the rollout")
      ->check(CLI::Range(0.0, 86400.0))
      ->capture_default_str();
  drain.callback([options] { controller::drain_router(*options); });

  CLI::App& rotate =
      *app.add_subcommand("rotate-key", "Add a flow hash key and switch all routers to it");
  add_config_option(rotate, options->config_path);
  rotate.add_option("--key-id", options->key_id, "Switch to this existing, unused key instead")
      ->check(CLI::PositiveNumber);
  rotate.callback([options] {
    const uint32_t reported_id =
        options->key_id == 0 ? admin::synchronize_hash_keys(options->config_path) : 0;
    controller::rotate_key(*options, [&](const Deployment& deployment, uint32_t max_used_id) {
      return add_hash_key(deployment, std::max(max_used_id, reported_id));
    });
  });
}

const CommandRegistration kMaintenanceCommands("drain", add_maintenance_commands);

}  // namespace
}  // namespace flowstitch
