#include <fmt/core.h>

#include <memory>

#include "cli/command.h"
#include "common/formats/network_files.h"
#include "common/topology/statistics.h"

namespace flowstitch {
namespace {

struct TopologyOptions {
  std::string path;
  std::string format = "table";
};

void print_topology(const TopologyOptions& options) {
  const auto [topology, statistics] = import_topology(options.path);
  if (options.format == "csv") {
    fmt::print("{}", format_links(topology));
    return;
  }
  const std::vector<std::pair<std::string_view, size_t>> counts = {
      {"router_count", topology.get_router_count()},
      {"link_count", topology.links.size() / 2},
      {"component_count", count_components(topology)},
      {"asymmetric_link_count", count_asymmetric_links(topology)},
      {"edge_record_count", statistics.edge_record_count},
      {"parallel_link_count", statistics.parallel_link_count},
      {"self_loop_count", statistics.self_loop_count},
      {"renamed_router_count", statistics.renamed_router_count}};
  if (options.format == "table") {
    for (const auto& [name, count] : counts) fmt::print("{:<22}{:>8}\n", name, count);
    return;
  }
  const char* prefix = "{";
  for (const auto& [name, count] : counts) {
    fmt::print("{}\"{}\": {}", std::exchange(prefix, ", "), name, count);
  }
  fmt::print("}}\n");
}

void add_topology_command(CLI::App& app) {
  const auto options = std::make_shared<TopologyOptions>();
  CLI::App* command = app.add_subcommand("topology", "Summarize a topology file or convert it");
  command
      ->add_option("FILE", options->path,
                   "links.csv, GraphML, GML, a Repetita graph or node-link JSON")
      ->required();
  command->add_option("--format", options->format, "table or json: counts; csv: the links")
      ->check(CLI::IsMember({"table", "json", "csv"}))
      ->capture_default_str();
  command->callback([options] { print_topology(*options); });
}

const CommandRegistration kTopologyCommand("topology", add_topology_command);

}  // namespace
}  // namespace flowstitch
