#pragma once

#include <set>

#include "common/storage/disk.h"
#include "tests/simulation/checker.h"

namespace flowstitch::simulation {

// Checks that no report counts a router as delivered while one of its manifests is not saved.
class ChainChecker {
 public:
  explicit ChainChecker(Checker& checker) : checker_(checker) {}

  // The router's `disk` now has all that the router has written about this manifest.
  void observe_manifest(const ObjectId& id, Disk& disk);
  // A router cannot name the manifests that a replaced disk does not know.
  void observe_router_start(RouterId router, Disk& disk);
  void check_report(const pb::CoverageSummary& summary);

 private:
  Checker& checker_;
  std::set<ObjectId> manifest_ids_;
};

}  // namespace flowstitch::simulation
