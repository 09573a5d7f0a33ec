#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "collector/coverage/epoch_report.h"
#include "collector/history/history_builder.h"
#include "common/base/hash_ranges.h"
#include "tests/support/epoch_inputs.h"

namespace flowstitch::collector {
namespace {

Topology make_grid(RouterId side) {
  std::vector<Link> links;
  for (RouterId router = 0; router < side * side; ++router) {
    if (router % side > 0) links.push_back({router, static_cast<RouterId>(router - 1)});
    if (router >= side) links.push_back({router, static_cast<RouterId>(router - side)});
  }
  return make_symmetric_topology(size_t{side} * side, links);
}

// The neighbors of each router, and kNoRouter.
std::vector<std::vector<RouterId>> list_hops(const Topology& topology) {
  std::vector<std::vector<RouterId>> hops(topology.get_router_count(), {kNoRouter});
  for (const Link& link : topology.links) hops[link.source].push_back(link.target);
  return hops;
}

std::unique_ptr<EpochReport> compute_corner_report(const Topology& grid,
                                                   const EpochInputs& inputs) {
  std::vector<bool> is_edge(grid.get_router_count());
  is_edge.front() = is_edge.back() = true;
  const EpochSnapshot snapshot = inputs.make_snapshot();
  HistoryBuilder builder({}, grid, is_edge);
  return std::make_unique<EpochReport>(CoverageConfig{.router_count = is_edge.size()}, snapshot,
                                       builder.build_history(snapshot));
}

// A grid of equal weights, with edge routers in two opposite corners. Every router owns the lower
// half of the hash space, and the neighbors of the last corner own the upper half too.
class GridReportTest : public testing::Test {
 protected:
  static constexpr RouterId kSide = 24;
  static constexpr RouterId kLastCorner = kSide * kSide - 1;
  static constexpr uint64_t kCornerPathCount = 8'233'430'727'600;  // 46 choose 23.

  GridReportTest() {
    const auto hops = list_hops(topology_);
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
    return compute_corner_report(topology_, inputs_)->get_summary();
  }

  Topology topology_ = make_grid(kSide);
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

// Expected failure: bug 1015 in docs/known-issues.md. The 705,432 paths between two corners have
// overlapping ranges with different retained shares, so they exceed the limit of exact classes.
TEST(OverflowingGridTest, APairsBoundIsThatOfItsWorstPath) {
  constexpr uint64_t kSliceCount = 64;
  constexpr uint64_t kSliceSize = kHashSpaceSize / kSliceCount;
  const Topology grid = make_grid(12);
  const auto hops = list_hops(grid);
  EpochInputs inputs({}, 30'000'000, grid);
  std::mt19937 random(1);
  for (RouterId router = 0; router < hops.size(); ++router) {
    std::vector<ContextRanges> contexts;
    for (const RouterId previous : hops[router]) {
      for (const RouterId next : hops[router]) {
        const uint64_t begin = random() % (kSliceCount - 3) * kSliceSize;
        contexts.push_back({{previous, router, next}, {{begin, begin + 4 * kSliceSize}}});
      }
    }
    inputs.add_steady_manifest(router, contexts).set_retained_share(0.5 + router % 7 / 16.0);
  }
  const auto report = compute_corner_report(grid, inputs);
  const auto egress = static_cast<RouterId>(hops.size() - 1);
  double worst_coverage = 0;
  visit_selected_paths(report->get_paths(), {.ingress = 0, .egress = egress, .limit = 1},
                       [&](const RoutedPath&, double coverage) { worst_coverage = coverage; });
  const double bound = report->get_paths().get_pair_coverage(0, egress).value_or(0);
  EXPECT_GT(bound, 0);
  EXPECT_LE(bound, worst_coverage);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(bound, worst_coverage - 0.005), "worst_coverage");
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
    // Four standard deviations, so that no single gap is far off.
    EXPECT_NEAR(static_cast<double>(gap->path_count()) / 61, 1, 0.52);
    EXPECT_NEAR(gap->expected_loss() / expected.expected_loss(), 1, 0.52);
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
