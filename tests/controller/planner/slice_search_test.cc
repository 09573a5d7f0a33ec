// The first-order search and its masks, without the simplex solver that refines small plans.
#include <gtest/gtest.h>

#include <map>

#include "controller/planner/level_plan.h"
#include "controller/planner/online_planner.h"
#include "controller/planner/slice_masks.h"
#include "controller/planner/slice_plan.h"
#include "tests/controller/planner/reference_evaluation.h"

namespace flowstitch::controller {
namespace {

constexpr ThreadOptions kMaskThreads{.thread_count = 3};

std::vector<HashRanges> draw_ranges(size_t list_count, uint64_t bound_spacing) {
  std::mt19937 random(5);
  std::vector<HashRanges> lists(list_count);
  for (HashRanges& ranges : lists) {
    for (size_t index = random() % 5; index > 0; --index) {
      const uint64_t begin = random() / bound_spacing * bound_spacing;
      const uint64_t width = (1 + random() / 4 / bound_spacing) * bound_spacing;
      ranges.push_back({begin, std::min(begin + width, kHashSpaceSize)});
    }
    ranges = normalize_ranges(ranges);
  }
  return lists;
}

TEST(SliceGroup, ConvertsRangesToMasksAndBackWithoutLoss) {
  const std::vector<HashRanges> expected = draw_ranges(300, 1);
  const std::vector<SliceGroup> groups = SliceGroup::list_groups(expected, kMaskThreads);
  ASSERT_GT(groups.size(), 2);
  std::vector<HashRanges> actual(expected.size());
  std::vector<double> shares(expected.size());
  for (const SliceGroup& group : groups) {
    const SliceMasks masks = group.compute_masks(expected, kMaskThreads);
    for (size_t index = 0; index < masks.size(); ++index) {
      group.append_ranges(masks[index], actual[index]);
      shares[index] += group.compute_share(masks[index]);
    }
  }
  EXPECT_EQ(actual, expected);
  for (size_t index = 0; index < shares.size(); ++index) {
    EXPECT_EQ(shares[index], compute_hash_share(expected[index]));
  }
}

TEST(SliceGroup, RoundsToTheSlicesWhoseMiddleHashIsOwned) {
  constexpr uint64_t kSliceSize = kHashSpaceSize / kSliceCount;
  const std::vector<HashRanges> lists = draw_ranges(10'000, kSliceSize / 4);
  const SliceMasks masks = round_to_slices(lists, kMaskThreads);
  for (size_t index = 0; index < lists.size(); ++index) {
    for (int slice = 0; slice < kSliceCount; ++slice) {
      ASSERT_EQ(masks[index].has_slice(slice),
                contains_hash(lists[index], slice * kSliceSize + kSliceSize / 2));
    }
  }
}

// With several threads, the search runs in parallel, because it has a deadline that never expires.
RangeAssignment solve_by_slices(const PlanInput& input, int thread_count) {
  RouteCache routes(thread_count);
  const ContextGraph& graph = routes.get_graph(input);
  EXPECT_EQ(graph.get_threads().thread_count, thread_count);
  const SolveClock clock([](double) { return [] { return false; }; });
  const PlanningProblem problem(graph, input, {}, {}, clock.get_deadline());
  const VertexLevels levels =
      solve_levels(problem, make_steady_cost_model(problem), OrderScope::kRouted, {}, {});
  return list_ranges(
      graph,
      solve_slices(problem, clock, routes, compute_level_ranges(problem, levels), false).ranges);
}

TEST(SliceSearch, NearlyReachesTheSimplexSolver) {
  for (uint32_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    const TestNetwork network = make_network({.site_count = 20, .chord_count = 3 * seed}, seed);
    Planner planner;
    const PlanInput input = make_plan_input(planner, network, kTightBudget);
    const PlanEvaluation expected = planner.solve(input).evaluation;
    const PlanEvaluation actual = evaluate_by_enumeration(network, solve_by_slices(input, 1));
    EXPECT_FALSE(actual.has_overlap);
    EXPECT_LE(std::ranges::max(actual.router_loads), kTightBudget + 0.01);
    EXPECT_GT(actual.min_coverage, expected.min_coverage - 0.03);
    EXPECT_GT(actual.total_coverage, expected.total_coverage - 0.02);
  }
}

TEST(SliceSearch, ConcurrentWorkersKeepPatternsDisjointAndWithinTheBudgets) {
  const TestNetwork network = make_network({.site_count = 130, .chord_count = 110}, 1);
  Planner planner;
  const PlanInput input = make_plan_input(planner, network, kTightBudget);
  const PlanEvaluation actual = evaluate_by_enumeration(network, solve_by_slices(input, 3));
  EXPECT_FALSE(actual.has_overlap);
  EXPECT_LE(std::ranges::max(actual.router_loads), kTightBudget + 0.01);
  const PlanEvaluation levels =
      planner.solve(input, [](double) { return [] { return true; }; }).evaluation;
  EXPECT_GT(actual.min_coverage, levels.min_coverage + 0.1);
}

// The budgets have doubled since the plan was made, so a search would fill many of its gaps.
TEST(SliceSearch, RemovalOfOverlapsChangesOnlyTheHashesThatOverlap) {
  const TestNetwork base = make_network({.site_count = 20, .chord_count = 8}, 3);
  Planner planner;
  const RangeAssignment current = solve_by_slices(make_plan_input(planner, base, kTightBudget), 1);
  const auto index_by_context = [](const RangeAssignment& assignment) {
    std::map<Context, HashRanges> ranges;
    for (const ContextRanges& entry : assignment) ranges[entry.context] = entry.ranges;
    return ranges;
  };
  std::map<Context, HashRanges> before = index_by_context(current);
  uint64_t gained_count = 0;
  for (size_t link = 0; link < base.topology.links.size(); link += 3) {
    const TestNetwork network = fail_link(base, link);
    const PlanInput input = make_plan_input(planner, network, 2 * kTightBudget);
    OnlinePlanner online({}, input.routers.size(), input.edge_routers, network.demands);
    online.set_topology(network.topology);
    const RangeAssignment repaired =
        online.remove_overlaps({input, make_steady_forecast(input), current, current}).assignment;
    EXPECT_FALSE(evaluate_by_enumeration(network, repaired).has_overlap);
    std::map<Context, HashRanges> after = index_by_context(repaired);
    HashRanges overlapping;
    HashRanges changed;
    visit_paths(network, [&](const std::vector<Context>& path, double) {
      HashRanges covered;
      for (const Context& context : path) {
        overlapping = unite_ranges(overlapping, intersect_ranges(covered, before[context]));
        covered = unite_ranges(covered, before[context]);
        const HashRanges gained = subtract_ranges(after[context], before[context]);
        gained_count += count_hashes(gained);
        changed = unite_ranges(unite_ranges(changed, gained),
                               subtract_ranges(before[context], after[context]));
      }
    });
    EXPECT_EQ(subtract_ranges(changed, overlapping), HashRanges()) << link;
  }
  EXPECT_GT(gained_count, 0);
}

}  // namespace
}  // namespace flowstitch::controller
