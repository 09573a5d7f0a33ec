#include <gtest/gtest.h>

#include "tests/collector/coverage/line_network.h"

namespace flowstitch::collector {
namespace {

class PairWeightsTest : public testing::Test, protected LineNetwork {};

// Router a samples 100 local flows, 100 to b and 100 from b. Routers b and c are silent. It records
// all of the first, half of the second and none of the third.
TEST_F(PairWeightsTest, FlowsBehindASilentTransitRouterWeighThePairsOfSilentEdgeRouters) {
  add_counters({kNoRouter, 0, kNoRouter}, 0);
  add_counters({kNoRouter, 0, 1}, 0);
  pb::AuditList& list = *add_counters({1, 0, kNoRouter}, 0).mutable_audit_list();
  for (int flow = 0; flow < 300; ++flow) {
    list.add_fingerprints(flow);
    list.add_context_indexes(flow % 3);
    list.add_input_ports(0);
    list.add_ttls(64);
    list.add_levels(0);
    list.add_is_interior(true);
  }
  inputs.manifests.erase(1);
  inputs.manifests.erase(2);
  const EpochSnapshot snapshot = inputs.make_snapshot();
  const CoverageConfig config{.timing = kTiming,
                              .router_count = 3,
                              .is_edge_router = [](RouterId router, Epoch) { return router != 1; }};
  const EpochReport report(config, snapshot, history_builder.build_history(snapshot));
  EXPECT_NEAR(report.get_summary().expected_coverage(), 0.5, 0.01);
}

}  // namespace
}  // namespace flowstitch::collector
