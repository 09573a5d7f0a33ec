// The immutable objects that collectors store.
#pragma once

#include <compare>
#include <cstdint>

#include "common/base/shared_bytes.h"
#include "common/base/time.h"

namespace flowstitch {

// The values are stored. Each comment names the only role that may upload the kind.
enum class ObjectKind : uint8_t {
  kBatch = 1,             // Router.
  kManifest = 2,          // Router.
  kRoutingHistory = 3,    // Feed.
  kVersion = 4,           // Controller.
  kFence = 5,             // Collector.
  kCustomer = 6,          // Collector.
  kBillingTotals = 7,     // Collector.
  kMisdatedList = 8,      // Collector, up to release 0.6.0.
  kBillingBallot = 9,     // Collector.
  kBillingPart = 10,      // Collector.
  kExpiry = 11,           // Collector.
  kEdgeSample = 12,       // Router.
  kRouteTable = 13,       // Collector.
  kLongTermTotals = 14,   // Collector.
  kRevisionEntry = 15,    // Collector of shard 0.
  kRevisionBallot = 16,   // Collector of shard 0.
  kRevisionContent = 17,  // Collector of shard 0.
};

// Lower epoch numbers are not periods of time but partitions that are exempt from retention:
// kPermanentEpoch for settings, and one per day (its number since 1970) for billing totals. Those
// from kFirstTotalsPartition on hold long-term totals, which have a retention of their own.
inline constexpr Epoch kFirstTotalsPartition = 60'000;
inline constexpr Epoch kFirstTimedEpoch = 100'000;
inline constexpr Epoch kPermanentEpoch = 0;

struct ObjectId {
  Epoch epoch = 0;
  ObjectKind kind = ObjectKind::kBatch;
  uint16_t source = 0;       // NodeId::index of the writer; for a router, its RouterId.
  uint64_t incarnation = 0;  // Distinguishes the writer's process starts.
  uint32_t sequence = 0;

  auto operator<=>(const ObjectId&) const = default;
};

struct StoredObject {
  ObjectId id;
  SharedBytes content;
};

}  // namespace flowstitch
