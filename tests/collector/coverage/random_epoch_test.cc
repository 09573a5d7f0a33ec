#include <gtest/gtest.h>

#include "collector/coverage/epoch_report.h"
#include "collector/history/history_builder.h"
#include "common/base/hash_ranges.h"
#include "tests/collector/coverage/reference_coverage.h"

namespace flowstitch::collector {
namespace {

// The epoch is so short that the reference can try every microsecond.
constexpr int64_t kEpochUs = 40;
constexpr size_t kRouterCount = 6;
constexpr uint64_t kSliceCount = 8;

class RandomEpoch {
 public:
  RandomEpoch(uint32_t seed, size_t event_count)
      : random_(seed),
        topology_(make_random_topology(kRouterCount, random_)),
        is_edge_(make_random_edge_flags(kRouterCount, random_)),
        inputs_({kEpochUs, draw_below(2), draw_below(2)}, kFirstTimedEpoch, topology_) {
    add_events(event_count);
    for (RouterId router = 0; router < kRouterCount; ++router) {
      const int64_t fault = draw_below(12);
      const int64_t restart_us = fault == 0 ? draw_below(kEpochUs) : kEpochUs;
      if (fault != 1) add_manifest(router, 0, restart_us);
      if (fault == 0) add_manifest(router, restart_us, kEpochUs);
    }
  }

  void check_report(std::set<double>& seen_coverages) const {
    const EpochSnapshot snapshot = inputs_.make_snapshot();
    HistoryBuilder builder(inputs_.timing, topology_, is_edge_);
    const EpochReport report(
        {.timing = inputs_.timing, .router_count = kRouterCount, .thread_count = 2}, snapshot,
        builder.build_history(snapshot));
    const EpochReport bounded(
        {.timing = inputs_.timing, .router_count = kRouterCount, .max_exact_class_count = 0},
        snapshot, builder.build_history(snapshot));
    std::set<RouterPath> paths;
    double min_coverage = 1;
    std::map<std::pair<uint32_t, pb::Gap::Reason>, uint64_t> lossy_path_counts;
    PathEvaluator evaluator(report.get_recordings());
    for (const RouterId egress : report.get_edge_routers()) {
      std::map<RouterId, std::optional<double>> pair_coverages;
      report.visit_paths(egress, [&](const RoutedPath& routed_path, double coverage) {
        const RouterPath path(routed_path.routers.begin(), routed_path.routers.end());
        EXPECT_TRUE(paths.insert(path).second);
        const double expected = ReferenceCoverage(inputs_, list_path_contexts(path))
                                    .compute_coverage(window_starts_.at(path));
        EXPECT_NEAR(coverage, expected, 1e-12) << testing::PrintToString(path);
        EXPECT_EQ(coverage == 1, expected == 1);
        min_coverage = std::min(min_coverage, coverage);
        pair_coverages[path[0]] = std::min(pair_coverages[path[0]].value_or(1), coverage);
        seen_coverages.insert(coverage);
        for (const PathLoss& loss : evaluator.evaluate_path(routed_path).losses) {
          const pb::Gap gap = loss.gap_index == kUnassignedGapIndex
                                  ? make_gap(kNoRouter, pb::Gap::UNASSIGNED)
                                  : report.get_recordings().gaps[loss.gap_index];
          ++lossy_path_counts[{gap.router(), gap.reason()}];
        }
      });
      for (const RouterId ingress : report.get_edge_routers()) {
        EXPECT_EQ(report.get_pair_coverage(ingress, egress), pair_coverages[ingress]);
        EXPECT_LE(bounded.get_pair_coverage(ingress, egress).value_or(0),
                  pair_coverages[ingress].value_or(0) + 1e-12);
      }
    }
    const pb::CoverageSummary& summary = report.get_summary();
    EXPECT_EQ(paths.size(), window_starts_.size());
    EXPECT_EQ(summary.path_count(), paths.size());
    EXPECT_EQ(summary.min_listed_coverage(), min_coverage);
    EXPECT_EQ(bounded.get_summary().path_count(), paths.size());
    EXPECT_EQ(bounded.get_summary().min_listed_coverage() == 1, min_coverage == 1);
    for (const pb::Gap& gap : summary.gaps()) {
      EXPECT_EQ(gap.path_count(), (lossy_path_counts[{gap.router(), gap.reason()}]));
    }
    for (const pb::CoverageSummary& checked : {summary, bounded.get_summary()}) {
      double explained_share = checked.expected_coverage();
      for (const pb::Gap& gap : checked.gaps()) explained_share += gap.expected_loss();
      EXPECT_NEAR(explained_share, paths.empty() ? 0 : 1, 1e-9);
    }
  }

