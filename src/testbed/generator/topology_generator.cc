#include "testbed/generator/topology_generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/base/error.h"
#include "common/formats/network_files.h"
#include "common/topology/statistics.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kNeighbourCount = 2;  // Per added node, so the mean degree is twice this.
constexpr size_t kDenseNeighbourCount = 4;
constexpr double kDistanceWeight = 100;
constexpr uint32_t kAccessWeight = 10;
constexpr uint32_t kInterPlaneWeight = 3;
constexpr size_t kMinHierarchyRouterCount = 4;
constexpr size_t kFourPlaneRouterCount = 200;
constexpr double kSitesPerSquareRoot = 0.8;
constexpr size_t kMaxRingWeight = 20;
constexpr size_t kMaxChainLength = 8;

void add_link(Topology& topology, size_t source, size_t target, size_t weight) {
  if (source == target) return;
  const Link link = {static_cast<RouterId>(source), static_cast<RouterId>(target),
                     static_cast<uint32_t>(weight)};
  topology.set_link(link);
  topology.set_link({link.target, link.source, link.weight});
}

// Puts nodes at random points and links each to the nearest of its predecessors.
std::vector<Link> draw_geometric_links(size_t node_count, RandomSequence& random) {
  std::vector<std::pair<double, double>> points;
  std::vector<Link> links;
  for (RouterId node = 0; node < node_count; ++node) {
    points.push_back({random.draw_number(), random.draw_number()});
    std::vector<Link> candidates;
    for (RouterId other = 0; other < node; ++other) {
      const double distance = std::hypot(points[node].first - points[other].first,
                                         points[node].second - points[other].second);
      candidates.push_back({node, other, 1 + static_cast<uint32_t>(distance * kDistanceWeight)});
    }
    std::ranges::stable_sort(candidates, {}, &Link::weight);
    candidates.resize(std::min(candidates.size(), kNeighbourCount));
    links.insert(links.end(), candidates.begin(), candidates.end());
  }
  return links;
}

GeneratedNetwork generate_hierarchy(size_t router_count, RandomSequence& random) {
  const size_t plane_count = router_count >= kFourPlaneRouterCount ? 4 : 2;
  const auto site_count = static_cast<size_t>(std::sqrt(router_count) * kSitesPerSquareRoot);
  const size_t core_count = site_count * plane_count;
  GeneratedNetwork network;
  Topology& topology = network.topology;
  for (size_t core = 0; core < core_count; ++core) {
    const size_t site = core / plane_count;
    topology.router_names.push_back(fmt::format("site{}-core{}", site, core % plane_count));
    add_link(topology, core, site * plane_count + (core + 1) % plane_count, kInterPlaneWeight);
  }
  for (const Link& link : draw_geometric_links(site_count, random)) {
    for (size_t plane = 0; plane < plane_count; ++plane) {
      add_link(topology, link.source * plane_count + plane, link.target * plane_count + plane,
               kAccessWeight + link.weight);
    }
  }
  for (size_t index = 0; core_count + index < router_count; ++index) {
    const size_t site = index % site_count;
    topology.router_names.push_back(fmt::format("site{}-edge{}", site, index / site_count));
    network.edge_routers.push_back(static_cast<RouterId>(core_count + index));
    for (size_t plane = 0; plane < plane_count; ++plane) {
      add_link(topology, core_count + index, site * plane_count + plane, kAccessWeight);
    }
  }
  return network;
}

void add_rings(Topology& topology, RandomSequence& random) {
  const size_t router_count = topology.get_router_count();
  for (size_t first = 1; first < router_count;) {
    const size_t length = 2 + (first == 1 ? router_count / 4 : random.draw_index(kMaxChainLength));
    const size_t end = std::min(first + length, router_count);
    size_t previous = random.draw_index(first);
    const size_t closing_router = (previous + 1 + random.draw_index(first / 2)) % first;
    for (; first < end; previous = first++) {
      add_link(topology, previous, first, 1 + random.draw_index(kMaxRingWeight));
    }
    add_link(topology, previous, closing_router, 1 + random.draw_index(kMaxRingWeight));
  }
}

void add_dense_links(Topology& topology, RandomSequence& random) {
  for (size_t router = 1; router < topology.get_router_count(); ++router) {
    for (size_t index = 0; index < kDenseNeighbourCount; ++index) {
      add_link(topology, router, random.draw_index(router), kAccessWeight);
    }
  }
}

}  // namespace

GeneratedNetwork load_network(const std::string& path) {
  GeneratedNetwork network{read_topology(path)};
  if (const size_t component_count = count_components(network.topology); component_count > 1) {
    throw InputError("{} has {} components; a scenario needs a connected topology", path,
                     component_count);
  }
  network.edge_routers.resize(network.topology.get_router_count());
  std::iota(network.edge_routers.begin(), network.edge_routers.end(), 0);
  return network;
}

GeneratedNetwork generate_network(TopologyFamily family, size_t router_count,
                                  RandomSequence& random) {
  if (family == TopologyFamily::kHierarchy && router_count >= kMinHierarchyRouterCount) {
    return generate_hierarchy(router_count, random);
  }
  GeneratedNetwork network;
  for (RouterId router = 0; router < router_count; ++router) {
    network.topology.router_names.push_back(fmt::format("r{}", router));
    network.edge_routers.push_back(router);
  }
  if (family == TopologyFamily::kDense) {
    add_dense_links(network.topology, random);
    return network;
  }
  if (family == TopologyFamily::kRings) {
    add_rings(network.topology, random);
    return network;
  }
  for (const Link& link : draw_geometric_links(router_count, random)) {
    add_link(network.topology, link.source, link.target, link.weight);
  }
  return network;
}

}  // namespace flowstitch::testbed
