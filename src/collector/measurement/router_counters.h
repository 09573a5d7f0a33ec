// The exact packet and byte counters of one epoch. They include traffic that no table recorded.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "collector/measurement/measured_manifest.h"
#include "common/base/context.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

struct TrafficCount {
  uint64_t packets = 0;
  uint64_t bytes = 0;

  bool operator==(const TrafficCount&) const = default;
  TrafficCount& operator+=(const TrafficCount& other) {
    packets += other.packets;
    bytes += other.bytes;
    return *this;
  }
};

struct ContextCount {
  TrafficCount traffic;
  uint64_t boundary_packet_count = 0;  // Those that a neighbor may not count in this epoch.
};

struct PortCount {
  TrafficCount ingress;  // From outside into the network.
  TrafficCount egress;
  // As in RouterCounters, but for this port, whose counter may work while no process runs.
  int64_t counted_us = 0;
  bool is_complete = false;
};

// See LinkReading in manifest.proto.
struct LinkCount {
  TrafficCount sent;
  TrafficCount received;
  uint64_t sent_compared_count = 0;
  uint64_t received_compared_count = 0;
};

using LinkCounts = std::map<RouterId, LinkCount>;  // By neighbor.

// Sums over all processes of one router, strictly within the epoch by the router's clock.
struct RouterCounters {
  // The time in which a process ran without capture drops. It is 0 without a manifest, and for a
  // manifest of release 0.3.0 or earlier.
  int64_t counted_us = 0;
  bool is_complete = false;  // counted_us is the whole epoch, and the clock was within its bound.
  std::map<Context, ContextCount> contexts;
  std::map<std::string, PortCount> ports;  // The named external ports.
  // Bytes from outside within clock_error + path_delay before the epoch, and within clock_error
  // after it. Empty if unknown.
  std::optional<uint64_t> preceding_byte_count;
  std::optional<uint64_t> following_byte_count;
  std::optional<LinkCounts> link_readings;  // Empty unless a complete manifest has them.
  // By how much the counted time of its processes with traffic exceeds the epoch. It is positive
  // if a clock may have stepped back, but not if two hosts recorded this epoch at the same time.
  int64_t repeated_us = 0;
};

// Returns counters.link_readings or, without them, the sums of counters.contexts.
LinkCounts get_link_counts(const RouterCounters& counters);

// At least `configured_count`, and enough for every router that has a manifest in `snapshot`. With
// it, saved results stay right when this collector learns of a router that has been added.
size_t count_epoch_routers(const EpochSnapshot& snapshot, size_t configured_count);

// Indexed by RouterId. Every shard has all manifests, so `snapshot` may come from any shard.
std::vector<RouterCounters> read_router_counters(const Timing& timing,
                                                 const EpochSnapshot& snapshot,
                                                 size_t router_count);
std::vector<RouterCounters> read_router_counters(const Timing& timing,
                                                 std::span<const DecodedManifest> manifests,
                                                 size_t router_count);

}  // namespace flowstitch::collector
