#pragma once

#include "common/protocol/object_store.h"
#include "testbed/generator/topology_generator.h"

namespace flowstitch::collector {

// The manifests, in format 1, and the routing history of an epoch at the design target's load:
// - Every table overflows, with its own retained share, and every audit list has its real size.
// - There are 20 link events, whose times have an error of 6 s.
// - Each event has a version that reaches the routers within 1 to 8 s. Every fourth is a new plan.
// - A former owner records a moved range until the deactivation or the epoch's end, or evicts it.
EpochSnapshot simulate_epoch(testbed::TopologyFamily family, size_t router_count, uint32_t seed);

}  // namespace flowstitch::collector
