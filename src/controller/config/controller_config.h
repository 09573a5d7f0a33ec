#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <vector>

#include "common/base/elapsed.h"
#include "common/base/shard_layout.h"
#include "common/base/time.h"
#include "common/topology/topology.h"
#include "controller/planner/planner.h"

namespace flowstitch::controller {

struct ControllerConfig {
  uint16_t index = 0;
  uint16_t controller_count = 3;
  uint64_t incarnation = 0;  // The start time of the process.
  Timing timing;
  ShardLayout shards;
  Topology topology;                     // Applies until the feed reports.
  std::vector<uint32_t> record_budgets;  // Indexed by RouterId.
  std::vector<RouterId> edge_routers;    // Ascending and not empty.
  std::set<RouterId> retired_routers;    // They own no range and need not acknowledge anything.
  std::vector<Demand> demands;           // A prior; may be empty.
  PlannerOptions planner;

  // A router is fenced after this many epochs without a report or a manifest. 0 never fences.
  uint32_t fence_after_epochs = 3;
  // Delays each version so that its cutover falls on an epoch boundary, where a move records no
  // flow a second time. Off because a surge then overflows tables for the rest of its epoch. Turn
  // it on to miss fewer bytes with ample budgets. See journal/version-timing.md.
  bool cuts_over_at_epoch_boundaries = false;
  // Routers hold standby entries, which versions grant retroactively. See journal/standby.md.
  bool uses_standby = true;

  RouterId get_router_count() const { return static_cast<RouterId>(record_budgets.size()); }

  // A cutover that lies far ahead was chosen by a wrong clock, and counts as past.
  int64_t get_credible_cutover_us(int64_t now_us, int64_t cutover_us) const {
    return cutover_us > now_us + timing.epoch_us + 2 * kSecondUs ? 0 : cutover_us;
  }

  // A version that takes longer cannot help in the epoch for which it was planned.
  int64_t get_acknowledgement_timeout_us() const {
    return std::max(timing.epoch_us / 2, 2 * kSecondUs);
  }

  // etcd grants no lease shorter than 2 s.
  int64_t get_lease_seconds() const {
    constexpr int64_t kLeasesPerEpoch = 20;
    constexpr int64_t kMaxLeaseSeconds = 5;
    return std::clamp<int64_t>(timing.epoch_us / kLeasesPerEpoch / kSecondUs, 2, kMaxLeaseSeconds);
  }
};

}  // namespace flowstitch::controller
