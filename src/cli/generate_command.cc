#include "cli/command.h"
#include "common/config/deployment.h"
#include "testbed/generator/scenario_generator.h"

namespace flowstitch {
namespace {

void add_generate_command(CLI::App& app) {
  const auto options = std::make_shared<testbed::GenerateOptions>();
  CLI::App& command =
      *app.add_subcommand("generate", "Write a random topology, demands and a scenario");
  const auto add_number = [&]<typename Number>(const char* name, Number& value, auto minimum,
                                               auto maximum, const char* description) {
    auto* option =
        command.add_option(name, value, description)->check(CLI::Range(minimum, maximum));
    return value == 0 ? option : option->capture_default_str();
  };
  CLI::Option* routers = add_number("--routers", options->router_count, 1, 4000, "Router count");
  add_number("--flows", options->flow_count, 1, 1'000'000'000, "Flows per epoch")->required();
  command.add_option("--seed", options->seed, "Random seed")->capture_default_str();
  command.add_option("--output", options->output_directory, "Output directory")->required();
  static const std::map<std::string, testbed::TopologyFamily> kFamilies = {
      {"hierarchy", testbed::TopologyFamily::kHierarchy},
      {"mesh", testbed::TopologyFamily::kMesh},
      {"rings", testbed::TopologyFamily::kRings},
      {"dense", testbed::TopologyFamily::kDense}};
  const auto set_family = [options](const std::string& name) {
    options->family = kFamilies.at(name);
  };
  command.add_option_function<std::string>("--family", set_family, "Topology family")
      ->check(CLI::IsMember(kFamilies))
      ->default_str("hierarchy");
  command.add_option("--topology", options->topology_path, "Use this topology file")
      ->excludes("--routers", "--family");
  add_number("--local-share", options->local_share, 0.0, 1.0,
             "Share of flows that stay within two links of their ingress");
  add_number("--skew", options->demand_skew, 0.0, 10.0, "Lognormal sigma of router sizes");
  add_number("--epoch-seconds", options->epoch_seconds, 1.0, 3600.0,
             "Default: 4, or up to 60 for a large network");
  add_number("--epochs", options->epoch_count, 1, 10'000, "Epoch count");
  add_number("--budget", options->record_budget, 1U, kMaxRecordBudget,
             "Records per router and epoch. Default: enough for the demands");
  add_number("--max-budget", options->max_record_budget, 1U, kMaxRecordBudget,
             "Mix the budgets from --budget up to this")
      ->needs("--budget");
  add_number("--packets-per-flow", options->mean_packets_per_flow, 1.0, 1000.0, "Mean per epoch");
  add_number("--link-changes", options->link_change_count, 0, 10'000, "Failures and new weights");
  add_number("--surges", options->surge_count, 0, 10'000, "Surges from or to one router");
  add_number("--surge-factor", options->surge_factor, 1.0, 10'000.0, "Factor of each surge");
  add_number("--max-surge-factor", options->max_surge_factor, 1.0, 10'000.0,
             "Draw each factor between --surge-factor and this");
  add_number("--faults", options->fault_count, 0, 10'000, "Random node faults");
  add_number("--site-faults", options->site_fault_count, 0, 5000,
             "Faults of one site's servers, each just before an epoch ends");
  add_number("--floods", options->flood_count, 0, 10'000, "Spoofed floods and scans");
  add_number("--flood-rate", options->flood_flows_per_second, 1.0, 100e6,
             "New flows per second of each flood. Default: half of --flows per epoch")
      ->needs("--floods");
  command
      .add_option("--assignment-delay-seconds", options->assignment_delay_seconds,
                  "Least and greatest delay of a version")
      ->check(CLI::Range(0.0, 3600.0));
  command.add_flag("--realistic,!--ideal", options->is_realistic,
                   "With or without link delays, convergence, detours, bursts, drift, two-way "
                   "connections, busy addresses and several edge ports");
  command.callback([options, routers] {
    if (routers->empty() && options->topology_path.empty())
      throw CLI::RequiredError("--routers or --topology");
    testbed::generate_scenario(*options);
    printf("Wrote %s/scenario.toml\n", options->output_directory.c_str());
  });
}

const CommandRegistration kGenerateRegistration("generate", add_generate_command);

}  // namespace
}  // namespace flowstitch
