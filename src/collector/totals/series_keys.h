// The stored keys of series, and their names in results.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "collector/totals/series.h"
#include "common/config/deployment.h"

namespace flowstitch::collector {

// The last `size` bytes of `number`, big-endian.
std::string make_number_key(uint64_t number, size_t size);

// For links and pairs.
inline std::string make_hops_key(RouterId source, RouterId target) {
  return make_number_key(pack_hops(source, target), 4);
}
// In the table of links, it has the incomplete epochs of all links from `router`.
inline std::string make_router_key(RouterId router) { return make_number_key(router, 2); }
inline std::string make_port_key(RouterId router, std::string_view name, bool is_egress) {
  return make_router_key(router).append(name) + (is_egress ? 'e' : 'i');
}
inline std::string make_protocol_key(uint64_t protocol) { return make_number_key(protocol, 1); }
inline std::string make_service_key(uint64_t protocol, uint64_t port) {
  return make_number_key(protocol << 16 | port, 3);
}
// `code` is a result of make_prefix_code.
inline std::string make_prefix_key(uint64_t code) {
  return code >> 48 == 4 ? make_number_key(code >> 24, 4) : make_number_key(code, 7);
}

// The series whose incomplete_count applies to that of `key`.
inline std::string get_completeness_key(SeriesTable table, const std::string& key) {
  return table == kLinkSeries ? key.substr(0, 2) : key;
}

struct SeriesKind {
  const char* name;  // The value of the parameter `kind`.
  std::vector<std::string> key_columns;
};
const SeriesKind& get_series_kind(SeriesTable table);

// One value per key column. Empty for a series that results omit: the sum, a router's, or one of a
// router that `deployment` lacks.
std::vector<nlohmann::ordered_json> describe_series(const Deployment& deployment, SeriesTable table,
                                                    const std::string& key);

}  // namespace flowstitch::collector
