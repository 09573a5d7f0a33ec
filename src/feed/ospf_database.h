// The router and network LSAs of one OSPFv2 area (RFC 2328), as FRR prints them in JSON.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

namespace flowstitch::feed {

using OspfId = uint32_t;  // A router id or an interface address, in host byte order.

// Throws InputError unless `text` is a dotted quad.
OspfId parse_ospf_id(std::string_view text);
std::string format_ospf_id(OspfId id);

struct LsaKey {
  bool is_network = false;
  OspfId link_state_id = 0;  // The router's id, or the designated router's interface address.
  OspfId advertising_router = 0;

  auto operator<=>(const LsaKey&) const = default;
};

// A link of a router LSA, or an attached router of a network LSA.
struct LsaLink {
  enum class Type { kRouter, kTransitNetwork, kStubNetwork };

  Type type = Type::kRouter;
  OspfId id = 0;
  uint32_t cost = 0;
  OspfId interface_address = 0;

  auto operator<=>(const LsaLink&) const = default;
};

struct Lsa {
  uint32_t sequence_number = 0;
  std::set<LsaLink> links;  // Empty at MaxAge.
  int64_t age_seconds =
      0;  // Since its origination, plus a transmit delay for each hop. 0 at MaxAge.
};

struct OspfDatabase {
  OspfId own_router_id = 0;
  std::map<LsaKey, Lsa> lsas;
};

// Parses the output of `show ip ospf database router json` and of `... network json`. Throws
// InputError, also if the database has several areas.
OspfDatabase parse_ospf_database(std::string_view router_json, std::string_view network_json);

// The least cost of each (source, target) pair of router ids.
using OspfAdjacencies = std::map<std::pair<OspfId, OspfId>, uint32_t>;

// Returns the adjacencies that both ends advertise. A transit network joins all of its routers.
OspfAdjacencies find_adjacencies(const OspfDatabase& database);

// True if an LSA's sequence number has advanced further than the change of its links explains, so
// that a link may have changed and changed back between the two snapshots.
bool has_hidden_change(const OspfDatabase& earlier, const OspfDatabase& later);

}  // namespace flowstitch::feed
