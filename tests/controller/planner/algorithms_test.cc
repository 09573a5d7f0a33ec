// Compares the planner's building blocks with simple or independent implementations.
#include <gtest/gtest.h>

#include <ClpSimplex.hpp>
#include <map>
#include <set>

#include "controller/planner/closure.h"
#include "controller/planner/linear_program.h"
#include "controller/planner/pricing.h"
#include "controller/planner/route_cache.h"
#include "tests/controller/planner/coverage_bound.h"

namespace flowstitch::controller {
namespace {

// The greatest value of `compute_weight` over all subsets of `element_count` elements.
template <typename WeightFunction>
double maximize_over_subsets(uint32_t element_count, const WeightFunction& compute_weight) {
  double best_weight = 0;
  for (uint32_t subset = 0; subset < 1U << element_count; ++subset) {
    best_weight = std::max(best_weight, compute_weight(subset));
  }
  return best_weight;
}

uint32_t convert_to_subset(const std::vector<uint32_t>& elements) {
  uint32_t subset = 0;
  for (const uint32_t element : elements) subset |= 1U << element;
  return subset;
}

TEST(ClosureSolver, MatchesExhaustiveSearch) {
  constexpr uint32_t kVertexCount = 9;
  std::mt19937 random(1);
  const auto draw_vertex = [&] { return static_cast<uint32_t>(random() % kVertexCount); };
  ClosureSolver solver;
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<double> weights(kVertexCount);
    for (double& weight : weights) weight = static_cast<double>(random() % 21) - 10;
    std::vector<ClosureArc> arcs(random() % 16);
    for (ClosureArc& arc : arcs) {
      arc = {draw_vertex(), draw_vertex()};
      if (random() % 2 == 0) arc.penalty = static_cast<double>(random() % 8);
    }
    const auto compute_weight = [&](uint32_t subset) {
      double sum = 0;
      for (uint32_t vertex = 0; vertex < kVertexCount; ++vertex) {
        sum += (subset >> vertex & 1) * weights[vertex];
      }
      for (const ClosureArc& arc : arcs) {
        if ((subset >> arc.tail & 1) > (subset >> arc.head & 1)) sum -= arc.penalty;
      }
      return sum;
    };
    ASSERT_EQ(compute_weight(convert_to_subset(solver.find_closure(weights, arcs))),
              maximize_over_subsets(kVertexCount, compute_weight));
  }
}

TEST(LocalSearch, FindsIndependentSetsThatAreNearlyAlwaysOptimal) {
  constexpr uint32_t kContextCount = 12;
  std::mt19937 random(2);
  int optimal_count = 0;
  for (int trial = 0; trial < 100; ++trial) {
    std::vector<Pattern> conflicts(kContextCount);
    std::vector<float> weights;
    for (ContextId id = 0; id < kContextCount; ++id) {
      weights.push_back(static_cast<float>(random() % 50) - 5);
      for (ContextId other = 0; other < id; ++other) {
        if (random() % 3 != 0) continue;
        conflicts[id].push_back(other);
        conflicts[other].push_back(id);
      }
    }
    const auto compute_weight = [&](uint32_t subset) {
      double sum = 0;
      for (ContextId id = 0; id < kContextCount; ++id) {
        if ((subset >> id & 1) == 0) continue;
        if ((subset & convert_to_subset(conflicts[id])) != 0) return -1.0;
        sum += weights[id];
      }
      return sum;
    };
    const double weight = compute_weight(convert_to_subset(
        improve_pattern(ConflictGraph(conflicts), weights, Pattern{0, 1, 2}, 100'000, trial)));
    ASSERT_GT(weight, 0);
    optimal_count += weight == maximize_over_subsets(kContextCount, compute_weight);
  }
  EXPECT_GE(optimal_count, 95);
}

void expect_exact_conflicts(const TestNetwork& network) {
  Planner planner;
  RouteCache routes(/*thread_count=*/3);
  const ContextGraph& graph = routes.get_graph(make_plan_input(planner, network, 1));
  std::vector<std::set<ContextId>> expected(graph.get_routed_count());
  visit_paths(network, [&](const std::vector<Context>& path, double) {
    for (const Context& first : path) {
      for (const Context& second : path) {
        if (first != second)
          expected.at(graph.find_context(first)).insert(graph.find_context(second));
      }
    }
  });
  const auto expect_lists = [&](const ConflictGraph& conflicts, ContextId id_step) {
    for (ContextId id = 0; id < expected.size(); id += id_step) {
      Pattern actual(conflicts[id].begin(), conflicts[id].end());
      std::ranges::sort(actual);
      ASSERT_EQ(actual, std::vector(expected[id].begin(), expected[id].end()));
    }
  };
  Pattern some_ids;
  for (ContextId id = 0; id < expected.size(); id += 7) some_ids.push_back(id);
  expect_lists(*routes.get_some_conflicts(some_ids), 7);
  expect_lists(*routes.get_conflicts({}), 1);
}

TEST(ConflictGraph, HasExactlyThePairsThatShareAPath) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    TestNetwork network = make_network({.site_count = 14,
                                        .chord_count = 6,
                                        .edge_router_count = seed % 2 * size_t{6},
                                        .max_weight = 3},
                                       seed);
    network.topology.links[seed].weight += 2;  // In one direction only.
    expect_exact_conflicts(network);
  }
}

// With overloaded routers, a part of a route need not be a route.
TEST(ConflictGraph, IsExactWithOverloadedRouters) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    TestNetwork network = make_network({.site_count = 14, .chord_count = 9, .max_weight = 3}, seed);
    for (Link& link : network.topology.links)
      link.is_source_overloaded = link.source % 5 == seed % 5;
    expect_exact_conflicts(network);
  }
}

