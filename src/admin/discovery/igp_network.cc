#include "admin/discovery/igp_network.h"

#include <algorithm>
#include <filesystem>

#include "common/base/error.h"
#include "common/config/deployment.h"
#include "common/formats/graph_builder.h"
#include "common/formats/text.h"
#include "common/igp/router_table.h"
#include "common/igp/vty_client.h"

namespace flowstitch {
namespace {

// The LSAs of routers that have failed stay in the database until they expire.
std::set<IgpId> find_reachable_routers(const Adjacencies& adjacencies, IgpId start) {
  std::set<IgpId> reached = {start};
  for (std::vector<IgpId> pending = {start}; !pending.empty();) {
    const IgpId router = pending.back();
    pending.pop_back();
    for (auto entry = adjacencies.lower_bound({router, 0});
         entry != adjacencies.end() && entry->first.first == router; ++entry) {
      if (reached.insert(entry->first.second).second) pending.push_back(entry->first.second);
    }
  }
  return reached;
}

IgpRouterNames choose_names(const IgpNetwork& network, const IgpRouterNames& known_names) {
  IgpRouterNames names;
  std::map<std::string, size_t> use_counts;
  for (const auto& [id, areas] : network.router_areas) {
    const auto known = known_names.find(id);
    const auto hostname = network.hostnames.find(id);
    if (known != known_names.end()) {
      names[id] = known->second;
    } else if (hostname != network.hostnames.end()) {
      names[id] = hostname->second;
    }
    ++use_counts[names[id]];
  }
  for (auto& [id, name] : names) {
    if (!known_names.contains(id) &&
        (use_counts[name] > 1 || !is_valid_name(name, kMaxRouterNameBytes)))
      name = format_router_id(network.igp, id);
  }
  return names;
}

// Builds a topology from names. Of parallel links, it keeps the least weight.
class NamedTopology {
 public:
  RouterId add_router(const std::string& name) {
    const auto [entry, is_new] = ids_.emplace(name, ids_.size());
    if (ids_.size() > kNoRouter) throw InputError("the IGP has more than {} routers", kNoRouter);
    if (is_new) topology_.router_names.push_back(name);
    return entry->second;
  }
  bool has_router(const std::string& name) const { return ids_.contains(name); }

  // Omits a link whose routers have not been added.
  void add_link(const std::string& source, const std::string& target, uint32_t weight) {
    if (source == target || !has_router(source) || !has_router(target)) return;
    const Link* parallel = topology_.find_link(ids_.at(source), ids_.at(target));
    if (parallel == nullptr || weight < parallel->weight)
      topology_.set_link({ids_.at(source), ids_.at(target), std::max(weight, 1U)});
  }

  const Topology& get_topology() const { return topology_; }

 private:
  std::map<std::string, RouterId> ids_;
  Topology topology_;
};

}  // namespace

void IgpNetwork::add_daemon(const CommandRunner& run_command) {
  add_database(make_frr_reader(igp)->read_database(run_command));
  if (igp == Igp::kIsis) hostnames.merge(read_isis_hostnames(run_command));
}

void IgpNetwork::add_database(const LinkStateDatabase& database) {
  bool has_adjacency = false;
  for (const auto& [area_id, area] : database) {
    const Adjacencies area_adjacencies = find_adjacencies(area);
    const std::set<IgpId> routers = find_reachable_routers(area_adjacencies, area.own_router_id);
    for (const auto& [ends, cost] : area_adjacencies) {
      if (!routers.contains(ends.first)) continue;
      has_adjacency = true;
      uint32_t& least_cost = adjacencies.try_emplace(ends, cost).first->second;
      least_cost = std::min(least_cost, cost);
      router_areas[ends.first].insert(area_id);
      const Lsa* lsa = find_router_lsa(area, ends.first);
      if (lsa != nullptr && lsa->is_border) border_routers.insert(ends.first);
    }
  }
  if (!has_adjacency) throw Error("the daemon's router has no adjacency");
}

void KnownNetwork::rename_router(const std::string& old_name, const std::string& new_name) {
  if (std::ranges::count(topology.router_names, old_name) == 0)
    throw InputError("router {} is not in the deployment", quote_text(old_name));
  std::ranges::replace(topology.router_names, old_name, new_name);
  if (retired_names.erase(old_name) > 0) retired_names.insert(new_name);
  for (auto& [id, name] : names) {
    if (name == old_name) name = new_name;
  }
}

DiscoveredNetwork merge_networks(const IgpNetwork& network, const KnownNetwork& known,
                                 const std::set<std::string>& excluded_names) {
  DiscoveredNetwork result;
  const IgpRouterNames names = choose_names(network, known.names);
  std::set<std::string> unknown_names = excluded_names;
  NamedTopology merged;
  for (const auto& [id, name] : names) {
    if (unknown_names.erase(name); excluded_names.contains(name)) continue;
    merged.add_router(result.names[id] = name);
    if (network.border_routers.contains(id) && network.router_areas.at(id).size() == 1) {
      result.warnings.push_back(fmt::format(
          "router {} borders on another area; also pass the socket of a router in that area",
          quote_text(name)));
    }
  }
  for (const auto& [ends, cost] : network.adjacencies)
    merged.add_link(names.at(ends.first), names.at(ends.second), cost);

  std::set<std::string> absent_names;
  for (const std::string& name : known.topology.router_names) {
    unknown_names.erase(name);
    if (merged.has_router(name) || known.retired_names.contains(name) ||
        excluded_names.contains(name)) {
      continue;
    }
    merged.add_router(*absent_names.insert(name).first);
    result.warnings.push_back(
        fmt::format("{} lacks router {}, which keeps its links; retire it with --exclude",
                    get_igp_name(network.igp), quote_text(name)));
  }
  if (!unknown_names.empty()) {
    throw InputError("the excluded router {} is neither in {} nor in the deployment",
                     quote_text(*unknown_names.begin()), get_igp_name(network.igp));
  }
  for (const Link& link : known.topology.links) {
    const std::string& source = known.topology.router_names[link.source];
    const std::string& target = known.topology.router_names[link.target];
    if (absent_names.contains(source) || absent_names.contains(target))
      merged.add_link(source, target, link.weight);
  }
  for (const auto& [id, name] : known.names) {
    if (absent_names.contains(name)) result.names.emplace(id, name);
  }
  result.topology = merged.get_topology();
  if (result.names.empty()) throw InputError("every router is excluded");
  return result;
}

KnownNetwork load_known_network(Igp igp, const std::string& directory) {
  const Deployment deployment = load_deployment(Deployment{directory}.get_config_path());
  KnownNetwork known{load_initial_topology(deployment)};
  for (const RouterConfig& router : deployment.routers) {
    if (router.retired_epoch) known.retired_names.insert(router.name);
  }
  const std::string table_path = directory + "/" + get_router_table_name(igp);
  if (!std::filesystem::exists(table_path)) return known;
  for (const auto& [id, router] : read_router_map(igp, table_path, known.topology.router_names))
    known.names[id] = known.topology.router_names[router];
  return known;
}

IgpNetwork read_igp_network(Igp igp, const std::vector<std::string>& socket_paths) {
  IgpNetwork network{igp};
  for (const std::string& path : socket_paths) {
    VtyClient client(path);
    try {
      network.add_daemon(
          [&](const std::string& command) { return client.run_command(command, {}); });
    } catch (const Error& error) {
      throw Error("cannot read the {} database from {}: {}", get_igp_name(igp), path, error.what());
    }
  }
  return network;
}

}  // namespace flowstitch
