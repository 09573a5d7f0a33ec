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
    for (const LinkArea& entry : link.areas) {
      pb::LinkAreaState& area = *state.add_areas();
      area.set_area(entry.area);
      area.set_weight(entry.weight);
      area.set_is_source_border(entry.is_source_border);
      area.set_has_default_route_only(entry.has_default_route_only);
      area.set_lacks_source_address(entry.lacks_source_address);
    }
  }
}

void apply_links(const LinkStates& links, size_t router_count, Topology& topology) {
  for (const pb::LinkState& link : links) {
    if (std::max(link.source(), link.target()) >= router_count || link.source() == link.target() ||
        (link.is_up() && link.weight() == 0)) {
      throw InputError("link from router {} to {} with weight {} is invalid among {} routers",
                       link.source(), link.target(), link.weight(), router_count);
    }
    std::vector<LinkArea> areas;
    for (const pb::LinkAreaState& area : link.areas()) {
      if (area.weight() == 0 || (!areas.empty() && area.area() <= areas.back().area)) {
        throw InputError("link from router {} to {} has area {} out of order or with weight 0",
                         link.source(), link.target(), area.area());
      }
      areas.push_back({area.area(), area.weight(), area.is_source_border(),
                       area.has_default_route_only(), area.lacks_source_address()});
    }
    topology.set_link({static_cast<RouterId>(link.source()), static_cast<RouterId>(link.target()),
                       std::max(link.weight(), 1U), link.is_up(), link.is_source_overloaded(),
                       std::move(areas)});
  }
}

}  // namespace flowstitch
