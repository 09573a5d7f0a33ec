#pragma once

#include <cstddef>

#include "common/topology/topology.h"

namespace flowstitch {

// Ignores the direction and the state of links.
size_t count_components(const Topology& topology);

// The adjacent pairs whose two directions differ in weight. Every link must have both directions.
size_t count_asymmetric_links(const Topology& topology);

}  // namespace flowstitch
