// Loads and the matrix are sums of entries, which come from a rollup or from an epoch's manifests.
// See docs/formats/index-files.md.
#pragma once

#include <functional>
#include <string_view>

#include "collector/index/sorted_file_format.h"

namespace flowstitch::collector {

// The first byte of a key. The values are stored.
enum class TrafficTable : uint8_t {
  kCountedEpochs = 1,
  kLinks = 2,
  kPorts = 3,
  kSampledEpochs = 4,
  kPairs = 5,
};

// `id` is an epoch, a router, or pack_hops of a source and a target.
inline SortKey make_traffic_key(TrafficTable table, uint64_t id) {
  return {static_cast<uint64_t>(table) << 56 | id};
}
inline TrafficTable get_traffic_table(const SortKey& key) {
  return static_cast<TrafficTable>(key.high >> 56);
}
inline uint64_t get_traffic_id(const SortKey& key) { return key.high << 8 >> 8; }

using TrafficEntryHandler = std::function<void(const SortKey& key, std::string_view value)>;

}  // namespace flowstitch::collector
