#include <fmt/core.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "cli/command.h"
#include "formats/network_files.h"

namespace flowstitch {
namespace {

struct TopologyOptions {
  std::string path;
  std::string format = "table";
};

size_t count_components(const Topology& topology) {
  std::vector<RouterId> parents(topology.get_router_count());
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](RouterId router) {
    while (parents[router] != router) router = parents[router] = parents[parents[router]];
    return router;
  };
  size_t component_count = parents.size();
  for (const Link& link : topology.links) {
    const RouterId source_root = find_root(link.source);
    const RouterId target_root = find_root(link.target);
    parents[source_root] = target_root;
    if (source_root != target_root) --component_count;
  }
  return component_count;
}

size_t count_asymmetric_links(const Topology& topology) {
  return std::ranges::count_if(topology.links, [&](const Link& link) {
    return link.weight < topology.find_link(link.target, link.source)->weight;
  });
}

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

const CommandRegistration kTopologyCommand(add_topology_command);

}  // namespace
}  // namespace flowstitch
