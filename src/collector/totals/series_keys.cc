#include "collector/totals/series_keys.h"

#include <nlohmann/json.hpp>

#include "collector/index/prefix_counter.h"
#include "common/flow/address.h"

namespace flowstitch::collector {
namespace {

uint64_t read_key_number(std::string_view bytes) {
  uint64_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

std::string format_prefix_key(const std::string& key) {
  const NumericAddress address = get_prefix_address(read_key_number(key) << 8 * (7 - key.size()));
  return fmt::format("{}/{}", format_ip_address(address.get_bytes(), address.ip_version),
                     address.ip_version == 4 ? kCountedIpv4PrefixLength : kCountedIpv6PrefixLength);
}

}  // namespace

std::string make_number_key(uint64_t number, size_t size) {
  const auto bytes = std::bit_cast<std::array<char, sizeof number>>(htobe64(number));
  return {bytes.end() - size, bytes.end()};
}

const SeriesKind& get_series_kind(SeriesTable table) {
  static const std::array<SeriesKind, kSeriesTableCount> kKinds = {{
      {"links", {"source", "target"}},
      {"ports", {"router", "port", "direction"}},
      {"matrix", {"source", "target"}},
      {"protocols", {"protocol"}},
      {"src_ports", {"protocol", "src_port"}},
      {"dst_ports", {"protocol", "dst_port"}},
      {"src_prefixes", {"src_prefix"}},
      {"dst_prefixes", {"dst_prefix"}},
  }};
  return kKinds[table];
}

std::vector<nlohmann::ordered_json> describe_series(const Deployment& deployment, SeriesTable table,
                                                    const std::string& key) {
  if (key.empty()) return {};
  const std::vector<RouterConfig>& routers = deployment.routers;
  const uint64_t router = read_key_number(key.substr(0, 2));
  switch (table) {
    case kLinkSeries:
    case kPairSeries: {
      const uint64_t target = read_key_number(key) & UINT16_MAX;
      if (key.size() != 4 || std::max(router, target) >= routers.size()) return {};
      return {routers[router].name, routers[target].name};
    }
    case kPortSeries:
      if (router >= routers.size()) return {};
      return {routers[router].name, key.substr(2, key.size() - 3),
              key.back() == 'e' ? "egress" : "ingress"};
    case kProtocolSeries:
      return {nlohmann::ordered_json(read_key_number(key))};
    case kSourcePortSeries:
    case kDestinationPortSeries:
      return {read_key_number(key) >> 16, read_key_number(key) & UINT16_MAX};
    case kSourcePrefixSeries:
    case kDestinationPrefixSeries:
      return {nlohmann::ordered_json(format_prefix_key(key))};
  }
  return {};
}

}  // namespace flowstitch::collector
