#pragma once

#include "testbed/scenario/scenario.h"

namespace flowstitch::testbed {

// A square a-b-d-c with two equal paths between a and d, and three epochs of 4 s.
inline Scenario make_square_scenario(double flow_count) {
  Scenario scenario{.seed = 7, .epoch_us = 4 * kSecondUs, .epoch_count = 3};
  scenario.topology.router_names = {"a", "b", "c", "d"};
  for (const Link& link : {Link{0, 1}, Link{0, 2}, Link{1, 3}, Link{2, 3}}) {
    scenario.topology.set_link(link);
    scenario.topology.set_link({link.target, link.source});
  }
  scenario.demands = {{0, 3, flow_count * 0.7}, {1, 1, flow_count * 0.1}, {3, 0, flow_count * 0.2}};
  scenario.record_budgets.assign(4, static_cast<uint32_t>(flow_count));
  scenario.clock_skew_us = 10 * kMillisecondUs;
  return scenario;
}

}  // namespace flowstitch::testbed
