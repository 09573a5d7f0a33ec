#pragma once

#include <span>

#include "controller/estimation/load_estimator.h"

namespace flowstitch::controller {

// Scales the new flow rates of the transit contexts on each access link to the total that the edge
// router measures. That router sees a flow on any route, so it never takes a rerouted flow for a
// new one, and its few large contexts reveal a surge sooner than many small ones.
void reconcile_access_links(std::span<TrafficEstimate> traffic);

}  // namespace flowstitch::controller
