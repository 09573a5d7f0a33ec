#pragma once

#include <string>
#include <vector>

#include "common/topology/topology.h"
#include "testbed/scenario/random.h"

namespace flowstitch::testbed {

enum class TopologyFamily {
  kHierarchy,  // Sites of edge routers, joined by parallel core planes.
  kMesh,       // Each router has links to its nearest neighbours.
  kRings,      // A backbone ring with chains that close further rings.
  kDense,      // Random links of equal weight, so most pairs have many shortest paths.
};

struct GeneratedNetwork {
  Topology topology;  // Connected.
  std::vector<RouterId> edge_routers;
};

// Every router of the file at `path` is an edge router. Throws InputError.
GeneratedNetwork load_network(const std::string& path);

GeneratedNetwork generate_network(TopologyFamily family, size_t router_count,
                                  RandomSequence& random);

}  // namespace flowstitch::testbed
