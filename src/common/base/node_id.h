#pragma once

#include <compare>
#include <cstdint>

namespace flowstitch {

enum class Role : uint8_t { kRouter, kController, kCollector, kFeed };

// Collector `index` is replica `index % kReplicaCount` of shard `index / kReplicaCount`.
inline constexpr uint16_t kReplicaCount = 3;
inline constexpr uint16_t kQuorumSize = 2;

struct NodeId {
  Role role = Role::kRouter;
  uint16_t index = 0;  // For a router, its RouterId.

  auto operator<=>(const NodeId&) const = default;
};

}  // namespace flowstitch