TEST(ConflictGraph, IsExactWithMoreThan64TargetsAndNeighborsOnSeveralThreads) {
  expect_exact_conflicts(
      make_network({.site_count = 2, .plane_count = 2, .edge_router_count = 150}, 1));
  expect_exact_conflicts(make_network({.site_count = 130, .chord_count = 110, .max_weight = 3}, 1));
}

// Applies each change to both solvers. Small integer coefficients make most vertices degenerate.
class MirroredProgram {
 public:
  explicit MirroredProgram(uint32_t seed) : random_(seed) {
    reference_.setLogLevel(0);
    program_.add_row({}, 5);  // Every column has coefficient 1 here, which bounds the objective.
    reference_.addRow(0, nullptr, nullptr, -COIN_DBL_MAX, 5);
    add_random_column();
  }

  void apply_random_change() {
    const int row = static_cast<int>(random_() % reference_.getNumRows());
    const int column = static_cast<int>(random_() % reference_.getNumCols());
    const auto kind = random_() % 6;
    if (kind < 2) {
      add_random_row();
    } else if (kind < 4) {
      add_random_column();
    } else if (kind == 4 && row > 0 && !program_.is_row_binding(row)) {
      program_.remove_row(row);
      reference_.deleteRows(1, &row);
    } else if (column > 0 && !program_.is_column_basic(column)) {
      program_.remove_column(column);
      reference_.deleteColumns(1, &column);
    }
  }

  void expect_equal_optima() {
    ASSERT_TRUE(program_.solve());
    reference_.primal();
    ASSERT_TRUE(reference_.isProvenOptimal());
    double primal_value = 0;
    double dual_value = 0;
    for (int column = 0; column < reference_.getNumCols(); ++column) {
      primal_value -= program_.get_value(column) * reference_.getObjCoefficients()[column];
    }
    for (int row = 0; row < reference_.getNumRows(); ++row) {
      dual_value += program_.get_dual(row) * reference_.getRowUpper()[row];
    }
    EXPECT_NEAR(primal_value, -reference_.objectiveValue(), 1e-4);
    EXPECT_NEAR(dual_value, -reference_.objectiveValue(), 1e-4);
  }

 private:
  std::vector<double> draw_coefficients(int count) {
    std::vector<double> coefficients(count);
    for (double& coefficient : coefficients) coefficient = static_cast<double>(random_() % 4) - 1;
    indexes_.resize(count);
    std::iota(indexes_.begin(), indexes_.end(), 0);
    return coefficients;
  }

  void add_random_row() {
    const std::vector<double> coefficients = draw_coefficients(reference_.getNumCols());
    const auto bound = static_cast<double>(random_() % 3);
    program_.add_row(coefficients, bound);
    reference_.addRow(indexes_.size(), indexes_.data(), coefficients.data(), -COIN_DBL_MAX, bound);
  }

  void add_random_column() {
    std::vector<double> coefficients = draw_coefficients(reference_.getNumRows());
    coefficients[0] = 1;
    const double objective = static_cast<double>(random_() % 4) - 1;
    program_.add_column(coefficients, objective);
    reference_.addColumn(indexes_.size(), indexes_.data(), coefficients.data(), 0, COIN_DBL_MAX,
                         -objective);
  }

