// Random route tables, and longest-prefix matching by trying each length.
#pragma once

#include <fmt/format.h>

#include <map>
#include <random>

#include "common/bgp/route_table.h"

namespace flowstitch {

using RouteTexts = std::pair<AsPath, std::string>;  // With the communities.
using RouteMap = std::map<RoutePrefix, RouteTexts>;

inline RoutePrefix make_route_prefix(const NumericAddress& address, uint32_t length) {
  return find_route_prefix(make_prefix_range(address, length)).value();
}

inline RouteTexts draw_route_texts(std::mt19937_64& random) {
  const auto neighbor = static_cast<uint32_t>(1 + random() % 4);
  const auto origin = static_cast<uint32_t>(64500 + random() % 20);
  return {{fmt::format("{} {}", neighbor, origin), origin, neighbor},
          random() % 3 == 0 ? "" : fmt::format("{}:{}", neighbor, random() % 3)};
}

// One of the 2,048 first addresses of 10.0.0.0/8 or 2001:db8::/32.
inline NumericAddress draw_routed_address(std::mt19937_64& random) {
  const uint64_t host = random() % 2048;
  return random() % 2 == 0 ? NumericAddress{4, (10 << 24 | host) << 32}
                           : NumericAddress{6, uint64_t{0x20010db8} << 32, host};
}

// Adds, replaces or withdraws routes, many of which are nested.
inline void change_routes(std::mt19937_64& random, size_t change_count, RouteMap& routes) {
  for (size_t index = 0; index < change_count; ++index) {
    const NumericAddress address = draw_routed_address(random);
    const RoutePrefix prefix =
        make_route_prefix(address, get_address_bit_count(address.ip_version) - random() % 10);
    if (routes.erase(prefix) == 0 || random() % 3 == 0) routes[prefix] = draw_route_texts(random);
  }
}

inline const RouteMap::value_type* find_longest_match(const RouteMap& routes,
                                                      const NumericAddress& address) {
  for (uint32_t length = get_address_bit_count(address.ip_version) + 1; length-- > 0;) {
    if (const auto route = routes.find(make_route_prefix(address, length)); route != routes.end())
      return &*route;
  }
  return nullptr;
}

inline RouteTable make_route_table(const RouteMap& routes) {
  RouteTable table;
  for (uint32_t index = 0; const auto& [prefix, texts] : routes) {
    table.routes.push_back({prefix, index, index});
    table.paths.push_back(texts.first);
    table.community_sets.push_back(texts.second);
    ++index;
  }
  return table;
}

inline RouteMap make_route_map(const RouteTable& table) {
  RouteMap routes;
  for (const auto& [prefix, path_index, community_index] : table.routes) {
    routes[prefix] = {table.paths.at(path_index), table.community_sets.at(community_index)};
  }
  return routes;
}

}  // namespace flowstitch
