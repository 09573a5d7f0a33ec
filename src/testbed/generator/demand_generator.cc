#include "testbed/generator/demand_generator.h"

#include <cmath>
#include <utility>

namespace flowstitch::testbed {
namespace {

// Indexed by two routers: whether at most two links separate them, as within a site.
std::vector<std::vector<bool>> find_local_pairs(const Topology& topology) {
  const size_t router_count = topology.get_router_count();
  std::vector<std::vector<RouterId>> neighbourhoods(router_count);
  for (RouterId router = 0; router < router_count; ++router) neighbourhoods[router] = {router};
  for (const Link& link : topology.links) neighbourhoods[link.source].push_back(link.target);
  std::vector is_local(router_count, std::vector<bool>(router_count));
  for (const std::vector<RouterId>& routers : neighbourhoods) {
    for (const RouterId source : routers) {
      for (const RouterId target : routers) is_local[source][target] = true;
    }
  }
  return is_local;
}

// Each flow_count is the product of the two routers' sizes.
std::vector<Demand> draw_gravity_weights(const std::vector<RouterId>& routers, double skew,
                                         RandomSequence& random) {
  std::vector<double> sizes(routers.size());
  for (double& size : sizes) size = std::exp(random.draw_normal(skew));
  std::vector<Demand> demands;
  for (size_t source = 0; source < routers.size(); ++source) {
    for (size_t target = 0; target < routers.size(); ++target) {
      if (source == target && routers.size() > 1) continue;
      demands.push_back({routers[source], routers[target], sizes[source] * sizes[target]});
    }
  }
  return demands;
}

}  // namespace

std::vector<Demand> draw_demands(const GeneratedNetwork& network, const GenerateOptions& options,
                                 RandomSequence& random) {
  std::vector<Demand> demands =
      draw_gravity_weights(network.edge_routers, options.demand_skew, random);
  const std::vector<std::vector<bool>> is_local = find_local_pairs(network.topology);
  double total_weight = 0;
  double local_weight = 0;
  for (const Demand& demand : demands) {
    total_weight += demand.flow_count;
    if (is_local[demand.source][demand.target]) local_weight += demand.flow_count;
  }
  const double local_share = local_weight > 0 ? options.local_share : 0;
  double cumulative_share = 0;
  double assigned_count = 0;
  for (Demand& demand : demands) {
    cumulative_share += (1 - local_share) * demand.flow_count / total_weight;
    if (is_local[demand.source][demand.target]) {
      cumulative_share += local_share * demand.flow_count / local_weight;
    }
    const double cumulative_count =
        std::round(cumulative_share * static_cast<double>(options.flow_count));
    demand.flow_count = cumulative_count - std::exchange(assigned_count, cumulative_count);
  }
  std::erase_if(demands, [](const Demand& demand) { return demand.flow_count == 0; });
  return demands;
}

}  // namespace flowstitch::testbed