  std::mt19937 random_;
  LinearProgram program_;
  ClpSimplex reference_;
  std::vector<int> indexes_;
};

TEST(LinearProgram, MatchesClpAfterRandomChanges) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    MirroredProgram program(seed);
    for (int change = 1; change <= 150; ++change) {
      program.apply_random_change();
      if (change % 5 == 0) program.expect_equal_optima();
    }
  }
}

TEST(LinearProgram, StopsAtTheDeadlineAndCanContinue) {
  constexpr size_t kSize = 200;  // The optimum needs one pivot for each variable.
  LinearProgram program;
  for (size_t column = 0; column < kSize; ++column) program.add_column({}, 1);
  for (size_t row = 0; row < kSize; ++row) {
    std::vector<double> coefficients(kSize);
    coefficients[row] = 1;
    program.add_row(coefficients, 2);
  }
  EXPECT_FALSE(program.solve([] { return true; }));
  ASSERT_TRUE(program.solve());
  EXPECT_NEAR(program.get_value(kSize - 1), 2, 1e-6);
}

TEST(LinearProgram, ReportsUnboundedAndInfeasiblePrograms) {
  LinearProgram program;
  program.add_column({}, 1);
  EXPECT_FALSE(program.solve());
  program.add_row(std::vector{1.0}, 2);
  ASSERT_TRUE(program.solve());
  EXPECT_NEAR(program.get_value(0), 2, 1e-6);
  program.add_row(std::vector{-1.0}, -3);
  EXPECT_FALSE(program.solve());
}

// The LP with one column for every pattern and one row for every router and path.
class CompletePatternProgram {
 public:
  CompletePatternProgram(const TestNetwork& network, double budget)
      : router_count_(network.topology.get_router_count()) {
    visit_paths(network, [&](const std::vector<Context>& path, double flow_count) {
      for (const Context& context : path) {
        contexts_[context].path_set |= uint64_t{1} << path_count_;
        contexts_[context].utilization += flow_count / budget;
      }
      ++path_count_;
    });
    program_.setLogLevel(0);
    for (size_t row = 0; row < router_count_ + path_count_; ++row) {
      program_.addRow(0, nullptr, nullptr, -COIN_DBL_MAX, row < router_count_ ? 1 : 0);
      if (row >= router_count_) add_entry(row, 1);
    }
    program_.addRow(0, nullptr, nullptr, -COIN_DBL_MAX, 1);  // The sum of all widths.
    column_starts_.push_back(rows_.size());
    add_patterns(contexts_.begin(), 0, std::vector<double>(router_count_));
  }

  double maximize_min_coverage() {
    std::vector<double> costs(column_starts_.size() - 1);
    costs[0] = -1;
    return minimize_cost(costs);
  }

  // In budgets.
  double maximize_record_count() {
    std::vector<double> costs(column_starts_.size() - 1);
    for (size_t column = 1; column < costs.size(); ++column) {
      for (size_t router = 0; router < router_count_; ++router) {
        costs[column] -= coefficients_[column_starts_[column] + router];
      }
    }
    return minimize_cost(costs);
  }

 private:
  double minimize_cost(const std::vector<double>& costs) {
    program_.addColumns(costs.size(), nullptr, nullptr, costs.data(), column_starts_.data(),
                        rows_.data(), coefficients_.data());
    program_.primal();
    EXPECT_TRUE(program_.isProvenOptimal());
    return -program_.objectiveValue();
  }

  struct ContextUse {
    uint64_t path_set = 0;
    double utilization = 0;
  };

  void add_entry(size_t row, double coefficient) {
    rows_.push_back(static_cast<int>(row));
    coefficients_.push_back(coefficient);
  }

  void add_patterns(std::map<Context, ContextUse>::const_iterator entry, uint64_t path_set,
                    std::vector<double> utilizations) {
    if (entry == contexts_.end()) {
      for (size_t router = 0; router < router_count_; ++router)
        add_entry(router, utilizations[router]);
      for (size_t path = 0; path < path_count_; ++path) {
        if ((path_set >> path & 1) != 0) add_entry(router_count_ + path, -1);
      }
      add_entry(router_count_ + path_count_, 1);
      column_starts_.push_back(rows_.size());
      return;
    }
    add_patterns(std::next(entry), path_set, utilizations);
    if ((entry->second.path_set & path_set) != 0) return;
    utilizations[entry->first.router] += entry->second.utilization;
    add_patterns(std::next(entry), path_set | entry->second.path_set, utilizations);
  }