 private:
  int64_t draw_below(int64_t limit) { return static_cast<int64_t>(random_() % limit); }

  void add_events(size_t event_count) {
    const int64_t guard_us = inputs_.timing.get_guard_us();
    std::multiset<int64_t> times_us;
    while (times_us.size() < event_count)
      times_us.insert(draw_below(kEpochUs + 2 * guard_us) - guard_us);
    int64_t begin_us = -guard_us;
    const auto end_period = [&](int64_t end_us) {
      for (const RouterPath& path : list_reference_paths(topology_, is_edge_)) {
        for (const Context& context : list_path_contexts(path)) contexts_.insert(context);
        for (int64_t time_us = begin_us - guard_us; time_us <= end_us; ++time_us) {
          window_starts_[path].insert(inputs_.start_us +
                                      std::clamp<int64_t>(time_us, 0, kEpochUs - 1));
        }
      }
      begin_us = end_us;
    };
    for (const int64_t time_us : times_us) {
      end_period(time_us);
      const Link link = make_random_link(kRouterCount, random_);
      inputs_.add_link_event(time_us, link);
      topology_.set_link(link);
      topology_.set_link({link.target, link.source, link.weight, link.is_up});
    }
    end_period(kEpochUs + guard_us);
  }

  std::vector<ContextRanges> draw_assignment(RouterId router) {
    constexpr uint64_t kWidth = kHashSpaceSize / kSliceCount;
    const int64_t density = 2 + draw_below(8);
    std::vector<ContextRanges> assignment;
    for (const Context& context : contexts_) {
      if (context.router != router || draw_below(10) == 0) continue;
      HashRanges ranges;
      for (uint64_t slice = 0; slice < kSliceCount; ++slice) {
        const uint64_t offset = draw_below(30) == 0 ? draw_below(kWidth) : 0;
        if (draw_below(density) > 0)
          ranges.push_back({slice * kWidth + offset, (slice + 1) * kWidth});
      }
      assignment.push_back({context, normalize_ranges(ranges)});
    }
    return assignment;
  }

  // Successive versions overlap, abut or leave a gap.
  void add_manifest(RouterId router, int64_t first_us, int64_t last_us) {
    pb::Manifest& manifest = inputs_.add_manifest(router);
    if (draw_below(3) == 0) manifest.set_retained_share(0.3 * static_cast<double>(draw_below(4)));
    if (draw_below(6) == 0) {
      const int64_t drop_us = draw_below(kEpochUs - 2);
      inputs_.add_drop(manifest, drop_us, drop_us + 1 + draw_below(2));
    }
    for (int64_t begin_us = first_us, end_us = 0; std::max(begin_us, end_us) < last_us;) {
      end_us = std::min(begin_us + 6 + draw_below(kEpochUs), last_us);
      inputs_.add_period(manifest, manifest.periods_size() + 1, begin_us, end_us,
                         draw_assignment(router));
      begin_us = end_us + 1 - draw_below(7);
    }
  }

  std::mt19937 random_;
  Topology topology_;
  std::vector<bool> is_edge_;
  EpochInputs inputs_;
  std::set<Context> contexts_;
  std::map<RouterPath, std::set<int64_t>> window_starts_;
};

TEST(RandomEpochTest, MatchesTheReferenceOnEveryPath) {
  std::set<double> coverages;
  for (uint32_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomEpoch(seed, seed % 6).check_report(coverages);
  }
  EXPECT_TRUE(coverages.contains(0) && coverages.contains(1) && coverages.size() > 100);
}

TEST(RandomEpochTest, MatchesTheReferenceWithHundredsOfRoutingStates) {
  std::set<double> coverages;
  for (uint32_t seed = 0; seed < 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomEpoch(seed, 300).check_report(coverages);
  }
}

}  // namespace
}  // namespace flowstitch::collector
