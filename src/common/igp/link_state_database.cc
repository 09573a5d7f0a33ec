#include "common/igp/link_state_database.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "common/base/error.h"
#include "common/formats/text.h"

namespace flowstitch {
namespace {

// FRR originates an instance for each of the neighbor, interface and address changes of one link.
constexpr size_t kMaxInstancesPerLinkChange = 3;

IgpId parse_system_id(std::string_view text) {
  constexpr size_t kIdDigitCount = 12;
  std::string digits(text);
  std::erase(digits, '.');
  // A NET is an area address, the system id and the selector 00.
  if (digits.size() >= kIdDigitCount + 4 && text.ends_with(".00")) {
    digits = digits.substr(digits.size() - kIdDigitCount - 2, kIdDigitCount);
  }
  IgpId id = 0;
  const char* end = digits.data() + digits.size();
  if (digits.size() != kIdDigitCount || std::from_chars(digits.data(), end, id, 16).ptr != end ||
      std::ranges::count(text, '.') == 3) {  // An IPv4 address can have 12 digits too.
    throw InputError("IS-IS system id {} is not of the form XXXX.XXXX.XXXX", quote_text(text));
  }
  return id;
}

size_t count_changes(const Lsa& earlier, const Lsa& later) {
  std::vector<LsaLink> changed_links;
  std::ranges::set_symmetric_difference(earlier.links, later.links,
                                        std::back_inserter(changed_links));
  return changed_links.size() + size_t{earlier.is_overloaded != later.is_overloaded} +
         size_t{earlier.is_border != later.is_border};
}

void set_least_cost(Adjacencies& costs, IgpId source, IgpId target, uint32_t cost) {
  uint32_t& least_cost = costs.try_emplace({source, target}, cost).first->second;
  least_cost = std::min(least_cost, cost);
}

// The links of `type` that router LSAs advertise, whether or not the other end agrees.
Adjacencies collect_advertised_links(const AreaDatabase& database, LsaLink::Type type) {
  Adjacencies costs;
  for (const auto& [key, lsa] : database.lsas) {
    if (key.is_network) continue;
    for (const LsaLink& link : lsa.links) {
      if (link.type == type) set_least_cost(costs, key.link_state_id, link.id, link.cost);
    }
  }
  return costs;
}

Adjacencies collect_adjacencies(const AreaDatabase& database, bool needs_both_ends) {
  Adjacencies adjacencies;
  const Adjacencies direct_links = collect_advertised_links(database, LsaLink::Type::kRouter);
  for (const auto& [ends, cost] : direct_links) {
    if (ends.first != ends.second &&
        (!needs_both_ends || direct_links.contains({ends.second, ends.first}))) {
      adjacencies.emplace(ends, cost);
    }
  }
  const Adjacencies transit_links =
      collect_advertised_links(database, LsaLink::Type::kTransitNetwork);
  for (const auto& [key, lsa] : database.lsas) {
    if (!key.is_network) continue;
    for (const LsaLink& source : lsa.links) {
      const auto entry_link = transit_links.find({source.id, key.link_state_id});
      if (entry_link == transit_links.end()) continue;
      for (const LsaLink& target : lsa.links) {
        if (target.id != source.id &&
            (!needs_both_ends || transit_links.contains({target.id, key.link_state_id}))) {
          set_least_cost(adjacencies, source.id, target.id, entry_link->second);
        }
      }
    }
  }
  return adjacencies;
}

}  // namespace

std::string_view get_igp_name(Igp igp) { return igp == Igp::kOspf ? "OSPF" : "IS-IS"; }

IgpId parse_router_id(Igp igp, std::string_view text) {
  if (igp == Igp::kIsis) return parse_system_id(text);
  in_addr address{};
  if (inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    throw InputError("OSPF id {} is not of the form A.B.C.D", quote_text(text));
  }
  return ntohl(address.s_addr);
}

std::string format_router_id(Igp igp, IgpId id) {
  if (igp == Igp::kIsis) {
    return fmt::format("{:04x}.{:04x}.{:04x}", id >> 32, id >> 16 & 0xFFFF, id & 0xFFFF);
  }
  return fmt::format("{}.{}.{}.{}", id >> 24, id >> 16 & 0xFF, id >> 8 & 0xFF, id & 0xFF);
}

Adjacencies find_adjacencies(const AreaDatabase& database) {
  return collect_adjacencies(database, /*needs_both_ends=*/true);
}

Adjacencies find_advertised_adjacencies(const AreaDatabase& database) {
  return collect_adjacencies(database, /*needs_both_ends=*/false);
}

int64_t count_borders(const AreaDatabase& database) {
  return std::ranges::count_if(database.lsas,
                               [](const auto& entry) { return entry.second.is_border; });
}

const Lsa* find_router_lsa(const AreaDatabase& database, IgpId router) {
  const auto lsa = database.lsas.find({false, router, router});
  return lsa != database.lsas.end() ? &lsa->second : nullptr;
}

bool has_changed_content(const AreaDatabase& earlier, const AreaDatabase& later) {
  return earlier.own_router_id != later.own_router_id ||
         earlier.has_default_route_only != later.has_default_route_only ||
         earlier.has_unequal_default_costs != later.has_unequal_default_costs ||
         !std::ranges::equal(earlier.lsas, later.lsas, [](const auto& first, const auto& second) {
           return first.first == second.first && count_changes(first.second, second.second) == 0;
         });
}

bool has_hidden_change(const AreaDatabase& earlier, const AreaDatabase& later) {
  std::set<IgpId> skipping_routers;
  for (const auto& [key, lsa] : later.lsas) {
    const auto previous = earlier.lsas.find(key);
    if (previous == earlier.lsas.end()) continue;
    // Unsigned arithmetic makes a number that went backwards a large advance.
    const uint32_t instance_count = lsa.sequence_number - previous->second.sequence_number;
    if (instance_count <= 1) continue;  // One instance without a change is a periodic refresh.
    if (instance_count > kMaxInstancesPerLinkChange * count_changes(previous->second, lsa)) {
      return true;
    }
    if (!key.is_network) skipping_routers.insert(key.link_state_id);
  }
  if (skipping_routers.size() < 2) return false;
  const Adjacencies earlier_adjacencies = find_adjacencies(earlier);
  return std::ranges::any_of(find_adjacencies(later), [&](const auto& adjacency) {
    const auto& ends = adjacency.first;
    return skipping_routers.contains(ends.first) && skipping_routers.contains(ends.second) &&
           earlier_adjacencies.contains(ends);
  });
}

}  // namespace flowstitch