  size_t router_count_;
  size_t path_count_ = 0;
  std::map<Context, ContextUse> contexts_;
  ClpSimplex program_;
  std::vector<int> column_starts_ = {0};
  std::vector<int> rows_;
  std::vector<double> coefficients_;
};

TEST(Planner, ReachesTheOptimumOverAllPatternsOnSmallRings) {
  constexpr double kBudget = 28'000;
  constexpr double kSecondStageLoss = 0.005;
  for (uint32_t seed = 0; seed < 5; ++seed) {
    const TestNetwork network = make_network({.site_count = 5}, seed);
    Planner planner;
    const Plan plan = planner.solve(make_plan_input(planner, network, kBudget));
    const double optimum = CompletePatternProgram(network, kBudget).maximize_min_coverage();
    EXPECT_LE(plan.evaluation.min_coverage, optimum + 1e-5) << seed;
    EXPECT_GE(plan.evaluation.min_coverage, optimum - kSecondStageLoss - 1e-3) << seed;
  }
}

TEST(Planner, UpperBoundIsAtLeastTheOptimumOverAllPatterns) {
  for (uint32_t seed = 0; seed < 5; ++seed) {
    SCOPED_TRACE(seed);
    const double budget = 8'000 + 5'000 * seed;
    const TestNetwork network = make_network({.site_count = 5}, seed);
    Planner planner;
    PlanInput input = make_plan_input(planner, network, budget);
    input.demands = network.demands;
    double flow_count = 0;
    for (const Demand& demand : network.demands) flow_count += demand.flow_count;
    const double min_coverage = CompletePatternProgram(network, budget).maximize_min_coverage();
    const double total_coverage =
        CompletePatternProgram(network, budget).maximize_record_count() * budget / flow_count;
    for (int check_limit = 0; check_limit < 100'000; check_limit = 2 * check_limit + 1) {
      int check_count = 0;
      const CoverageBound bound = planner.compute_upper_bound(input, [&](double) -> DeadlineCheck {
        return [&] { return ++check_count > check_limit; };
      });
      EXPECT_GE(bound.min_coverage, min_coverage - 1e-6);
      EXPECT_GE(bound.total_coverage, total_coverage - 1e-6);
    }
    const CoverageBound bound = planner.compute_upper_bound(input);
    // With greater budgets, disjointness is the limit, which the bounds ignore.
    if (budget > 20'000) continue;
    EXPECT_LT(bound.min_coverage, min_coverage + 0.03);
    EXPECT_LT(bound.total_coverage, total_coverage + 0.01);
  }
}

TEST(Planner, UpperBoundIsAtLeastEveryPlanAndNearTheBoundWithPathTagsOrBelow) {
  for (uint32_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    const TestNetwork network = make_network(seed % 2 == 0 ? kHierarchy : kMesh, seed);
    Planner planner({.allow_overlap = seed % 3 == 0});
    PlanInput input = make_plan_input(planner, network, kTightBudget);
    input.demands = network.demands;
    const CoverageBound bound = planner.compute_upper_bound(input);
    EXPECT_GE(bound.min_coverage, planner.solve(input).evaluation.min_coverage - 1e-6);
    const PlanEvaluation tagged = compute_coverage_bound(network, kTightBudget);
    EXPECT_LE(bound.min_coverage, tagged.min_coverage + 0.02);
    EXPECT_GE(bound.total_coverage, tagged.total_coverage - 1e-6);
    EXPECT_LE(bound.total_coverage, tagged.total_coverage + 0.02);
  }
}

TEST(Planner, CoverageStaysBelowTheBoundWithPathTags) {
  constexpr double kBudget = 35'000;
  for (uint32_t seed = 0; seed < 8; ++seed) {
    const TestNetwork network = make_network({.site_count = 12, .chord_count = seed}, seed);
    Planner planner;
    const PlanEvaluation actual =
        planner.solve(make_plan_input(planner, network, kBudget)).evaluation;
    const PlanEvaluation bound = compute_coverage_bound(network, kBudget);
    EXPECT_LE(actual.min_coverage, bound.min_coverage + 1e-5);
    EXPECT_LE(actual.total_coverage, bound.total_coverage + 1e-5);
  }
}

}  // namespace
}  // namespace flowstitch::controller
