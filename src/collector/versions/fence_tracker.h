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
  // make a fence refuse records.
  bool set_oldest_version(const pb::VersionInfo& info, int64_t time_us);

  uint32_t get_oldest_version() const { return oldest_version_; }

  // `active` is ascending, and the result of a quorum read that began in `epoch`.
  std::vector<StoredObject> list_fences(std::span<const VersionPointer> active, Epoch epoch) const;
  // The same for a later read. Lists only fences that refuse records, and none unless `active`
  // has every version that was in force in `epoch`.
  std::vector<StoredObject> list_past_fences(std::span<const VersionPointer> active,
                                             Epoch epoch) const;

 private:
  struct Takeover {
    uint32_t version = 0;  // As in VersionInfo.takeover_versions.
    int64_t time_us = 0;   // Since when the other routers have recorded the moved ranges.
  };

  Timing timing_;
  uint32_t oldest_version_ = 0;
  int64_t oldest_version_us_ = 0;           // Since when no earlier version has been in force.
  std::map<uint32_t, Takeover> takeovers_;  // By fenced router.
};

}  // namespace flowstitch::collector
