#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "common/base/hash_ranges.h"
#include "common/protocol/range_table.h"
#include "controller/classes/class_planner.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {
namespace {

constexpr RouterId kRingSize = 11;  // Odd, so that each pair has one shortest path.
constexpr double kHotPairFlowCount = 1000;
constexpr uint32_t kRingBudget = 3500;

ControllerConfig make_ring_config() {
  ControllerConfig config{.topology = make_unlinked_routers(kRingSize),
                          .record_budgets = std::vector<uint32_t>(kRingSize, kRingBudget)};
  for (RouterId router = 0; router < kRingSize; ++router) {
    connect_routers(config.topology, router, (router + 1) % kRingSize, 1);
    config.edge_routers.push_back(router);
  }
  return config;
}

class ClassLearnerTest : public testing::Test {
 protected:
  void add_votes(RouterId egress, uint64_t prefix_hash, int count) {
    pb::RouterLoad load;
    load.mutable_egress_prefixes()->Resize(count, prefix_hash);
    learner_.add_load(egress, load);
  }
  AddressClass find_class(uint64_t prefix_hash) {
    return learner_.build_table(config_.timing.epoch_us).value().find_class(prefix_hash);
  }
  AddressClass get_router_class(RouterId router) const {
    return learner_.get_router_classes()[router];
  }

  const ControllerConfig config_ = make_ring_config();
  ClassLearner learner_{config_};
};

TEST_F(ClassLearnerTest, BuildsNoTableBeforeItHasLearned) {
  EXPECT_FALSE(learner_.build_table(config_.timing.epoch_us));
  add_votes(0, 1, 1);
  EXPECT_FALSE(learner_.build_table(config_.timing.epoch_us / 20));
}

TEST_F(ClassLearnerTest, ToleratesAFewDetoursButNotASecondEgress) {
  for (int round = 0; round < 10; ++round) {
    add_votes(5, 1, 1);
    add_votes(0, 1, 50);
    add_votes(5, 2, 1);
    add_votes(0, 2, 3);
  }
  EXPECT_EQ(find_class(1), get_router_class(0));
  EXPECT_EQ(find_class(2), kDefaultClass);
}

TEST_F(ClassLearnerTest, FollowsAPrefixThatMoves) {
  add_votes(0, 1, 1000);
  add_votes(5, 1, 30);
  ASSERT_NE(get_router_class(5), get_router_class(0));
  EXPECT_EQ(find_class(1), get_router_class(5));
}

TEST_F(ClassLearnerTest, SharesFollowASurge) {
  const Context context{1, 0, kNoRouter};
  const auto add_flows = [&](AddressClass address_class, uint32_t flow_count) {
    pb::RouterLoad load;
    load.add_hops(pack_hops(context.previous, context.next));
    load.mutable_class_flow_counts()->Resize(kClassCount, 0);
    load.set_class_flow_counts(address_class, flow_count);
    learner_.add_load(context.router, load);
  };
  EXPECT_EQ(learner_.get_shares(context)[kDefaultClass], 1);
  for (int report = 0; report < 100; ++report) add_flows(3, 100);
  EXPECT_EQ(learner_.get_shares(context)[3], 1);
  add_flows(4, 2000);
  EXPECT_GT(learner_.get_shares(context)[4], 0.8);
}

// Router 0 sends to and receives from all others. Its table holds less than a fifth of these flows.
class ClassPlannerTest : public testing::Test {
 protected:
  ClassPlannerTest() { set_topology(config_.topology); }

  void set_topology(const Topology& topology) {
    planner_.set_topology(topology);
    std::vector<Demand> demands;
    for (const RouterId source : config_.edge_routers) {
      for (const RouterId target : config_.edge_routers) {
        if (source != target && (source == 0 || target == 0))
          demands.push_back({source, target, kHotPairFlowCount});
      }
    }
    input_.network.topology = topology;
    std::vector<ContextLoad>& loads = input_.network.loads =
        Planner().compute_context_loads(topology, demands);
    input_.shares.assign(loads.size(), ClassShares{kDefaultShare});
    for (const Demand& demand : demands) {
      for (const ContextLoad& part :
           Planner().compute_context_loads(topology, std::array{demand})) {
        const auto load = std::ranges::find(loads, part.context, &ContextLoad::context);
        input_.shares[load - loads.begin()][router_classes_[demand.target]] +=
            static_cast<float>((1 - kDefaultShare) * part.flow_count / load->flow_count);
      }
    }
    input_.forecast = make_steady_forecast(input_.network);
  }

