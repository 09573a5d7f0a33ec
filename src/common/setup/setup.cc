#include "common/setup/setup.h"

#include <filesystem>
#include <map>
#include <random>

#include "common/base/error.h"
#include "common/config/secrets.h"
#include "common/formats/network_files.h"

namespace flowstitch {
namespace {

// Adds the routers of `topology` that `deployment` lacks. Returns the deployment's id of each one.
std::vector<RouterId> add_routers(Deployment& deployment, const Topology& topology,
                                  const NetworkInputs& inputs) {
  std::map<std::string, RouterId> known_ids;
  for (const RouterConfig& router : deployment.routers) {
    known_ids.emplace(router.name, known_ids.size());
  }
  std::vector<RouterId> ids;
  for (const std::string& name : topology.router_names) {
    const auto [entry, is_new] = known_ids.emplace(name, known_ids.size());
    if (is_new) {
      deployment.routers.push_back({name, inputs.default_budget, inputs.demands_path.empty()});
    }
    ids.push_back(entry->second);
  }
  return ids;
}

// Reads every input before it writes a file.
void apply_inputs(Deployment& deployment, const NetworkInputs& inputs) {
  const Topology imported = read_topology(inputs.topology_path);
  const std::vector<RouterId> ids = add_routers(deployment, imported, inputs);
  Topology topology{deployment.get_router_names(), {}};
  for (const Link& link : imported.links) {
    topology.set_link({ids[link.source], ids[link.target], link.weight});
  }
  if (!inputs.budgets_path.empty()) {
    constexpr uint32_t kUnlisted = UINT32_MAX;
    const std::vector<uint32_t> budgets = read_budgets(inputs.budgets_path, topology, kUnlisted);
    for (size_t id = 0; id < budgets.size(); ++id) {
      if (budgets[id] != kUnlisted) deployment.routers[id].record_budget = budgets[id];
    }
  }
  std::vector<Demand> demands;
  if (!inputs.demands_path.empty()) demands = read_demands(inputs.demands_path, topology);
  for (const Demand& demand : demands) {
    deployment.routers[demand.source].is_edge = deployment.routers[demand.target].is_edge = true;
  }
  initialize_deployment(deployment, topology);
  if (!demands.empty()) write_demands(deployment.get_demands_path(), topology, demands);
}

}  // namespace

Deployment create_deployment(const std::string& directory, const NetworkInputs& inputs,
                             const ServerLayout& layout, const Timing& timing) {
  Deployment deployment{.directory = std::filesystem::absolute(directory), .timing = timing};
  if (std::filesystem::exists(deployment.get_config_path())) {
    throw InputError("{} exists; use --update to change its routers and links",
                     deployment.get_config_path());
  }
  std::random_device random;
  deployment.shard_seed = std::uniform_int_distribution<uint64_t>()(random);
  uint32_t port = layout.first_port;
  const auto allocate_address = [&](const std::string& host) {
    return parse_address(fmt::format("{}:{}", host, port++));
  };
  for (const std::string& host : layout.collector_hosts) {
    deployment.collectors.push_back({allocate_address(host), allocate_address(host)});
  }
  for (const std::string& host : layout.controller_hosts) {
    deployment.controllers.push_back(allocate_address(host));
    deployment.etcd_members.push_back({allocate_address(host), allocate_address(host)});
  }
  apply_inputs(deployment, inputs);
  return deployment;
}

Deployment update_deployment(const std::string& directory, const NetworkInputs& inputs) {
  Deployment deployment = load_deployment(Deployment{directory}.get_config_path());
  apply_inputs(deployment, inputs);
  return deployment;
}

}  // namespace flowstitch
