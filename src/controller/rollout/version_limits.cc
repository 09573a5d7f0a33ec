#include "controller/rollout/version_limits.h"

#include "common/base/elapsed.h"

namespace flowstitch::controller {

QuotaState evaluate_quota(int64_t now_us, std::span<const VersionPointer> active, bool keeps_ranges,
                          int64_t rollout_us) {
  constexpr int64_t kSpacedCount = kVersionQuota / 2;
  size_t count = 0;
  int64_t last_commit_us = 0;
  for (size_t index = 1; index < active.size(); ++index) {
    const pb::VersionInfo& info = active[index]->get_info();
    if (info.keeps_ranges() != keeps_ranges) continue;
    ++count;
    last_commit_us = info.commit_us();
  }
  if (count >= kVersionQuota) return {.is_full = true, .allows_version = false};
  return {.allows_version = count < kVersionQuota - kSpacedCount ||
                            has_elapsed(now_us, last_commit_us, rollout_us / kSpacedCount)};
}

}  // namespace flowstitch::controller
