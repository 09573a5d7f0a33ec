// Limits the number of active versions, and with it the size of an assignment.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/versions/version.h"

namespace flowstitch::controller {

// Versions that move ranges and versions that keep them have separate quotas, so that one kind
// never waits for the other.
inline constexpr size_t kVersionQuota = 15;
// Both quotas, the oldest version, and one that ends a blocked rollout whatever the routers do.
inline constexpr size_t kMaxActiveVersionCount = 2 * kVersionQuota + 2;

struct QuotaState {
  bool is_full = false;
  // Beyond half of the quota, versions are spaced so that it lasts for a whole rollout. A burst of
  // events then delays each a little, instead of the last ones for a whole rollout.
  bool allows_version = true;
};

// For the versions whose VersionInfo.keeps_ranges is `keeps_ranges`. `active` is ascending, and
// `rollout_us` is the expected time from a version's commit until it is the oldest one.
QuotaState evaluate_quota(int64_t now_us, std::span<const VersionPointer> active, bool keeps_ranges,
                          int64_t rollout_us);

}  // namespace flowstitch::controller
