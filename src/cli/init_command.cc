#include <algorithm>

#include "admin/authority/secrets.h"
#include "admin/discovery/igp_network.h"
#include "admin/setup/setup.h"
#include "cli/command.h"
#include "common/base/error.h"
#include "common/config/revision_marker.h"
#include "common/igp/router_table.h"
#include "controller/planner/context_graph.h"

namespace flowstitch {
namespace {

struct InitOptions {
  std::string directory;
  NetworkInputs inputs;
  ServerLayout layout;
  ShardAddition shards;
  Timing timing;
  std::vector<std::string> isis_socket_paths;
  std::vector<std::string> ospf_socket_paths;
  std::set<std::string> excluded_names;
  bool is_update = false;
  bool is_renewal = false;
};

// Calls `write_deployment` with the inputs, whose topology may come from the IGP.
Deployment write_with_inputs(
    const InitOptions& options,
    const std::function<Deployment(const NetworkInputs&)>& write_deployment) {
  const bool is_isis = !options.isis_socket_paths.empty();
  if (!is_isis && options.ospf_socket_paths.empty()) {
    if (!options.excluded_names.empty())
      throw InputError("--exclude requires --isis-socket or --ospf-socket");
    if (!options.is_update && options.inputs.topology_path.empty())
      throw InputError("--topology is required, or --isis-socket or --ospf-socket");
    return write_deployment(options.inputs);
  }
  const Igp igp = is_isis ? Igp::kIsis : Igp::kOspf;
  KnownNetwork known =
      options.is_update ? load_known_network(igp, options.directory) : KnownNetwork{};
  for (const auto& [old_name, new_name] : options.inputs.renames)
    known.rename_router(old_name, new_name);
  const DiscoveredNetwork network = merge_networks(
      read_igp_network(igp, is_isis ? options.isis_socket_paths : options.ospf_socket_paths), known,
      options.excluded_names);
  for (const std::string& warning : network.warnings) fmt::print(stderr, "Warning: {}\n", warning);
  NetworkInputs inputs = options.inputs;
  inputs.topology = network.topology;
  Deployment deployment = write_deployment(inputs);
  store_table(deployment, get_router_table_name(igp), format_router_table(igp, network.names));
  return deployment;
}

Deployment update_and_list_changes(const InitOptions& options, const NetworkInputs& inputs) {
  DeploymentUpdate update =
      update_deployment(options.directory, inputs, read_clock_us(), options.shards);
  for (const std::string& change : update.changes) fmt::print("{}\n", change);
  if (update.changes.empty()) fmt::print("The configuration is unchanged\n");
  return std::move(update.deployment);
}

Deployment run_update(const InitOptions& options) {
  const LockedDeployment locked = lock_deployment(Deployment{options.directory}.get_config_path());
  return write_with_inputs(options, std::bind_front(update_and_list_changes, options));
}

Deployment run_creation(const InitOptions& options) {
  return write_with_inputs(options, [&](const NetworkInputs& inputs) {
    return create_deployment(options.directory, inputs, options.layout, options.timing);
  });
}

void run_init(const InitOptions& options) {
  if (options.is_renewal) {
    renew_certificates(lock_deployment(Deployment{options.directory}.get_config_path()).deployment);
    fmt::print("Renewed every certificate in {}\n", options.directory);
    return;
  }
  const Deployment deployment = options.is_update ? run_update(options) : run_creation(options);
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
  auto* isis = command.add_option(
      "--isis-socket", options->isis_socket_paths,
      "Take the routers and links from this socket of FRR's isisd; repeat it for each area");
  auto* ospf =
      command.add_option("--ospf-socket", options->ospf_socket_paths, "The same for ospfd");
  isis->excludes(topology)->default_str("");
  ospf->excludes(topology, isis)->default_str("");
  command
      .add_option("--exclude", options->excluded_names,
                  "Leave out or retire this router of the IGP; may be repeated")
      ->default_str("");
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
  auto* renewal =
      command
          .add_flag("--renew-certificates", options->is_renewal, "Issue every certificate again")
          ->excludes(topology, isis, ospf, update);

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
    option->delimiter(',')->excludes(update, renewal);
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
