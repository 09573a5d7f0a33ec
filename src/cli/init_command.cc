#include <algorithm>

#include "admin/authority/secrets.h"
#include "admin/setup/setup.h"
#include "cli/command.h"
#include "common/base/error.h"
#include "common/config/revision_marker.h"
#include "controller/planner/context_graph.h"

namespace flowstitch {
namespace {

struct InitOptions {
  std::string directory;
  NetworkInputs inputs;
  ServerLayout layout;
  ShardAddition shards;
  Timing timing;
  bool is_update = false;
  bool is_renewal = false;
};

Deployment run_update(const InitOptions& options) {
  const LockedDeployment locked = lock_deployment(Deployment{options.directory}.get_config_path());
  DeploymentUpdate update =
      update_deployment(options.directory, options.inputs, read_clock_us(), options.shards);
  for (const std::string& change : update.changes) fmt::print("{}\n", change);
  if (update.changes.empty()) fmt::print("The configuration is unchanged\n");
  return std::move(update.deployment);
}

void run_init(const InitOptions& options) {
  if (options.is_renewal) {
    renew_certificates(lock_deployment(Deployment{options.directory}.get_config_path()).deployment);
    fmt::print("Renewed every certificate in {}\n", options.directory);
    return;
  }
  if (!options.is_update && options.inputs.topology_path.empty()) {
    throw InputError("--topology is required");
  }
  const Deployment deployment =
      options.is_update
          ? run_update(options)
          : create_deployment(options.directory, options.inputs, options.layout, options.timing);
  const auto router_count = std::ranges::count_if(
      deployment.routers, [](const RouterConfig& router) { return !router.retired_epoch; });
  fmt::print("Wrote {} for {} routers, {} collectors and {} controllers\n",
             deployment.get_config_path(), router_count, deployment.collectors.size(),
             deployment.controllers.size());
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, int64_t& value_us,
                                 int64_t unit_us, const std::string& description) {
  const auto set_value = [&value_us, unit_us](double value) {
    value_us = convert_to_us(value * convert_to_seconds(unit_us));
  };
  return command.add_option_function<double>(name, set_value, description)
      ->default_str(std::to_string(value_us / unit_us));
}

void add_init_command(CLI::App& app) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App& command = *app.add_subcommand("init", "Write a deployment's configuration and keys");
  command.option_defaults()->always_capture_default();
  command.add_option("--output", options->directory, "Deployment directory")->required();
  NetworkInputs& inputs = options->inputs;
  inputs.check_topology = controller::ContextGraph::check_size;
  auto* topology = command.add_option("--topology", inputs.topology_path, "Routers and links");
  command.add_option("--demands", inputs.demands_path,
                     "Prior for the first plan; the routers that it names are the edge routers");
  command
      .add_option("--budget", inputs.budget,
                  fmt::format("Records per new router and epoch. Default: {}, or with --update the "
                              "value that the deployment was created with",
                              kDefaultRecordBudget))
      ->check(CLI::Range(1U, kMaxRecordBudget));
  command.add_option("--budgets", inputs.budgets_path, "Table of router,budget");
  auto* update = command.add_flag("--update", options->is_update,
                                  "Change an existing deployment. Adds the topology's new routers "
                                  "and retires those that it lacks");
  command.add_option("--rename", inputs.renames, "Give a router another name; may be repeated")
      ->type_name("OLD NEW")
      ->default_str("")
      ->needs(update);
  auto* add_shard = command
                        .add_option("--add-shard", options->shards.collector_hosts,
                                    "Three collector hosts per new shard")
                        ->delimiter(',')
                        ->default_str("")
                        ->needs(update);
  add_duration_option(command, "--shard-delay-seconds", options->shards.delay_us, kSecondUs,
                      "Time until a new shard stores flows. Publish the change within it")
      ->check(CLI::Range(0.0, 1e9))
      ->needs(add_shard);
  command.add_flag("--renew-certificates", options->is_renewal, "Issue every certificate again")
      ->excludes(topology, update);

  ServerLayout& layout = options->layout;
  Timing& timing = options->timing;
  for (CLI::Option* option : {
           command.add_option("--collectors", layout.collector_hosts, "Three hosts per shard"),
           command.add_option("--controllers", layout.controller_hosts,
                              "Hosts that each run a controller and an etcd member"),
           command.add_option("--first-port", layout.first_port, "First of the consecutive ports"),
           add_duration_option(command, "--epoch-seconds", timing.epoch_us, kSecondUs,
                               "Epoch length"),
           add_duration_option(command, "--clock-error-ms", timing.clock_error_us, kMillisecondUs,
                               "Bound on each clock's offset from true time"),
           add_duration_option(command, "--path-delay-ms", timing.path_delay_us, kMillisecondUs,
                               "Longest one-way delay of a forwarded packet"),
       }) {
    option->delimiter(',')->needs(topology)->excludes(update);
  }
  command.callback([options] {
    run_init(*options);
    if (options->is_update || options->is_renewal) {
      fmt::print(stderr, "Run `flowstitch publish` to apply this on the running nodes.\n");
    }
  });
}

const CommandRegistration kInitCommand("init", add_init_command);

}  // namespace
}  // namespace flowstitch
