#pragma once

#include <span>

#include "common/upload/uploader.h"
#include "common/versions/version.h"
#include "tests/simulation/checker.h"

namespace flowstitch::simulation {

// Checks that routers export and audit no standby entry that a version has not granted.
class GrantChecker {
 public:
  explicit GrantChecker(Checker& checker) : checker_(checker) {}

  // For every object that a replica has synced.
  void observe_sync(const StoredObject& object);
  // `objects` are the batches and then the manifest of one epoch of a router.
  void check_export(std::span<const UploadObject> objects,
                    const std::map<uint32_t, HashKey>& hash_keys);

 private:
  void check_record(const FlowRecord& record, const std::map<uint32_t, HashKey>& hash_keys,
                    const pb::Manifest& manifest);
  // Whether every packet of the record took an earlier route on which `version` has two owners for
  // the hash `position`.
  bool has_only_overlapping_routes(const FlowRecord& record, const Version& version,
                                   uint32_t position) const;

  Checker& checker_;
  std::map<uint32_t, VersionPointer> versions_;  // Also by their next_key_version.
};

}  // namespace flowstitch::simulation
