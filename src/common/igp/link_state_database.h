// The part of an OSPFv2 (RFC 2328) or IS-IS (RFC 1195) database that describes routers and links.
// An IS-IS LSP, with all of its fragments, is an Lsa too, and a pseudonode is a transit network.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "common/topology/topology.h"

namespace flowstitch {

enum class Igp { kOspf, kIsis };

// OSPF: a router id or an interface address, in host byte order. IS-IS: a system id or, for a
// pseudonode, system id << 8 | its number.
using IgpId = uint64_t;

std::string_view get_igp_name(Igp igp);
// Takes A.B.C.D, or XXXX.XXXX.XXXX alone or within a NET. Throws InputError.
IgpId parse_router_id(Igp igp, std::string_view text);
std::string format_router_id(Igp igp, IgpId id);

struct LsaKey {
  bool is_network = false;
  IgpId link_state_id = 0;  // Of the router or the transit network.
  IgpId advertising_router = 0;

  auto operator<=>(const LsaKey&) const = default;
};

// A link of a router LSA, or an attached router of a network LSA.
struct LsaLink {
  enum class Type { kRouter, kTransitNetwork, kStubNetwork, kVirtual };

  Type type = Type::kRouter;
  IgpId id = 0;
  uint32_t cost = 0;
  IgpId interface_address = 0;

  auto operator<=>(const LsaLink&) const = default;
};

struct Lsa {
  uint32_t sequence_number = 0;
  std::set<LsaLink> links;  // Empty once it has expired.
  // Since its origination, plus a transmit delay for each hop. 0 if it is unknown or has expired.
  int64_t age_seconds = 0;
  bool is_overloaded = false;
  bool is_border = false;  // OSPF's B bit, or the attached bit of IS-IS.
};

struct AreaDatabase {
  IgpId own_router_id = 0;
  std::map<LsaKey, Lsa> lsas;
  bool has_default_route_only = false;     // See LinkArea.
  bool has_unequal_default_costs = false;  // Among the border routers of such an area.
};

using LinkStateDatabase = std::map<AreaId, AreaDatabase>;

// The least cost of each (source, target) pair of router ids.
using Adjacencies = std::map<std::pair<IgpId, IgpId>, uint32_t>;

// Returns the adjacencies that both ends advertise. A transit network joins all of its routers.
Adjacencies find_adjacencies(const AreaDatabase& database);

// Returns the adjacencies that their source advertises, whether or not their target does.
Adjacencies find_advertised_adjacencies(const AreaDatabase& database);

int64_t count_borders(const AreaDatabase& database);

// Returns nullptr if there is none.
const Lsa* find_router_lsa(const AreaDatabase& database, IgpId router);

// Whether the snapshots differ in more than sequence numbers and ages.
bool has_changed_content(const AreaDatabase& earlier, const AreaDatabase& later);

// True if the sequence numbers show that a link may have changed and changed back between the two
// snapshots: one LSA has more new instances than its changes explain, or both ends of a link that
// seems unchanged have several.
bool has_hidden_change(const AreaDatabase& earlier, const AreaDatabase& later);

}  // namespace flowstitch
