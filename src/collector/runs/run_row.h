// The rows of a run, and the orders in which it stores them.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/batch/numeric_key.h"
#include "common/flow/flow_row.h"

namespace flowstitch::collector {

// A flow's server is its endpoint with the lower port, or else with the lower address. Both
// directions of a conversation are therefore adjacent in each order.
enum class RunOrder : uint8_t {
  kByServer,    // Every row. Only this order has TTLs, parts and batches.
  kByClient,    // Every row.
  kLargeFlows,  // By server, the rows with at least kLargeFlowBytes.
};
inline constexpr std::array kRunOrders = {RunOrder::kByServer, RunOrder::kByClient,
                                          RunOrder::kLargeFlows};
inline constexpr uint64_t kLargeFlowBytes = 8'000'000;
inline constexpr NumericAddress kGreatestAddress{6, UINT64_MAX, UINT64_MAX};

// The part of the sort key that is equal for both directions and all epochs of a 5-tuple.
struct Conversation {
  NumericAddress leading;  // The client in RunOrder::kByClient, and otherwise the server.
  uint64_t peer_high = 0;
  uint64_t peer_low = 0;
  uint64_t transport = 0;  // A result of pack_transport.

  auto operator<=>(const Conversation&) const = default;
  NumericAddress get_peer() const { return {leading.ip_version, peer_high, peer_low}; }
};

inline uint64_t pack_transport(uint64_t server_port, uint64_t protocol, uint64_t client_port) {
  return server_port << 24 | protocol << 16 | client_port;
}
inline uint16_t get_server_port(uint64_t transport) { return transport >> 24; }
inline uint8_t get_protocol(uint64_t transport) { return transport >> 16; }
inline uint16_t get_client_port(uint64_t transport) { return transport; }

// Whether the source of `key` is its server.
inline bool is_reply(const NumericKey& key) {
  return key.src_port != key.dst_port ? key.src_port < key.dst_port : key.source < key.destination;
}

inline Conversation make_conversation(const NumericKey& key, RunOrder order) {
  const bool is_source_leading = is_reply(key) != (order == RunOrder::kByClient);
  const std::array addresses = {&key.destination, &key.source};
  const NumericAddress& peer = *addresses[!is_source_leading];
  return {*addresses[is_source_leading], peer.high, peer.low,
          pack_transport(std::min(key.src_port, key.dst_port), key.protocol,
                         std::max(key.src_port, key.dst_port))};
}

// How a record differs from the flow that its row holds. Differences wrap around. All are 0 for a
// flow with one record that counts in full, and for a duplicate.
enum MergeValue {
  kAddedPackets,
  kAddedBytes,
  kEarlierFirstUs,
  kLaterLastUs,
  kToggledFlags,
  kUnprovenBytes,
  kRemovedPackets,  // Of the record's packets. For a duplicate, its merged packets instead.
  kRemovedBytes,
  kMergeValueCount,
};
using MergeValues = std::array<uint64_t, kMergeValueCount>;

inline Counters get_record_counters(const Counters& flow, const MergeValues& values) {
  return {flow.packets - values[kAddedPackets], flow.bytes - values[kAddedBytes],
          static_cast<int64_t>(flow.first_us + values[kEarlierFirstUs]),
          static_cast<int64_t>(flow.last_us - values[kLaterLastUs])};
}

struct RowDetails {
  MergeValues merge_values{};
  std::vector<RecordPart> parts;  // Empty for a record with one part.
};

// One record. If it represents a flow, the counters and flags are the flow's.
struct RunRow {
  Conversation conversation;
  Counters counters;
  std::unique_ptr<RowDetails> details;  // Null if it would have its default value.
  uint32_t version = 0;
  uint32_t ttl = 0;            // A result of pack_ttl, if the record has one part.
  uint32_t batch_ordinal = 0;  // Among the batches of its epoch and router.
  Context context;
  uint16_t epoch_offset = 0;  // From the run's first epoch.
  uint8_t tcp_flags = 0;
  RecordStatus status = RecordStatus::kUnique;
  bool is_reply = false;
  bool is_secondary = false;  // Another record represents the flow.

  // The last word of the sort key. Rows with equal keys keep the order of their batches.
  uint64_t get_last_key_word() const {
    return conversation.transport << 17 | uint64_t{epoch_offset} << 1 | is_reply;
  }
};

// Sorts pointers to `rows` into `output`, which has the same size. Stable.
void sort_run_rows(std::span<RunRow> rows, std::span<RunRow*> output);

}  // namespace flowstitch::collector
