// Where the hosts' time went in each phase of an epoch's close.
#pragma once

#include <nlohmann/json.hpp>

#include "testbed/cluster/host_result.h"

namespace flowstitch::testbed {

// The `timeline` of an epoch in summary.json. See docs/testbed.md.
nlohmann::ordered_json describe_timeline(const Scenario& scenario,
                                         std::span<const HostResult> hosts, size_t epoch_index,
                                         const EpochTimeline& timeline);

}  // namespace flowstitch::testbed
