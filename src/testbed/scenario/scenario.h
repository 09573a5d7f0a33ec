// A scenario file: a network, its traffic and what happens to both. See docs/testbed.md.
// Times in a scenario count from the start of its first epoch.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/topology/topology.h"

namespace flowstitch::testbed {

enum class ProcessRole : uint8_t { kEtcd, kCollector, kController, kFeed, kRouter };
inline constexpr size_t kProcessRoleCount = 5;

const char* get_role_name(ProcessRole role);

struct ProcessId {
  ProcessRole role = ProcessRole::kRouter;
  uint16_t index = 0;  // For a router, its RouterId.

  auto operator<=>(const ProcessId&) const = default;
};

// The controller that leads when a fault begins.
inline constexpr ProcessId kLeaderProcess = {ProcessRole::kController, 0xFFFF};
inline constexpr ProcessId kFeedProcess = {ProcessRole::kFeed, 0};

// The half-open interval [begin_us, end_us).
struct TimeSpan {
  int64_t begin_us = 0;
  int64_t end_us = 0;

  // Negative for the intersection of disjoint spans.
  int64_t get_length_us() const { return end_us - begin_us; }
  bool contains(int64_t time_us) const { return begin_us <= time_us && time_us < end_us; }
  TimeSpan intersect(const TimeSpan& other) const {
    return {std::max(begin_us, other.begin_us), std::min(end_us, other.end_us)};
  }
};

// The bounds of a uniformly distributed delay.
struct DelayRange {
  int64_t min_us = 0;
  int64_t max_us = 0;

  // Maps `fraction` / 2^64 to [min_us, max_us].
  int64_t select_delay_us(uint64_t fraction) const;
};

// The independent random choices that a scenario's seed determines.
enum class RandomStream : uint8_t {
  kFlows,
  kKeys,
  kPolicies,
  kWaypoints,
  kConvergence,
  kFeed,
  kPrefixes,
  kDemandFactors,
  kFloods
};

enum class LinkChangeKind : uint8_t { kDown, kUp, kWeight };
enum class FloodPattern : uint8_t { kSpoofed, kScan };
enum class FaultKind : uint8_t { kKill, kWipe, kPause, kPartition };

// The values of an event's `kind` key.
const char* get_kind_name(LinkChangeKind kind);
const char* get_kind_name(FaultKind kind);

struct Scenario {
  struct LinkChange {
    int64_t time_us = 0;
    LinkChangeKind kind = LinkChangeKind::kDown;
    RouterId source = 0;
    RouterId target = 0;
    uint32_t weight = 0;

    void apply_to(Topology& topology) const;
  };

  struct Surge {
    TimeSpan span;
    RouterId source = kNoRouter;  // kNoRouter matches every router.
    RouterId target = kNoRouter;
    double factor = 1;
  };

  // IPv4 flows of one packet.
  struct Flood {
    static constexpr int kMinPrefixLength = 2;
    // The addresses and ports of a longer prefix are too few to give each flow its own key.
    static constexpr int kMaxScanPrefixLength = 22;

    TimeSpan span;
    RouterId source = kNoRouter;  // kNoRouter stands for all edge routers, in equal shares.
    RouterId target = 0;
    double flows_per_second = 0;
    FloodPattern pattern = FloodPattern::kSpoofed;
    int prefix_length = 32;  // Of the destinations.
    bool is_ipv6 = false;    // The bits that prefix_length leaves are then the last of the address.
  };

  struct Fault {
    TimeSpan span;
    FaultKind kind = FaultKind::kKill;
    ProcessId process;
  };

  // Site i consists of replica i of every shard, controller i and etcd member i.
  struct SiteFault {
    TimeSpan span;
    FaultKind kind = FaultKind::kKill;  // Not kWipe.
    uint16_t site_index = 0;            // Below kReplicaCount.
  };

  uint64_t seed = 0;
  int64_t epoch_us = 0;
  size_t epoch_count = 0;
  Topology topology;
  std::vector<Demand> demands;
  std::vector<uint32_t> record_budgets;  // Indexed by RouterId.

  double ipv6_share = 0.2;
  double long_lived_share = 0.3;
  double mean_packets_per_flow = 8;
  double detour_share = 0;
  double discard_share = 0;
  double reentry_share = 0;
  uint32_t prefix_count = 0;      // If 0, destination addresses are independent of egress routers.
  double busy_address_share = 0;  // Requires prefix_count.
  double bidirectional_share = 0;
  double burstiness = 0;  // This and the next are standard deviations of a logarithm.
  double drift_per_epoch = 0;
  uint16_t edge_port_count = 1;  // Of each router.
  std::string capture_path;      // If set, this file's packets replace the synthetic traffic.

  DelayRange assignment_delay;
  DelayRange convergence_delay;
  int64_t path_delay_us = 0;
  int64_t feed_time_error_us = 0;
  int64_t clock_skew_us = 0;
  std::map<ProcessId, int64_t> clock_offsets_us;  // Overrides, which may exceed clock_skew_us.

  std::vector<LinkChange> link_changes;  // In time order, as are the faults.
  std::vector<Surge> surges;
  std::vector<Flood> floods;
  std::vector<Fault> faults;
  std::vector<SiteFault> site_faults;

  int64_t get_duration_us() const { return epoch_us * static_cast<int64_t>(epoch_count); }
  TimeSpan get_epoch_span(size_t epoch_index) const {
    const int64_t begin_us = epoch_us * static_cast<int64_t>(epoch_index);
    return {begin_us, begin_us + epoch_us};
  }
  // A packet that enters at these times and does not loop is within the run by every router's
  // clock.
  TimeSpan get_traffic_span() const {
    return {clock_skew_us + 1, get_duration_us() - clock_skew_us - path_delay_us};
  }
  // Those that are killed or paused at some time of the epoch.
  std::set<RouterId> list_down_routers(size_t epoch_index) const;
  // Those that the demands name, ascending.
  std::vector<RouterId> list_edge_routers() const;
  // Each flow_count is per second.
  std::vector<Demand> list_flood_demands(const Flood& flood) const;

  // The bounds that the nodes are given. Without link delays, they keep the default path delay.
  Timing get_timing() const;
  // Every router adopts a link change within this time of the time that the feed states for it.
  int64_t get_history_error_us() const {
    return std::max(feed_time_error_us, convergence_delay.max_us);
  }
  // When the feed learns of link_changes[change_index], unless it learns of an earlier one later.
  int64_t get_detection_time_us(size_t change_index) const;
  uint64_t derive_seed(RandomStream stream) const;
  int64_t get_clock_offset_us(ProcessId process) const;
  // The topology after the first `change_count` link changes.
  Topology build_topology(size_t change_count) const;
  // As in an event's `node` key, such as "router:NAME" or "collector:1".
  std::string format_process(ProcessId process) const;
};

// kNoRouter matches every router.
inline bool matches_pair(const Demand& demand, RouterId source, RouterId target) {
  return (source == kNoRouter || source == demand.source) &&
         (target == kNoRouter || target == demand.target);
}

// Throws InputError.
Scenario load_scenario(const std::string& path);

}  // namespace flowstitch::testbed
