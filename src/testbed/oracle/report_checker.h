#pragma once

#include <span>
#include <vector>

#include "testbed/oracle/oracle.h"
#include "testbed/oracle/violations.h"

namespace flowstitch::testbed {

// The counted flows of an epoch whose packets took the same paths.
struct PathTally {
  uint64_t example_flow_id = 0;
  uint32_t flow_count = 0;
  uint32_t missing_count = 0;
};

// Checks every report that a client received for one epoch: refusals are reported (promise 3),
// reports are timely and never overstate (4), and a faulty router is listed as a gap (5).
// `tallies` may be those of some egress routers only.
// Requires the flow counts of `verdict`, and adds its understatement and causes.
void check_reports(const GroundTruth& truth, size_t epoch_index,
                   std::span<const ObservedReport> reports, std::span<const PathTally> tallies,
                   size_t shard_count, EpochVerdict& verdict, Violations& violations);

}  // namespace flowstitch::testbed
