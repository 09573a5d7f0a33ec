#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "common/base/context.h"

namespace flowstitch {

// An OSPF area, or a number for a level-1 area of IS-IS, whose level 2 is the backbone.
using AreaId = uint32_t;
inline constexpr AreaId kBackboneArea = 0;

// A link in one area, with the role of its source there, in which all links of a source agree.
struct LinkArea {
  AreaId area = kBackboneArea;
  uint32_t weight = 1;                  // At least 1.
  bool is_source_border = false;        // It advertises routes to other areas.
  bool has_default_route_only = false;  // These routes do not tell its distance to their targets.
  bool lacks_source_address = false;    // Traffic for the source is routed to another of its areas.

  auto operator<=>(const LinkArea&) const = default;
};

// One direction of an adjacency. Parallel links are one link with the least weight.
struct Link {
  RouterId source = 0;
  RouterId target = 0;
  uint32_t weight = 1;  // At least 1.
  bool is_up = true;
  // An overloaded router sends and receives traffic, but no route leads through it. One link that
  // is up and has this set suffices.
  bool is_source_overloaded = false;
  std::vector<LinkArea> areas = {};  // Ascending. Empty stands for the backbone alone.

  auto operator<=>(const Link&) const = default;
};

struct Topology {
  std::vector<std::string> router_names;  // Indexed by RouterId.
  std::vector<Link> links;                // Sorted and unique by (source, target); no self-loops.

  bool operator==(const Topology&) const = default;

  size_t get_router_count() const { return router_names.size(); }

  // Returns nullptr if there is no such link.
  const Link* find_link(RouterId source, RouterId target) const;

  // Inserts `link` or replaces the link with the same source and target.
  void set_link(const Link& link);
};

// Distinct flows per epoch that enter at `source` and leave at `target`, which may be equal.
struct Demand {
  RouterId source = 0;
  RouterId target = 0;
  double flow_count = 0;
};

}  // namespace flowstitch
