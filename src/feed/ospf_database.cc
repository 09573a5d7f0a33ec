#include "feed/ospf_database.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>
#include <vector>

#include "common/base/error.h"
#include "common/formats/json_input.h"
#include "common/formats/text.h"

namespace flowstitch::feed {
namespace {

using nlohmann::json;

constexpr int64_t kMaxAgeSeconds = 3600;
constexpr int64_t kDoNotAgeBit = 0x8000;
// FRR originates an instance for each of the neighbor, interface and address changes of one link.
constexpr size_t kMaxInstancesPerLinkChange = 3;

OspfId get_id(const json& object, const char* key) {
  return parse_ospf_id(get_json_string(object, key));
}

std::set<LsaLink> parse_router_links(const json& lsa) {
  std::set<LsaLink> links;
  for (const json& link : get_json_member(lsa, "routerLinks")) {
    const auto cost = static_cast<uint32_t>(get_json_integer(link, "tos0Metric", 0, UINT16_MAX));
    if (link.contains("networkAddress")) {
      links.insert({LsaLink::Type::kStubNetwork, get_id(link, "networkAddress"), cost});
      continue;
    }
    const bool is_transit = link.contains("designatedRouterAddress");
    links.insert({is_transit ? LsaLink::Type::kTransitNetwork : LsaLink::Type::kRouter,
                  get_id(link, is_transit ? "designatedRouterAddress" : "neighborRouterId"), cost,
                  get_id(link, "routerInterfaceAddress")});
  }
  return links;
}

std::set<LsaLink> parse_attached_routers(const json& lsa) {
  const char* key = lsa.contains("attchedRouters") ? "attchedRouters"  // FRR 8's spelling.
                                                   : "attachedRouters";
  std::set<LsaLink> links;
  for (const json& router : get_json_member(lsa, key)) {
    links.insert({LsaLink::Type::kRouter, get_id(router, "attachedRouterId")});
  }
  return links;
}

Lsa parse_lsa(const json& object, bool is_network) {
  Lsa lsa;
  const std::string_view sequence = get_json_string(object, "lsaSeqNumber");
  if (std::from_chars(sequence.begin(), sequence.end(), lsa.sequence_number, 16).ec !=
      std::errc()) {
    throw InputError("lsaSeqNumber {} is not hexadecimal", quote_text(sequence));
  }
  const int64_t age_seconds = get_json_integer(object, "lsaAge", 0, UINT16_MAX) & ~kDoNotAgeBit;
  if (age_seconds < kMaxAgeSeconds) {
    lsa.age_seconds = age_seconds;
    lsa.links = is_network ? parse_attached_routers(object) : parse_router_links(object);
  }
  return lsa;
}

void add_lsas(const json& link_states, bool is_network, OspfDatabase& database) {
  const json& areas = get_json_member(link_states, "areas");
  if (areas.size() > 1) {
    throw InputError("the OSPF database has {} areas, but only one is supported", areas.size());
  }
  for (const json& area : areas) {
    for (const json& object : area) {
      const LsaKey key{is_network, get_id(object, "linkStateId"),
                       get_id(object, "advertisingRouter")};
      database.lsas.emplace(key, parse_lsa(object, is_network));
    }
  }
}

void set_least_cost(OspfAdjacencies& costs, OspfId source, OspfId target, uint32_t cost) {
  uint32_t& least_cost = costs.try_emplace({source, target}, cost).first->second;
  least_cost = std::min(least_cost, cost);
}

// The links of `type` that router LSAs advertise, whether or not the other end agrees.
OspfAdjacencies collect_advertised_links(const OspfDatabase& database, LsaLink::Type type) {
  OspfAdjacencies costs;
  for (const auto& [key, lsa] : database.lsas) {
    if (key.is_network) continue;
    for (const LsaLink& link : lsa.links) {
      if (link.type == type) set_least_cost(costs, key.link_state_id, link.id, link.cost);
    }
  }
  return costs;
}

}  // namespace

OspfId parse_ospf_id(std::string_view text) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    throw InputError("OSPF id {} is not of the form A.B.C.D", quote_text(text));
  }
  return ntohl(address.s_addr);
}

std::string format_ospf_id(OspfId id) {
  const in_addr address{htonl(id)};
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

OspfDatabase parse_ospf_database(std::string_view router_json, std::string_view network_json) {
  const json routers = parse_json_input(router_json);
  const json networks = parse_json_input(network_json);
  OspfDatabase database{get_id(routers, "routerId")};
  add_lsas(get_json_member(routers, "routerLinkStates"), /*is_network=*/false, database);
  add_lsas(get_json_member(networks, "networkLinkStates"), /*is_network=*/true, database);
  return database;
}

OspfAdjacencies find_adjacencies(const OspfDatabase& database) {
  OspfAdjacencies adjacencies;
  const OspfAdjacencies direct_links = collect_advertised_links(database, LsaLink::Type::kRouter);
  for (const auto& [ends, cost] : direct_links) {
    if (ends.first != ends.second && direct_links.contains({ends.second, ends.first})) {
      adjacencies.emplace(ends, cost);
    }
  }
  const OspfAdjacencies transit_links =
      collect_advertised_links(database, LsaLink::Type::kTransitNetwork);
  for (const auto& [key, lsa] : database.lsas) {
    if (!key.is_network) continue;
    for (const LsaLink& source : lsa.links) {
      const auto entry_link = transit_links.find({source.id, key.link_state_id});
      if (entry_link == transit_links.end()) continue;
      for (const LsaLink& target : lsa.links) {
        if (target.id != source.id && transit_links.contains({target.id, key.link_state_id})) {
          set_least_cost(adjacencies, source.id, target.id, entry_link->second);
        }
      }
    }
  }
  return adjacencies;
}

bool has_hidden_change(const OspfDatabase& earlier, const OspfDatabase& later) {
  return std::ranges::any_of(later.lsas, [&](const auto& entry) {
    const auto& [key, lsa] = entry;
    const auto previous = earlier.lsas.find(key);
    if (previous == earlier.lsas.end()) return false;
    // Unsigned arithmetic makes a number that went backwards a large advance.
    const uint32_t instance_count = lsa.sequence_number - previous->second.sequence_number;
    std::vector<LsaLink> changed_links;
    std::ranges::set_symmetric_difference(lsa.links, previous->second.links,
                                          std::back_inserter(changed_links));
    // One instance without a change is a periodic refresh.
    return instance_count > std::max<size_t>(1, kMaxInstancesPerLinkChange * changed_links.size());
  });
}

}  // namespace flowstitch::feed
