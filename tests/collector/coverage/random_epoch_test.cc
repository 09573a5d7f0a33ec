#include <gtest/gtest.h>

#include <numeric>

#include "collector/coverage/epoch_report.h"
#include "collector/coverage/path_losses.h"
#include "collector/coverage/path_selection.h"
#include "collector/history/history_builder.h"
#include "common/base/hash_ranges.h"
#include "tests/collector/coverage/reference_coverage.h"

namespace flowstitch::collector {
namespace {

// The epoch is so short that the reference can try every microsecond.
constexpr int64_t kEpochUs = 40;
constexpr size_t kRouterCount = 6;
constexpr uint64_t kSliceCount = 8;

constexpr double kShareRounding = 1e-9;

using GapKey = std::pair<uint32_t, pb::Gap::Reason>;

struct ListedPath {
  RouterPath routers;
  double coverage = 0;

  bool operator==(const ListedPath&) const = default;
};

std::vector<ListedPath> list_paths(const EpochReport& report, const PathSelection& selection) {
  std::vector<ListedPath> paths;
  visit_selected_paths(report.get_paths(), selection, [&](const RoutedPath& path, double coverage) {
    paths.push_back({{path.routers.begin(), path.routers.end()}, coverage});
  });
  return paths;
}

void check_explained_loss(const pb::CoverageSummary& summary) {
  double explained_share = summary.expected_coverage();
  for (const pb::Gap& gap : summary.gaps()) explained_share += gap.expected_loss();
  EXPECT_NEAR(explained_share, summary.path_count() == 0 ? 0 : 1, 1e-9);
}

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

  std::unique_ptr<EpochReport> compute_report(const PathLimits& limits = {}) const {
    const EpochSnapshot snapshot = inputs_.make_snapshot();
    HistoryBuilder builder(inputs_.timing, topology_, is_edge_);
    const CoverageConfig config{.timing = inputs_.timing,
                                .router_count = kRouterCount,
                                .thread_count = 2,
                                .path_limits = limits};
    return std::make_unique<EpochReport>(config, snapshot, builder.build_history(snapshot));
  }

  void check_report(std::set<double>& seen_coverages) const {
    const auto report = compute_report();
    const ListedPaths& listed = report->get_paths();
    std::set<RouterPath> paths;
    std::map<std::pair<RouterId, RouterId>, std::vector<double>> pair_coverages;
    std::map<GapKey, uint64_t> lossy_path_counts;
    PathEvaluator evaluator(listed.get_index());
    LossFinder loss_finder(listed.get_index());
    visit_selected_paths(listed, {}, [&](const RoutedPath& routed_path, double coverage) {
      const RouterPath path(routed_path.routers.begin(), routed_path.routers.end());
      SCOPED_TRACE(testing::PrintToString(path));
      EXPECT_TRUE(paths.insert(path).second);
      check_path(listed.get_index(), routed_path, coverage);
      pair_coverages[{path.front(), path.back()}].push_back(coverage);
      seen_coverages.insert(coverage);
      const PathCoverage evaluation = evaluator.evaluate_path(routed_path);
      EXPECT_EQ(evaluation.coverage, coverage);
      double explained_share = coverage;
      for (const PathLoss& loss :
           loss_finder.find_path_losses(routed_path, evaluation.worst_time)) {
        explained_share += loss.share;
        const pb::Gap gap = loss.gap_index == listed.get_index().get_unassigned_gap_index()
                                ? make_gap(kNoRouter, pb::Gap::UNASSIGNED)
                                : report->get_recordings().gaps[loss.gap_index];
        EXPECT_TRUE(gap.router() == kNoRouter || std::ranges::count(path, gap.router()) == 1);
        EXPECT_GT(loss.share, 0);
        ++lossy_path_counts[{gap.router(), gap.reason()}];
      }
      EXPECT_NEAR(explained_share, 1, 1e-12);
    });
    double min_coverage = 1;
    double mean_sum = 0;
    uint64_t full_path_count = 0;
    for (const RouterId egress : report->get_edge_routers()) {
      for (const RouterId ingress : report->get_edge_routers()) {
        const auto entry = pair_coverages.find({ingress, egress});
        if (entry == pair_coverages.end()) {
          EXPECT_EQ(listed.get_pair_coverage(ingress, egress), std::nullopt);
          continue;
        }
        const std::vector<double>& coverages = entry->second;
        EXPECT_EQ(listed.get_pair_coverage(ingress, egress), std::ranges::min(coverages));
        min_coverage = std::min(min_coverage, std::ranges::min(coverages));
        mean_sum += std::reduce(coverages.begin(), coverages.end()) / coverages.size();
        full_path_count += std::ranges::count(coverages, 1.0);
      }
    }
    const pb::CoverageSummary& summary = report->get_summary();
    EXPECT_EQ(paths.size(), window_starts_.size());
    EXPECT_EQ(summary.path_count(), paths.size());
    EXPECT_EQ(summary.full_path_count(), full_path_count);
    EXPECT_EQ(summary.min_listed_coverage(), min_coverage);
    EXPECT_NEAR(summary.expected_coverage() * pair_coverages.size(), mean_sum, 1e-9);
    for (const pb::Gap& gap : summary.gaps()) {
      EXPECT_EQ(gap.path_count(), (lossy_path_counts[{gap.router(), gap.reason()}]));
    }
    check_explained_loss(summary);
  }

