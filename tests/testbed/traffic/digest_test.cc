// A scenario file keeps its traffic in later releases. The digests are those of release 0.6.0.
#include <gtest/gtest.h>

#include "tests/testbed/traffic/replay_support.h"

namespace flowstitch::testbed {
namespace {

uint64_t compute_truth_digest(const GroundTruth& truth) {
  uint64_t digest = 0;
  for (size_t index = 0; index < truth.get_scenario().epoch_count; ++index) {
    truth.get_traffic().visit_flows(index, [&](uint64_t flow_id) {
      const TrafficFlow flow = truth.get_traffic().get_flow(flow_id);
      const Counters counters = truth.count_packets(flow, index);
      const std::string key = describe_flow_key(truth.get_traffic().get_key(flow_id));
      uint64_t hash = std::accumulate(key.begin(), key.end(), uint64_t{index}, derive_random);
      for (const uint64_t value :
           {counters.packets, counters.bytes, static_cast<uint64_t>(counters.first_us),
            static_cast<uint64_t>(counters.last_us)}) {
        hash = derive_random(hash, value);
      }
      for (const RouterPath& path : truth.list_paths(flow, index, index)) {
        hash = derive_random(hash, hash_path(path));
      }
      digest += hash;
    });
  }
  return digest;
}

void expect_digests(const Scenario& scenario, uint64_t truth_digest, uint64_t replay_digest) {
  const GroundTruth truth(scenario);
  EXPECT_EQ(compute_truth_digest(truth), truth_digest);
  for (const size_t worker_count : {size_t{1}, size_t{3}, scenario.topology.get_router_count()}) {
    EXPECT_EQ(compute_replay_digest(truth, worker_count), replay_digest) << worker_count;
  }
}

TEST(ReleasedTraffic, GridWithConvergenceAndPolicies) {
  expect_digests(make_grid_scenario(1), 13726801673137129724U, 3275763607973806809U);
}

TEST(ReleasedTraffic, GridWithPrefixes) {
  Scenario scenario = make_grid_scenario(2);
  scenario.prefix_count = 5000;
  scenario.long_lived_share = 0.6;
  expect_digests(scenario, 16741430229582558722U, 1303715908326287691U);
}

TEST(ReleasedTraffic, GridWithIdealForwarding) {
  Scenario scenario = make_grid_scenario(3);
  scenario.detour_share = scenario.discard_share = scenario.reentry_share = 0;
  scenario.path_delay_us = 0;
  scenario.convergence_delay = {};
  expect_digests(scenario, 13381158100456799817U, 17472161230218680923U);
}

}  // namespace
}  // namespace flowstitch::testbed
