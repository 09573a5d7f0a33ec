#include "common/topology/topology.h"

#include <algorithm>
#include <utility>

namespace flowstitch {
namespace {

std::pair<RouterId, RouterId> get_endpoints(const Link& link) { return {link.source, link.target}; }

}  // namespace

const Link* Topology::find_link(RouterId source, RouterId target) const {
  const std::pair endpoints(source, target);
  const auto position = std::ranges::lower_bound(links, endpoints, {}, get_endpoints);
  return position != links.end() && get_endpoints(*position) == endpoints ? &*position : nullptr;
}

void Topology::set_link(const Link& link) {
  const auto position = std::ranges::lower_bound(links, get_endpoints(link), {}, get_endpoints);
  if (position != links.end() && get_endpoints(*position) == get_endpoints(link)) {
    *position = link;
  } else {
    links.insert(position, link);
  }
}

}  // namespace flowstitch