  void adopt_plan(const ClassPlan& plan) {
    tables_ = planner_.encode_plan(input_.network, plan, tables_);
    input_.levels = planner_.decode_levels(tables_);
    default_ranges_ = plan.default_ranges;
    input_.has_new_owners = false;
  }
  PlanAssessment improve_plan() {
    const ClassPlan plan =
        planner_.improve_plan(input_, [](int64_t /*part_count*/) { return DeadlineCheck(); });
    adopt_plan(plan);
    return plan.assessment;
  }
  void fail_link(RouterId first, RouterId second) {
    Topology topology = config_.topology;
    connect_routers(topology, first, second, 1, false);
    set_topology(topology);
  }

  struct PathCounts {
    int uncovered = 0;
    int overlapping = 0;
  };

  // Over all shortest paths, each in the class of its egress router or else in `other_class`.
  PathCounts count_faulty_paths(std::optional<AddressClass> other_class = {}) const {
    const Routing routing(input_.network.topology);
    PathCounts counts;
    for (const RouterId source : config_.edge_routers) {
      for (const RouterId target : config_.edge_routers) {
        HashRanges united;
        double width_sum = 0;
        for (Context context{kNoRouter, source}; context.router != kNoRouter;
             context = {context.router, context.next}) {
          context.next = context.router == target
                             ? kNoRouter
                             : routing.get_next_hops(context.router, target)[0];
          for (const ContextRanges& entry : extract_class_ranges(
                   decode_range_table(context.router, tables_.routers(context.router)),
                   other_class.value_or(router_classes_[target]))) {
            if (entry.context != context) continue;
            united = unite_ranges(united, entry.ranges);
            width_sum += compute_hash_share(entry.ranges);
          }
        }
        counts.uncovered += compute_hash_share(united) < 1;
        counts.overlapping += width_sum > compute_hash_share(united);
      }
    }
    return counts;
  }

  static constexpr float kDefaultShare = 0.2F;
  const ControllerConfig config_ = make_ring_config();
  const std::vector<AddressClass> router_classes_ =
      cluster_egress_routers(config_.topology, config_.edge_routers);
  ClassPlanner planner_{config_, router_classes_};
  RangeAssignment default_ranges_;
  ClassInput input_{.network = {config_.topology,
                                config_.edge_routers,
                                {},
                                std::vector<RouterCapacity>(kRingSize, {kRingBudget})},
                    .default_ranges = default_ranges_,
                    .held_default_ranges = default_ranges_,
                    .is_for_boundary = true,
                    .has_new_owners = true};
  pb::RangeTables tables_;
};

TEST_F(ClassPlannerTest, CoversARingWithoutOverlapOrOverflow) {
  improve_plan();
  const PlanAssessment assessment = improve_plan();
  EXPECT_LE(assessment.evaluation.peak_utilization, 1);
  EXPECT_GT(assessment.evaluation.total_coverage, 0.999);
  EXPECT_EQ(count_faulty_paths().uncovered, 0);
  EXPECT_EQ(count_faulty_paths().overlapping, 0);
  EXPECT_EQ(count_faulty_paths(kDefaultClass).overlapping, 0);
}

TEST_F(ClassPlannerTest, CoversFlowsOfAWrongClass) {
  improve_plan();
  for (const AddressClass address_class : router_classes_)
    EXPECT_EQ(count_faulty_paths(address_class).uncovered, 0);
}

TEST_F(ClassPlannerTest, RemovesTheOverlapsOfNewRoutes) {
  improve_plan();
  fail_link(2, 3);
  ASSERT_GT(count_faulty_paths().overlapping, 0);
  EXPECT_TRUE(planner_.assess_current_plan(input_).needs_repair);
  adopt_plan(planner_.remove_overlaps(input_));
  EXPECT_EQ(count_faulty_paths().uncovered, 0);
  EXPECT_EQ(count_faulty_paths().overlapping, 0);
  EXPECT_EQ(count_faulty_paths(kDefaultClass).overlapping, 0);
}

TEST_F(ClassPlannerTest, AFrozenRouterKeepsItsRangesWithoutOverlap) {
  improve_plan();
  const pb::RangeTable frozen_table = tables_.routers(9);
  input_.network.routers[9].mode = RouterMode::kFrozen;
  fail_link(2, 3);
  adopt_plan(planner_.remove_overlaps(input_));
  EXPECT_TRUE(are_range_tables_equal(tables_.routers(9), frozen_table));
  EXPECT_TRUE(tables_.has_frozen_ranges());
  EXPECT_EQ(count_faulty_paths().overlapping, 0);
}

}  // namespace
}  // namespace flowstitch::controller
