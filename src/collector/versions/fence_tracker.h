#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "common/protocol/object.h"
#include "common/versions/version.h"

namespace flowstitch::collector {

// Derives the fences of an epoch from the versions in force. See docs/formats/fence.md.
class FenceTracker {
 public:
  explicit FenceTracker(const Timing& timing) : timing_(timing) {}

  // All routers have recorded `info` or a later version since `time_us`. Returns true if that may
  // make a fence complete.
  bool set_oldest_version(const pb::VersionInfo& info, int64_t time_us);

  uint32_t get_oldest_version() const { return oldest_version_; }

  // `active` is ascending, and the result of a quorum read that began in `epoch`.
  std::vector<ObjectId> list_fences(std::span<const VersionPointer> active, Epoch epoch) const;
  // The same for a later read. Lists only complete fences, and none unless `active` has every
  // version that was in force in `epoch`.
  std::vector<ObjectId> list_past_fences(std::span<const VersionPointer> active, Epoch epoch) const;

 private:
  Timing timing_;
  uint32_t oldest_version_ = 0;
  int64_t oldest_version_us_ = 0;  // Since when no earlier version has been in force.
  // By fenced router, since when the other routers have recorded its ranges.
  std::map<uint32_t, int64_t> takeover_times_us_;
};

}  // namespace flowstitch::collector
