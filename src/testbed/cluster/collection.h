// Turns the results of a run's hosts into one verdict.
#pragma once

#include "testbed/cluster/summary.h"

namespace flowstitch::testbed {

OracleOptions make_oracle_options(const Scenario& scenario, const TestbedOptions& options);

// With `is_complete`, the first of `hosts` must be the observer, and they must have all parts of
// the sample. Otherwise the verdict has only the hosts' failures and the sums of their parts.
RunSummary summarize_run(const GroundTruth& truth, const TestbedOptions& options,
                         std::vector<HostResult> hosts, bool is_complete);

// Finds the result of every host of a prepared run under `directories`, writes summary.json and
// prints the table. Throws InputError for invalid input, and Error if a promise was broken or a
// host has no usable result.
void collect_run(TestbedOptions options, std::span<const std::string> directories);

}  // namespace flowstitch::testbed
