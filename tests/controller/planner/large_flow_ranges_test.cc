#include "controller/planner/large_flow_ranges.h"

#include <gtest/gtest.h>

#include "common/base/hash_ranges.h"
#include "controller/planner/overlap.h"
#include "controller/planner/route_cache.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {
namespace {

class LargeFlowRangesTest : public testing::TestWithParam<uint32_t> {
 protected:
  // Each egress context owns a prefix of the hash space.
  LargeFlowRangesTest() {
    for (ContextId id = 0; id < graph_.get_routed_count(); ++id) {
      if (graph_.get_context(id).next == kNoRouter)
        ranges_[id] = {{0, kHashSpaceSize / (2 + graph_.get_router(id) % 3)}};
    }
  }

  RangesByContext assign_ranges() const {
    return index_ranges(graph_,
                        assign_large_flow_ranges(graph_, list_ranges(graph_, ranges_), modes_));
  }

  TestNetwork network_ = make_network(GetParam() % 2 == 0 ? kMesh : kHierarchy, GetParam());
  RouteCache routes_;
  const ContextGraph& graph_ =
      routes_.get_graph(network_.topology, {list_edge_routers(network_.demands)});
  RangesByContext ranges_{graph_.get_context_count()};
  std::vector<RouterMode> modes_{graph_.get_router_count(), RouterMode::kActive};
};

TEST_P(LargeFlowRangesTest, GivesIngressContextsTheUnownedHashesWithoutOverlap) {
  const RangesByContext added = assign_ranges();
  for (ContextId id = 0; id < graph_.get_routed_count(); ++id) {
    EXPECT_EQ(intersect_ranges(ranges_[id], added[id]), HashRanges());
    if (graph_.get_context(id).previous == kNoRouter) {
      EXPECT_EQ(subtract_ranges({{kHashSpaceSize / 2, kHashSpaceSize}}, added[id]), HashRanges());
    }
    ranges_[id] = unite_ranges(ranges_[id], added[id]);
  }
  EXPECT_FALSE(has_overlap(graph_, ranges_));
}

TEST_P(LargeFlowRangesTest, GivesInactiveRoutersNothing) {
  for (size_t router = 0; router < modes_.size(); router += 2)
    modes_[router] = router % 4 == 0 ? RouterMode::kFrozen : RouterMode::kExcluded;
  const RangesByContext added = assign_ranges();
  for (ContextId id = 0; id < graph_.get_routed_count(); ++id) {
    EXPECT_TRUE(added[id].empty() || modes_[graph_.get_router(id)] == RouterMode::kActive);
    ranges_[id] = unite_ranges(ranges_[id], added[id]);
  }
  EXPECT_FALSE(has_overlap(graph_, ranges_));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeFlowRangesTest, testing::Range(0U, 4U));

}  // namespace
}  // namespace flowstitch::controller
