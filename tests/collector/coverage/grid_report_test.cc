#include <gtest/gtest.h>

#include <cmath>

#include "collector/coverage/epoch_report.h"
#include "collector/history/history_builder.h"
#include "common/base/hash_ranges.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

// A grid of equal weights, with edge routers in two opposite corners. Every router owns the lower
// half of the hash space, and the neighbors of the last corner own the upper half too.
class GridReportTest : public testing::Test {
 protected:
  static constexpr RouterId kSide = 24;
  static constexpr RouterId kLastCorner = kSide * kSide - 1;
  static constexpr uint64_t kCornerPathCount = 8'233'430'727'600;  // 46 choose 23.

  static Topology make_grid() {
    std::vector<Link> links;
    for (RouterId router = 0; router <= kLastCorner; ++router) {
      if (router % kSide > 0) links.push_back({router, static_cast<RouterId>(router - 1)});
      if (router >= kSide) links.push_back({router, static_cast<RouterId>(router - kSide)});
    }
    return make_symmetric_topology(kLastCorner + 1, links);
  }

  GridReportTest() {
    std::vector<std::vector<RouterId>> hops(kLastCorner + 1, {kNoRouter});
    for (const Link& link : topology_.links) hops[link.source].push_back(link.target);
    for (RouterId router = 0; router <= kLastCorner; ++router) {
      const bool owns_all = std::ranges::count(hops[router], kLastCorner) > 0;
      std::vector<ContextRanges> contexts;
      for (const RouterId previous : hops[router]) {
        for (const RouterId next : hops[router]) {
          const uint64_t end = owns_all || previous == next ? kHashSpaceSize : kHashSpaceSize / 2;
          contexts.push_back({{previous, router, next}, {{0, end}}});
        }
      }
      inputs_.add_steady_manifest(router, contexts);
    }
  }

  pb::CoverageSummary compute_summary() const {
    std::vector<bool> is_edge(kLastCorner + 1);
    is_edge[0] = is_edge[kLastCorner] = true;
    const EpochSnapshot snapshot = inputs_.make_snapshot();
    HistoryBuilder builder({}, topology_, is_edge);
    return EpochReport({.router_count = kLastCorner + 1}, snapshot, builder.build_history(snapshot))
        .get_summary();
  }

  Topology topology_ = make_grid();
  EpochInputs inputs_{{}, 30'000'000, topology_};
};

TEST_F(GridReportTest, CountsTheFullAndTheLossyPathsExactly) {
  inputs_.manifests.erase(kLastCorner - 1);
  const pb::CoverageSummary summary = compute_summary();
  EXPECT_EQ(summary.path_count(), 2 * kCornerPathCount + 2);
  EXPECT_EQ(summary.full_path_count(), kCornerPathCount + 2);
  EXPECT_EQ(summary.min_listed_coverage(), 0.5);
  EXPECT_EQ(summary.gaps(0).router(), kLastCorner - 1);
  EXPECT_EQ(summary.gaps(0).path_count(), kCornerPathCount);
  EXPECT_EQ(summary.gaps(0).expected_loss(), 0.125);
}

TEST_F(GridReportTest, BoundsPathsWhoseGapsAllDiffer) {
  for (auto& [router, manifest] : inputs_.manifests) manifest.set_retained_share(0.5);
  const pb::CoverageSummary summary = compute_summary();
  EXPECT_EQ(summary.path_count(), 2 * kCornerPathCount + 2);
  EXPECT_EQ(summary.min_listed_coverage(), 0.5);
  EXPECT_EQ(summary.expected_coverage(), 0.5);
}

// Every router is an edge router, and the ingress owns all hashes of a path.
pb::CoverageSummary summarize_overflowing_ring(const PathLimits& limits, size_t thread_count) {
  constexpr RouterId kRouterCount = 61;
  std::vector<Link> links;
  for (RouterId router = 0; router < kRouterCount; ++router) {
    links.push_back({router, static_cast<RouterId>((router + 1) % kRouterCount)});
  }
  const Topology topology = make_symmetric_topology(kRouterCount, links);
  EpochInputs inputs({}, 30'000'000, topology);
  for (RouterId router = 0; router < kRouterCount; ++router) {
    std::vector<ContextRanges> contexts;
    for (const Link& link : std::ranges::equal_range(topology.links, router, {}, &Link::source)) {
      contexts.push_back({{kNoRouter, router, link.target}, get_all_hashes()});
    }
    contexts.push_back({{kNoRouter, router, kNoRouter}, get_all_hashes()});
    inputs.add_steady_manifest(router, contexts).set_retained_share(0.2 + 0.01 * router);
  }
  const EpochSnapshot snapshot = inputs.make_snapshot();
  HistoryBuilder builder({}, topology, std::vector(kRouterCount, true));
  return EpochReport(
             {.router_count = kRouterCount, .thread_count = thread_count, .path_limits = limits},
             snapshot, builder.build_history(snapshot))
      .get_summary();
}

TEST(SampledCausesTest, KeepTheBoundsAndEstimateEachGap) {
  const pb::CoverageSummary exact = summarize_overflowing_ring({}, 1);
  const PathLimits limits{.max_explained_segment_count = 60};  // Half of the paths.
  const pb::CoverageSummary sampled = summarize_overflowing_ring(limits, 1);
  EXPECT_EQ(sampled.SerializeAsString(), summarize_overflowing_ring(limits, 3).SerializeAsString());
  EXPECT_EQ(sampled.min_listed_coverage(), exact.min_listed_coverage());
  EXPECT_EQ(sampled.expected_coverage(), exact.expected_coverage());
  double explained_share = sampled.expected_coverage();
  double count_variance = 0;
  double loss_variance = 0;
  for (const pb::Gap& expected : exact.gaps()) {
    const auto gap = std::ranges::find(sampled.gaps(), expected.router(), &pb::Gap::router);
    ASSERT_NE(gap, sampled.gaps().end());
    EXPECT_EQ(expected.path_count(), 61);
    count_variance += std::pow(static_cast<double>(gap->path_count()) / 61 - 1, 2) / 61;
    loss_variance += std::pow(gap->expected_loss() / expected.expected_loss() - 1, 2) / 61;
    explained_share += gap->expected_loss();
  }
  // Drawing each of 61 paths with probability 0.5 gives a relative error of 0.13.
  EXPECT_NEAR(std::sqrt(count_variance), 0.13, 0.06);
  EXPECT_NEAR(std::sqrt(loss_variance), 0.13, 0.06);
  EXPECT_NEAR(explained_share, 1, 1e-12);
}

}  // namespace
}  // namespace flowstitch::collector
