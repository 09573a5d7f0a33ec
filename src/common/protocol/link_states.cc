#include "common/protocol/link_states.h"

#include <algorithm>

#include "common/base/error.h"

namespace flowstitch {

void encode_links(std::span<const Link> links, LinkStates& states) {
  for (const Link& link : links) {
    pb::LinkState& state = *states.Add();
    state.set_source(link.source);
    state.set_target(link.target);
    state.set_weight(link.weight);
    state.set_is_up(link.is_up);
    state.set_is_source_overloaded(link.is_source_overloaded);
  }
}

void apply_links(const LinkStates& links, size_t router_count, Topology& topology) {
  for (const pb::LinkState& link : links) {
    if (std::max(link.source(), link.target()) >= router_count || link.source() == link.target() ||
        (link.is_up() && link.weight() == 0)) {
      throw InputError("link from router {} to {} with weight {} is invalid among {} routers",
                       link.source(), link.target(), link.weight(), router_count);
    }
    topology.set_link({static_cast<RouterId>(link.source()), static_cast<RouterId>(link.target()),
                       std::max(link.weight(), 1U), link.is_up(), link.is_source_overloaded()});
  }
}

}  // namespace flowstitch
