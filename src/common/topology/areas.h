#pragma once

#include <map>
#include <vector>

#include "common/topology/topology.h"

namespace flowstitch {

// The links that each area's feed has reported, in the order of Topology::links. An element of
// Link::areas, if any, gives the flags.
using LinksByArea = std::map<AreaId, std::vector<Link>>;

// The links of the whole network. They have no areas if these cannot affect any route: there is
// only one, or all have the same links and weights.
std::vector<Link> unite_areas(const LinksByArea& areas);

}  // namespace flowstitch