  // Without exact classes, a pair's bound lies between its coverage and the least weight of each
  // hash on any of its paths at any time.
  void check_classes() const {
    const auto report = compute_report();
    const auto classified = compute_report({.max_suffix_count = 0});
    const auto bounded = compute_report({.max_suffix_count = 0, .max_exact_class_count = 0});
    std::map<std::pair<RouterId, RouterId>, std::vector<RouterPath>> pair_paths;
    for (const auto& [path, starts] : window_starts_) {
      pair_paths[{path.front(), path.back()}].push_back(path);
    }
    for (const auto& [pair, paths] : pair_paths) {
      const auto [ingress, egress] = pair;
      const double coverage = report->get_paths().get_pair_coverage(ingress, egress).value_or(-1);
      EXPECT_EQ(classified->get_paths().get_pair_coverage(ingress, egress), coverage);
      const double bound = bounded->get_paths().get_pair_coverage(ingress, egress).value_or(-1);
      EXPECT_LE(bound, coverage);
      EXPECT_EQ(bound == 1, coverage == 1);
      EXPECT_GE(bound, compute_common_coverage(paths) - kShareRounding);
    }
    const pb::CoverageSummary& summary = report->get_summary();
    EXPECT_NEAR(classified->get_summary().expected_coverage(), summary.expected_coverage(), 1e-12);
    EXPECT_EQ(classified->get_summary().full_path_count(), summary.full_path_count());
    EXPECT_LE(bounded->get_summary().expected_coverage(), summary.expected_coverage() + 1e-12);
    EXPECT_LE(bounded->get_summary().full_path_count(), summary.full_path_count());
    for (const EpochReport* checked : {classified.get(), bounded.get()}) {
      EXPECT_EQ(checked->get_summary().path_count(), summary.path_count());
      check_explained_loss(checked->get_summary());
    }
  }

  // Adds the paths that the revision after a late manifest has evaluated, and all of its paths.
  void check_late_manifest(double& evaluated_count, double& path_count) {
    EpochInputs early_inputs = inputs_;
    early_inputs.manifests.erase(draw_below(kRouterCount));
    const PathTotals totals = check_revision(early_inputs);
    evaluated_count += totals.evaluated_path_count;
    path_count += totals.path_count;
  }

  // The earlier revision has only the first manifest of each restarted router.
  void check_late_restart_manifests() {
    EpochInputs early_inputs = inputs_;
    auto& manifests = early_inputs.manifests;
    manifests.erase(draw_below(kRouterCount));
    for (RouterId router = 0; router < kRouterCount; ++router) {
      if (manifests.count(router) > 1) manifests.erase(std::prev(manifests.upper_bound(router)));
    }
    check_revision(early_inputs);
  }

  // A revision of the report of `early_inputs` must equal a report without a predecessor.
  PathTotals check_revision(const EpochInputs& early_inputs) const {
    const EpochSnapshot early_snapshot = early_inputs.make_snapshot();
    const EpochSnapshot snapshot = inputs_.make_snapshot();
    HistoryBuilder builder(inputs_.timing, topology_, is_edge_);
    const EpochHistoryPointer history = builder.build_history(snapshot);
    const CoverageConfig config{.timing = inputs_.timing,
                                .router_count = kRouterCount,
                                .path_limits = {.max_explained_segment_count = 50}};
    const EpochReport early(config, early_snapshot, history);
    const EpochReport revised(config, snapshot, history, nullptr, &early);
    EXPECT_EQ(revised.get_summary().SerializeAsString(),
              EpochReport(config, snapshot, history).get_summary().SerializeAsString());
    return revised.get_paths().get_totals();
  }

