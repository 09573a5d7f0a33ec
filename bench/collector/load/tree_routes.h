#pragma once

#include <string>

#include "common/protocol/format_versions.h"
#include "common/protocol/link_states.h"
#include "common/protocol/routing_history.h"

namespace flowstitch::collector {

// The topology is the tree of collectors.py.
inline std::string encode_routes(Epoch epoch, size_t router_count) {
  Topology topology;
  for (RouterId router = 1; router < router_count; ++router) {
    const RouterId parent = router / 4;
    topology.set_link({router, parent, 1, true});
    topology.set_link({parent, router, 1, true});
  }
  pb::RoutingHistory history;
  history.set_format_version(kAreaHistoryFormatVersion);
  history.set_begin_us(Timing().get_start_us(epoch - 1));
  history.set_end_us(Timing().get_end_us(epoch + 1));
  encode_links(topology.links, *history.mutable_initial_links());
  return history.SerializeAsString();
}

}  // namespace flowstitch::collector
