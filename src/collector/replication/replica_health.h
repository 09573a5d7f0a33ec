#pragma once

#include <array>
#include <string>

#include "common/base/node_id.h"

namespace flowstitch::collector {

struct ReplicaHealth {
  bool is_caught_up = false;
  std::string write_error;  // Empty unless the last write failed.
  uint64_t used_bytes = 0;
  // By replica of the shard: the time of its last message, or 0.
  std::array<int64_t, kReplicaCount> last_contact_us{};
};

}  // namespace flowstitch::collector