  void check_selections() {
    const auto report = compute_report();
    const std::vector<RouterId>& edges = report->get_edge_routers();
    const std::vector<ListedPath> all_paths = list_paths(*report, {});
    for (int count = 0; count < 10 && !all_paths.empty(); ++count) {
      PathSelection selection;
      if (draw_below(3) == 0) selection.ingress = edges[draw_below(std::ssize(edges))];
      if (draw_below(3) == 0) selection.egress = edges[draw_below(std::ssize(edges))];
      if (draw_below(2) == 0) selection.router = draw_below(kRouterCount);
      if (draw_below(2) == 0)
        selection.below = all_paths[draw_below(std::ssize(all_paths))].coverage;
      if (draw_below(2) == 0) selection.limit = 1 + draw_below(8);
      std::vector<ListedPath> expected = all_paths;
      std::erase_if(expected, [&](const ListedPath& path) {
        const RouterPath& routers = path.routers;
        return selection.ingress.value_or(routers.front()) != routers.front() ||
               selection.egress.value_or(routers.back()) != routers.back() ||
               std::ranges::count(routers, selection.router.value_or(routers.front())) == 0 ||
               path.coverage >= selection.below.value_or(2);
      });
      if (selection.limit) {
        std::ranges::stable_sort(expected, {}, &ListedPath::coverage);
        expected.resize(std::min(expected.size(), *selection.limit));
      }
      EXPECT_EQ(list_paths(*report, selection), expected);
    }
  }

 private:
  void check_path(const ContextIndex& index, const RoutedPath& routed_path, double coverage) const {
    const RouterPath path(routed_path.routers.begin(), routed_path.routers.end());
    const ReferenceCoverage reference(inputs_, list_path_contexts(path));
    const std::set<int64_t>& starts_us = window_starts_.at(path);
    const double expected = reference.compute_coverage(starts_us);
    EXPECT_NEAR(coverage, expected, kShareRounding);
    EXPECT_LE(coverage, expected + 1e-15);
    EXPECT_EQ(coverage == 1, expected == 1);
    EXPECT_GE(coverage, reference.compute_constant_coverage(starts_us) - kShareRounding);
    const HashRanges uncovered = find_uncovered_ranges(index, routed_path);
    for (const uint64_t hash : reference.list_first_hashes()) {
      EXPECT_EQ(contains_hash(uncovered, hash),
                reference.compute_least_weight(hash, starts_us) == 0);
    }
  }

  double compute_common_coverage(const std::vector<RouterPath>& paths) const {
    std::vector<ReferenceCoverage> references;
    std::set<uint64_t> bounds = {kHashSpaceSize};
    for (const RouterPath& path : paths) {
      bounds.merge(references.emplace_back(inputs_, list_path_contexts(path)).list_first_hashes());
    }
    double coverage = 0;
    for (auto hash = bounds.begin(); *hash < kHashSpaceSize; ++hash) {
      double weight = 1;
      for (size_t index = 0; index < paths.size() && weight > 0; ++index) {
        weight = std::min(
            weight, references[index].compute_least_weight(*hash, window_starts_.at(paths[index])));
      }
      coverage += weight * static_cast<double>(*std::next(hash) - *hash) / kHashSpaceSize;
    }
    return coverage;
  }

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

TEST(RandomEpochTest, ClassesOfPathsGiveValidBounds) {
  for (uint32_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomEpoch(seed, seed % 6).check_classes();
  }
}

TEST(RandomEpochTest, ALateManifestRepeatsOnlyItsRoutersPaths) {
  double evaluated_count = 0;
  double path_count = 0;
  for (uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomEpoch(seed, seed % 6).check_late_manifest(evaluated_count, path_count);
  }
  EXPECT_LT(evaluated_count, path_count / 2);  // A path has about two of the six routers.
}

TEST(RandomEpochTest, ARestartedRoutersSecondManifestRevisesItsPaths) {
  for (uint32_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomEpoch(seed, seed % 6).check_late_restart_manifests();
  }
}

TEST(RandomEpochTest, SelectsTheSamePathsAsAFilter) {
  for (uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomEpoch(seed, seed % 6).check_selections();
  }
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
