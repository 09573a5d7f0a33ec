#include "admin/setup/setup.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <random>

#include "admin/authority/secrets.h"
#include "admin/setup/change_list.h"
#include "common/base/error.h"
#include "common/formats/graph_builder.h"
#include "common/formats/network_files.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

DeploymentFiles load_files(const std::string& directory, bool keeps_demands) {
  DeploymentFiles files{load_deployment(Deployment{directory}.get_config_path())};
  files.topology = load_initial_topology(files.deployment);
  if (const std::string path = files.deployment.get_demands_path();
      keeps_demands && std::filesystem::exists(path)) {
    files.demands = read_demands(path, files.topology);
  }
  return files;
}

void save_files(const DeploymentFiles& files) {
  initialize_deployment(files.deployment, files.topology);
  if (!files.demands.empty()) {
    write_demands(files.deployment.get_demands_path(), files.topology, files.demands);
  }
}

// Files of release 0.3.0 and earlier have no default, so their most frequent budget stands for it.
uint32_t get_default_budget(const Deployment& deployment) {
  if (deployment.default_record_budget) return *deployment.default_record_budget;
  std::map<uint32_t, size_t> router_counts;
  for (const RouterConfig& router : deployment.routers) ++router_counts[router.record_budget];
  const auto get_count = [](const auto& entry) { return entry.second; };
  return std::ranges::max_element(router_counts, {}, get_count)->first;
}

void rename_router(DeploymentFiles& files, const std::string& old_name,
                   const std::string& new_name) {
  const RouterId id = files.deployment.get_router_id(old_name);
  if (!is_valid_name(new_name, kMaxRouterNameBytes) || trim_spaces(new_name) != new_name) {
    throw InputError(
        "router name {} must be 1 to {} bytes of UTF-8, without control characters or surrounding "
        "spaces",
        quote_text(new_name), kMaxRouterNameBytes);
  }
  if (std::ranges::count(files.topology.router_names, new_name) > 0) {
    throw InputError("the deployment already has a router named '{}'", new_name);
  }
  files.deployment.routers[id].name = files.topology.router_names[id] = new_name;
}

// Makes the routers of `imported` the active ones and replaces the links. A router that the
// deployment lacks gets the settings of `new_router`.
void replace_topology(DeploymentFiles& files, const Topology& imported,
                      const RouterConfig& new_router) {
  std::vector<RouterConfig>& routers = files.deployment.routers;
  std::map<std::string, RouterId> known_ids;
  for (RouterConfig& router : routers) {
    known_ids.emplace(router.name, known_ids.size());
    if (!router.retired_epoch) router.retired_epoch = new_router.first_epoch + 1;
  }
  std::vector<RouterId> ids;
  for (const std::string& name : imported.router_names) {
    const auto [entry, is_new] = known_ids.emplace(name, known_ids.size());
    if (is_new) routers.emplace_back(new_router).name = name;
    RouterConfig& router = routers[entry->second];
    if (router.retired_epoch && *router.retired_epoch < new_router.first_epoch) {
      router.former_retirements.emplace_back(*router.retired_epoch, new_router.first_epoch);
    }
    router.retired_epoch.reset();
    ids.push_back(entry->second);
  }
  files.topology = {files.deployment.get_router_names(), {}};
  for (const Link& link : imported.links) {
    files.topology.set_link({ids[link.source], ids[link.target], link.weight});
  }
}

// Reads the input files and writes none. New routers are active from `first_epoch`.
void apply_inputs(DeploymentFiles& files, const NetworkInputs& inputs, Epoch first_epoch) {
  std::vector<RouterConfig>& routers = files.deployment.routers;
  if (inputs.topology || !inputs.topology_path.empty()) {
    replace_topology(files,
                     inputs.topology ? *inputs.topology : read_topology(inputs.topology_path),
                     {.record_budget = inputs.budget.value_or(get_default_budget(files.deployment)),
                      .is_edge = inputs.demands_path.empty(),
                      .first_epoch = first_epoch});
    if (inputs.check_topology) inputs.check_topology(files.topology);
  }
  if (!inputs.budgets_path.empty()) {
    constexpr uint32_t kUnlisted = UINT32_MAX;
    const auto budgets = read_budgets(inputs.budgets_path, files.topology, kUnlisted);
    for (size_t id = 0; id < budgets.size(); ++id) {
      if (budgets[id] != kUnlisted) routers[id].record_budget = budgets[id];
    }
  }
  if (!inputs.demands_path.empty()) {
    files.demands = read_demands(inputs.demands_path, files.topology);
    for (const Demand& demand : files.demands) {
      for (const RouterId id : {demand.source, demand.target}) {
        RouterConfig& router = routers[id];
        if (!router.is_edge && router.first_epoch < first_epoch)
          router.first_edge_epoch = first_epoch;
        router.is_edge = true;
      }
    }
  }
  std::erase_if(files.demands, [&](const Demand& demand) {
    return routers[demand.source].retired_epoch || routers[demand.target].retired_epoch;
  });
}

