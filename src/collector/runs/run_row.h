// The rows of a run, and the orders in which it stores them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>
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

inline bool is_large_record(uint64_t flow_bytes, uint64_t added_bytes) {
  return std::max(flow_bytes, flow_bytes - added_bytes) >= kLargeFlowBytes;
}

// The values of a row that do not fit in a RunRow.
struct RowDetails {
  Counters counters;
  MergeValues merge_values{};
  std::vector<RecordPart> parts;  // Empty for a record with one part.
  uint32_t batch_ordinal = 0;
};
using DetailsPool = std::deque<RowDetails>;

// The counters of nearly all rows.
struct ShortCounters {
  // A record may begin this long before its epoch.
  static constexpr uint64_t kBiasUs = 1 << 28;

  uint32_t packets;
  uint32_t bytes;
  uint32_t biased_first_us;  // From kBiasUs before the start of the epoch.
  uint32_t duration_us;
};

// If a record represents a flow, its counters and flags are the flow's.
struct RowValues {
  union {
    ShortCounters counters;
    const RowDetails* details;  // If has_details. They also replace batch_ordinal.
  };
  uint32_t version;
  uint32_t ttl : 28;          // A result of pack_ttl, if the record has one part.
  uint32_t status : 2;        // A RecordStatus.
  uint32_t is_secondary : 1;  // Another record represents the flow.
  uint32_t has_details : 1;
  RouterId previous;
  RouterId router;
  RouterId next;
  uint8_t tcp_flags;
  uint8_t batch_ordinal;  // Among the batches of its epoch and router.

  // Returns false if the values need details. `offset_us` is from the start of the epoch.
  bool set_short_values(uint64_t packets, uint64_t bytes, uint64_t offset_us, uint64_t duration_us,
                        uint64_t ordinal) {
    const uint64_t biased_us = offset_us + ShortCounters::kBiasUs;
    counters = {static_cast<uint32_t>(packets), static_cast<uint32_t>(bytes),
                static_cast<uint32_t>(biased_us), static_cast<uint32_t>(duration_us)};
    batch_ordinal = ordinal;
    return (packets | bytes | biased_us | duration_us) >> 32 == 0 && ordinal <= UINT8_MAX;
  }
  void set_details(RowDetails added, DetailsPool& pool) {
    details = &pool.emplace_back(std::move(added));
    has_details = true;
  }
  bool is_large() const {
    return has_details
               ? is_large_record(details->counters.bytes, details->merge_values[kAddedBytes])
               : counters.bytes >= kLargeFlowBytes;
  }
};

// All bits are `condition`. The compiler cannot turn its uses into unpredictable branches.
inline uint64_t make_opaque_mask(bool condition) {
  uint64_t mask = -uint64_t{condition};
  asm("" : "+r"(mask));
  return mask;
}

// The last word of a sort key. Rows with equal keys keep the order of their batches.
inline uint64_t pack_last_key_word(uint64_t transport, uint64_t epoch_offset, bool is_reply) {
  return transport << 17 | epoch_offset << 1 | is_reply;
}

// The leading address, the peer, and a result of pack_last_key_word.
template <int kIpVersion>
struct RowKey {
  static constexpr size_t kWordCount = kIpVersion == 4 ? 2 : 5;

  static RowKey make_key(const NumericAddress& leading, const NumericAddress& peer,
                         uint64_t last_word) {
    if constexpr (kIpVersion == 4) {
      return {{leading.high | peer.high >> 32, last_word}};
    } else {
      return {{leading.high, leading.low, peer.high, peer.low, last_word}};
    }
  }
  // The least key of `conversation`.
  static RowKey make_key(const Conversation& conversation) {
    return make_key(conversation.leading, conversation.get_peer(),
                    pack_last_key_word(conversation.transport, 0, false));
  }

  void swap_addresses() {
    if constexpr (kIpVersion == 4) {
      words[0] = std::rotl(words[0], 32);
    } else {
      words = {words[2], words[3], words[0], words[1], words[4]};
    }
  }

  // Subtractions with borrow instead of branches, which would be unpredictable.
  bool operator<(const RowKey& other) const {
    const auto join = [](uint64_t high, uint64_t low) { return __uint128_t{high} << 64 | low; };
    constexpr size_t kLast = kWordCount - 1;
    bool is_less =
        join(words[kLast - 1], words[kLast]) < join(other.words[kLast - 1], other.words[kLast]);
#pragma GCC unroll 3
    for (size_t index = kLast - 1; index > 0; --index)
      is_less = join(words[index - 1], 0) < join(other.words[index - 1], is_less);
    return is_less;
  }

  bool operator==(const RowKey& other) const {
    uint64_t difference = 0;
    for (size_t index = 0; index < kWordCount; ++index)
      difference |= words[index] ^ other.words[index];
    return difference == 0;
  }

  std::array<uint64_t, kWordCount> words;
};

// One record while a run is written: 48 bytes for IPv4, and 72 for IPv6.
template <int kIpVersion>
struct RunRow {
  RowKey<kIpVersion> key;
  RowValues values;
};
static_assert(sizeof(RunRow<4>) == 48);

}  // namespace flowstitch::collector
