// The selected BGP route of each prefix. See docs/formats/route-table.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/batch/address_range.h"
#include "common/rows/field.h"

namespace flowstitch {

inline constexpr const char* kRouteTablesPath = "/v1/route-tables";
inline constexpr const char* kRouteRemovalPath = "/v1/route-tables/remove";
inline constexpr uint32_t kRouteFormatVersion = 1;
inline constexpr size_t kMaxRouteCount = 4'000'000;
inline constexpr size_t kMaxEncodedRouteTableBytes = size_t{60} << 20;

// Has no host bits. A prefix sorts before those that it contains.
struct __attribute__((packed)) RoutePrefix {
  uint8_t ip_version = 4;
  uint64_t high = 0;
  uint64_t low = 0;
  uint8_t length = 0;

  auto operator<=>(const RoutePrefix&) const = default;

  AddressRange get_range() const { return make_prefix_range({ip_version, high, low}, length); }
  // Always with the length.
  std::string format_prefix() const;
};

// Returns nothing if `range` is not a prefix.
std::optional<RoutePrefix> find_route_prefix(const AddressRange& range);

struct AsPath {
  std::string text;  // As bgpdump prints it, such as "64496 64500 {64501,64502}".
  uint32_t origin_as = 0;
  uint32_t neighbor_as = 0;

  bool operator==(const AsPath&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const AsPath& path) {  // NOLINT(*-identifier-naming)
    return State::combine(std::move(state), path.text, path.origin_as, path.neighbor_as);
  }
};

inline constexpr uint32_t kWithdrawnPath = UINT32_MAX;

struct Route {
  RoutePrefix prefix;
  uint32_t path_index = kWithdrawnPath;
  uint32_t community_index = 0;
};

// A whole table, or the changes from another one. Only those have withdrawn routes.
struct RouteTable {
  std::vector<Route> routes;  // Strictly ascending by prefix.
  std::vector<AsPath> paths;
  std::vector<std::string> community_sets;  // Each is a result of normalize_communities.

  size_t count_routes(uint8_t ip_version) const;
};

// Omits unused paths and sets, so equal tables give equal bytes.
std::string encode_route_table(const RouteTable& table);
// Throws InputError.
RouteTable decode_route_table(std::string_view bytes);

RouteTable compute_route_changes(const RouteTable& former, const RouteTable& current);
void apply_route_changes(const RouteTable& changes, RouteTable& table);

// Converts communities such as "64500:2 no-export 64500:1:7" to numbers, sorted and without
// repeats. Returns nothing if a word is not a standard or a large community.
std::optional<std::string> normalize_communities(std::string_view text);

// The numbers in an AS path, with those of its sets.
std::vector<uint32_t> list_path_numbers(std::string_view path);

}  // namespace flowstitch
