#pragma once

#include <string>

#include "common/base/node_id.h"
#include "common/base/time.h"
#include "common/protocol/retention.h"

namespace flowstitch::collector {

struct ReplicaHealth {
  uint32_t reachable_peer_count = 0;  // Of the other replicas of the shard.
  bool is_caught_up = false;
  uint64_t used_bytes = 0;
  uint64_t max_bytes = UINT64_MAX;
  std::string write_error;          // Empty unless the last write failed.
  bool hides_present = false;       // Retention is ahead of the clock, so uploads wait.
  std::string read_error;           // Empty unless an epoch has unreadable data.
  bool are_peers_upgraded = false;  // Both have named a release after 0.6.0.
  // Empty unless a call of the disk has been blocked for a long time. The replica's own thread may
  // be the blocked one, so its host sets this.
  std::string stall_error;
};

}  // namespace flowstitch::collector
