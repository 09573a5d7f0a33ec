// CPU time and memory of all routes, and of their update after each of 50 link events.
// Usage: routing_benchmark [ROUTER_COUNT [SEED]]
#include <fmt/format.h>
#include <malloc.h>

#include <ctime>
#include <string>

#include "common/topology/routing.h"
#include "testbed/generator/topology_generator.h"

namespace flowstitch::testbed {
namespace {

constexpr size_t kEventCount = 50;

double get_cpu_ms() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
double get_heap_mb() { return static_cast<double>(mallinfo2().uordblks) / 1e6; }

// The links of a site are an area, in which its core routers are the border routers.
Topology divide_into_areas(Topology topology) {
  const auto get_site = [&](RouterId router) {
    return static_cast<AreaId>(std::stoul(topology.router_names[router].substr(sizeof "site" - 1)));
  };
  const auto is_core = [&](RouterId router) {
    return topology.router_names[router].find("core") != std::string::npos;
  };
  for (Link& link : topology.links) {
    const bool is_backbone = is_core(link.source) && is_core(link.target);
    link.areas = {{is_backbone ? kBackboneArea : 1 + get_site(link.source), link.weight,
                   is_core(link.source), false, is_core(link.source) && !is_backbone}};
  }
  return topology;
}

void measure_routing(std::string_view name, Topology topology, RandomSequence& random) {
  const double start_ms = get_cpu_ms();
  const double start_mb = get_heap_mb();
  std::vector<Routing> states = {Routing(topology)};
  states.back().compute_all_routes({});
  const double built_ms = get_cpu_ms();
  const double built_mb = get_heap_mb();
  size_t changed_count = 0;
  for (size_t event = 0; event < kEventCount; ++event) {
    const Link link = topology.links[random.draw_index(topology.links.size())];
    for (Link direction : {link, *topology.find_link(link.target, link.source)}) {
      direction.is_up = !link.is_up;
      topology.set_link(direction);
    }
    states.push_back(Routing(topology, states.back()));
    changed_count += states.back().find_changed_targets(states[event], {}).size();
  }
  fmt::print("{:9} all routes {:5.0f} ms {:4.0f} MB; per event {:5.1f} ms {:4.1f} MB {} targets\n",
             name, built_ms - start_ms, built_mb - start_mb,
             (get_cpu_ms() - built_ms) / kEventCount, (get_heap_mb() - built_mb) / kEventCount,
             changed_count / kEventCount);
}

}  // namespace
}  // namespace flowstitch::testbed

int main(int argc, char** argv) {
  using flowstitch::Topology;
  using namespace flowstitch::testbed;
  const size_t router_count = argc > 1 ? std::stoul(argv[1]) : 4000;
  RandomSequence random(argc > 2 ? std::stoul(argv[2]) : 1);
  for (const auto& [name, family] : {std::pair("hierarchy", TopologyFamily::kHierarchy),
                                     {"mesh", TopologyFamily::kMesh},
                                     {"rings", TopologyFamily::kRings},
                                     {"dense", TopologyFamily::kDense}}) {
    measure_routing(name, generate_network(family, router_count, random).topology, random);
  }
  const Topology sites =
      generate_network(TopologyFamily::kHierarchy, router_count, random).topology;
  measure_routing("areas", divide_into_areas(sites), random);
}
