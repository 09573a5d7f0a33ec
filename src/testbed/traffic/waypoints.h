#pragma once

#include <vector>

#include "testbed/traffic/route_table.h"

namespace flowstitch::testbed {

// Draws the waypoint of each demand's detours, indexed by source * router count + target. It is on
// no shortest path of its pair at any time of the run, so a detour is never a shortest path. The
// entry is kNoRouter if no candidate qualifies.
std::vector<RouterId> draw_waypoints(const Scenario& scenario, const RouteTable& table);

}  // namespace flowstitch::testbed