uint16_t find_last_port(const Deployment& deployment) {
  uint16_t port = 0;
  for (const CollectorConfig& collector : deployment.collectors) {
    port = std::max({port, collector.address.port, collector.api_address.port});
  }
  for (const Address& address : deployment.controllers) port = std::max(port, address.port);
  for (const EtcdMemberConfig& member : deployment.etcd_members) {
    port = std::max({port, member.client_address.port, member.peer_address.port});
  }
  return port;
}

Address allocate_address(const std::string& host, uint32_t& next_port) {
  return parse_address(fmt::format("{}:{}", host, next_port++));
}

void add_collectors(Deployment& deployment, const std::vector<std::string>& hosts,
                    Epoch first_epoch, uint32_t& next_port) {
  for (const std::string& host : hosts) {
    deployment.collectors.push_back({allocate_address(host, next_port),
                                     allocate_address(host, next_port), first_epoch,
                                     /*is_draft=*/first_epoch != 0});
  }
}

void add_shards(Deployment& deployment, const ShardAddition& shards, int64_t now_us) {
  // Routers send the epoch before the first one to the new shards too, at the latest when it ends.
  const Epoch first_epoch = deployment.timing.get_epoch(now_us + shards.delay_us) + 2;
  uint32_t port = find_last_port(deployment) + 1;
  add_collectors(deployment, shards.collector_hosts, first_epoch, port);
}

// Certificates name routers by id, so a renamed router keeps its secrets.
void move_router_directories(Deployment deployment, const NetworkInputs& inputs) {
  for (const auto& [old_name, new_name] : inputs.renames) {
    const NodeId node{Role::kRouter, deployment.get_router_id(old_name)};
    const std::string old_directory = deployment.get_node_directory(node);
    deployment.routers[node.index].name = new_name;
    if (std::filesystem::exists(old_directory)) {
      std::filesystem::rename(old_directory, deployment.get_node_directory(node));
    }
  }
}

}  // namespace

Deployment create_deployment(const std::string& directory, const NetworkInputs& inputs,
                             const ServerLayout& layout, const Timing& timing) {
  DeploymentFiles files{{.directory = std::filesystem::absolute(directory), .timing = timing}};
  Deployment& deployment = files.deployment;
  if (std::filesystem::exists(deployment.get_config_path())) {
    throw InputError("{} exists; use --update to change its routers and links",
                     deployment.get_config_path());
  }
  deployment.default_record_budget = inputs.budget.value_or(kDefaultRecordBudget);
  std::random_device random;
  deployment.shard_seed = std::uniform_int_distribution<uint64_t>()(random);
  uint32_t port = layout.first_port;
  add_collectors(deployment, layout.collector_hosts, /*first_epoch=*/0, port);
  for (const std::string& host : layout.controller_hosts) {
    deployment.controllers.push_back(allocate_address(host, port));
    deployment.etcd_members.push_back({allocate_address(host, port), allocate_address(host, port)});
  }
  apply_inputs(files, inputs, /*first_epoch=*/0);
  save_files(files);
  return deployment;
}

DeploymentUpdate update_deployment(const std::string& directory, const NetworkInputs& inputs,
                                   int64_t now_us, const ShardAddition& shards) {
  const DeploymentFiles before =
      load_files(directory, /*keeps_demands=*/inputs.demands_path.empty());
  DeploymentFiles after = before;
  for (const auto& [old_name, new_name] : inputs.renames) rename_router(after, old_name, new_name);
  apply_inputs(after, inputs, after.deployment.timing.get_epoch(now_us));
  add_shards(after.deployment, shards, now_us);
  save_deployment(after.deployment);  // Refuses invalid values before a directory moves.
  move_router_directories(before.deployment, inputs);
  save_files(after);
  if (after.demands.empty()) std::filesystem::remove(after.deployment.get_demands_path());
  return {after.deployment, list_changes(before, after)};
}

}  // namespace flowstitch
