#include "admin/setup/change_list.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <tuple>

namespace flowstitch {
namespace {

using Changes = std::vector<std::string>;

void add_router_changes(const RouterConfig& before, const RouterConfig& after, Changes& changes) {
  if (before.name != after.name) {
    changes.push_back(fmt::format("Renamed router {} to {}", before.name, after.name));
  }
  if (!before.retired_epoch && after.retired_epoch) {
    changes.push_back(fmt::format("Retired router {} from epoch {}, because the topology lacks it",
                                  after.name, *after.retired_epoch));
  }
  if (before.retired_epoch && !after.retired_epoch) {
    changes.push_back(fmt::format("Reactivated retired router {}", after.name));
  }
  if (before.record_budget != after.record_budget) {
    changes.push_back(fmt::format("Changed the budget of router {} from {} to {}", after.name,
                                  before.record_budget, after.record_budget));
  }
  if (!before.is_edge && after.is_edge) {
    changes.push_back(fmt::format("Made router {} an edge router", after.name));
  }
}

// Such as "10", or "10/25" if the directions differ. Empty if there is no such link.
std::string format_weights(const Topology& topology, const Link& endpoints) {
  const Link* link = topology.find_link(endpoints.source, endpoints.target);
  const Link* reverse_link = topology.find_link(endpoints.target, endpoints.source);
  if (link == nullptr) return "";
  return reverse_link == nullptr || reverse_link->weight == link->weight
             ? std::to_string(link->weight)
             : fmt::format("{}/{}", link->weight, reverse_link->weight);
}

void add_link_changes(const Topology& before, const Topology& after, Changes& changes) {
  Topology combined = after;
  for (const Link& link : before.links) combined.set_link(link);
  for (const Link& link : combined.links) {
    const std::string old_weights = format_weights(before, link);
    const std::string new_weights = format_weights(after, link);
    if (link.source > link.target || old_weights == new_weights) continue;
    const std::string name =
        fmt::format("{} - {}", after.router_names[link.source], after.router_names[link.target]);
    if (old_weights.empty()) {
      changes.push_back(fmt::format("Added link {} with weight {}", name, new_weights));
    } else if (new_weights.empty()) {
      changes.push_back(fmt::format("Removed link {}", name));
    } else {
      changes.push_back(fmt::format("Changed the weight of link {} from {} to {}", name,
                                    old_weights, new_weights));
    }
  }
}

}  // namespace

Changes list_changes(const DeploymentFiles& before, const DeploymentFiles& after) {
  Changes changes;
  for (size_t id = 0; id < after.deployment.routers.size(); ++id) {
    const RouterConfig& router = after.deployment.routers[id];
    if (id < before.deployment.routers.size()) {
      add_router_changes(before.deployment.routers[id], router, changes);
    } else {
      changes.push_back(fmt::format("Added {} router {} with budget {}",
                                    router.is_edge ? "edge" : "core", router.name,
                                    router.record_budget));
    }
  }
  for (size_t index = before.deployment.collectors.size();
       index < after.deployment.collectors.size(); ++index) {
    const CollectorConfig& collector = after.deployment.collectors[index];
    const time_t start_seconds =
        after.deployment.timing.get_start_us(collector.first_epoch) / kSecondUs;
    changes.push_back(fmt::format(
        "Added collector {} at {}, which stores flows from epoch {} ({:%FT%TZ})", index,
        format_address(collector.address), collector.first_epoch, fmt::gmtime(start_seconds)));
  }
  add_link_changes(before.topology, after.topology, changes);
  const auto get_values = [](const Demand& demand) {
    return std::tuple(demand.source, demand.target, demand.flow_count);
  };
  if (!std::ranges::equal(before.demands, after.demands, {}, get_values, get_values)) {
    changes.emplace_back("Replaced demands.csv");
  }
  return changes;
}

}  // namespace flowstitch
