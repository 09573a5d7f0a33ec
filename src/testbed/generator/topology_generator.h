#pragma once

#include <vector>

#include "common/topology/topology.h"
#include "testbed/scenario/random.h"

namespace flowstitch::testbed {

enum class TopologyFamily {
  kHierarchy,  // Sites of edge routers, joined by parallel core planes.
  kMesh,       // Each router has links to its nearest neighbours.
  kRings,      // A backbone ring with chains that close further rings.
};

struct GeneratedNetwork {
  Topology topology;  // Connected.
  std::vector<RouterId> edge_routers;
};

GeneratedNetwork generate_network(TopologyFamily family, size_t router_count,
                                  RandomSequence& random);

}  // namespace flowstitch::testbed
