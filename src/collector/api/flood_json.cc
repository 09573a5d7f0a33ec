#include "collector/api/flood_json.h"

#include <nlohmann/json.hpp>

namespace flowstitch::collector {

nlohmann::ordered_json describe_floods(std::span<const FloodTotal> floods) {
  constexpr size_t kMaxListedFloodCount = 100;
  auto list = nlohmann::ordered_json::array();
  for (const FloodTotal& flood : floods.first(std::min(floods.size(), kMaxListedFloodCount))) {
    list.push_back({{"prefix", format_prefix_address(flood.prefix)},
                    {"side", flood.prefix.is_source ? "src" : "dst"},
                    {"retained_share", flood.retained_share},
                    {"refused_flow_count", flood.refused_flow_count},
                    {"refused_packet_count", flood.refused_packet_count},
                    {"refused_byte_count", flood.refused_byte_count},
                    {"router_count", flood.router_count},
                    {"epoch_count", flood.epoch_count}});
  }
  return {{"flood_prefix_count", floods.size()}, {"flood_prefixes", std::move(list)}};
}

}  // namespace flowstitch::collector
