// Exact totals of the merged flows, by the values of a few fields. See docs/formats/index-files.md.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "collector/index/index_file.h"
#include "collector/merge/merged_epoch.h"
#include "common/base/parallel.h"
#include "common/rows/field.h"

namespace flowstitch::collector {

struct GroupTotals {
  uint64_t flow_count;
  uint64_t packets;
  uint64_t bytes;

  GroupTotals& operator+=(const GroupTotals& other) {
    flow_count += other.flow_count;
    packets += other.packets;
    bytes += other.bytes;
    return *this;
  }
};

void append_group_totals(const GroupTotals& totals, std::string& output);
// Throws CorruptDataError.
GroupTotals decode_group_totals(std::string_view value);

// The first byte of a key. The values are stored. Tables 5 to 10 lie in the flow rollup.
enum class TableId : uint8_t {
  kSources = 1,
  kSourceBounds = 2,  // By bucket, an upper bound on each total of any of its addresses.
  kDestinations = 3,
  kDestinationBounds = 4,
  kProtocols = 5,
  kSourcePorts = 6,
  kDestinationPorts = 7,
  kContexts = 8,
  // The largest prefixes by their code, and 1 if the totals are exact. Code 0 has all flows, and 1
  // if every prefix is listed.
  kSourcePrefixes = 9,
  kDestinationPrefixes = 10,
};

inline TableId get_table_id(const SortKey& key) { return static_cast<TableId>(key.high >> 56); }
inline TableId get_bounds_table(TableId addresses) {
  return addresses == TableId::kSources ? TableId::kSourceBounds : TableId::kDestinationBounds;
}

// The first value has at most 56 bits, and the others at most 16.
using RollupValues = std::array<uint64_t, 3>;

inline SortKey make_rollup_key(TableId table, const RollupValues& values) {
  return {static_cast<uint64_t>(table) << 56 | values[0], values[1] << 48 | values[2] << 32};
}
inline RollupValues get_rollup_values(const SortKey& key) {
  return {key.high << 8 >> 8, key.middle >> 48, key.middle >> 32 & UINT16_MAX};
}

// The tables of addresses are ordered by compute_bucket with kSavedBucketSeed.
inline SortKey make_address_totals_key(TableId table, uint64_t bucket,
                                       const NumericAddress& address) {
  return {make_rollup_key(table, {bucket << 8 | address.ip_version}).high, address.high,
          address.low};
}
inline NumericAddress get_key_address(const SortKey& key) {
  return {key.high & UINT8_MAX, key.middle, key.low};
}

extern const IndexKind kFlowRollup;

using FlowEntryHandler = std::function<void(const SortKey& key, const GroupTotals& totals)>;

// Both give the tables from kProtocols on, in key order, and throw Error.
void list_flow_entries(const MergedEpoch& epoch, const ThreadOptions& threads,
                       const std::stop_token& stop, const FlowEntryHandler& handle_entry);
void write_flow_rollup(const MergedEpoch& epoch, const ThreadOptions& threads,
                       const std::stop_token& stop, SortedFileWriter& writer);

}  // namespace flowstitch::collector
