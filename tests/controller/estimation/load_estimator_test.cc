#include "controller/estimation/load_estimator.h"

#include <gtest/gtest.h>

#include "controller/estimation/demand_model.h"
#include "controller/estimation/flow_conservation.h"
#include "tests/controller/model/model_router.h"

namespace flowstitch::controller {
namespace {

constexpr Context kContext{kNoRouter, 0, 1};
constexpr Context kDetour{kNoRouter, 0, 2};
constexpr double kFlowCount = 100'000;

class LoadEstimatorTest : public testing::Test {
 protected:
  // Returns the greatest estimate on the way.
  double run_seconds(int second_count, double surge_count = 0) {
    double peak_count = 0;
    for (int second = 0; second < second_count; ++second, now_us_ += kSecondUs) {
      router_.add_traffic(now_us_, now_us_ + kSecondUs, {{{kContext, kFlowCount}}},
                          {{{kContext, surge_count}}}, random_);
      estimator_.add_load(0, router_.get_incarnation(), router_.make_report(true).load());
      peak_count = std::max(peak_count, get_flow_count(0));
    }
    return peak_count;
  }
  double get_flow_count(size_t index) const {
    return estimator_.list_traffic().at(index).get_flow_count();
  }

  int64_t now_us_ = Timing().get_start_us(1000);
  std::mt19937_64 random_{1};
  ModelRouter router_{Timing(), 0, 1000, /*incarnation=*/1};
  LoadEstimator estimator_{Timing(), 1, /*has_prior=*/false};
};

TEST_F(LoadEstimatorTest, EpochStartIsNoSurge) {
  run_seconds(180);
  EXPECT_NEAR(run_seconds(600), kFlowCount, 0.05 * kFlowCount);
}

TEST_F(LoadEstimatorTest, RouterRestartIsNoSurge) {
  run_seconds(180);
  router_ = ModelRouter(Timing(), 0, 1000, /*incarnation=*/2);
  EXPECT_NEAR(run_seconds(180), kFlowCount, 0.2 * kFlowCount);
}

TEST_F(LoadEstimatorTest, FollowsStartAndEndOfSurgeWithinTwoReports) {
  run_seconds(200);
  run_seconds(2, 2 * kFlowCount);
  EXPECT_NEAR(get_flow_count(0), 3 * kFlowCount, 0.2 * kFlowCount);
  run_seconds(2);
  EXPECT_NEAR(get_flow_count(0), kFlowCount, 0.15 * kFlowCount);
}

TEST_F(LoadEstimatorTest, RouteChangeMovesEstimatesBeforeAnyReport) {
  run_seconds(200);
  estimator_.apply_model_change(now_us_, {{{kContext, 80'000}}},
                                {{{kContext, 20'000}, {kDetour, 60'000}}});
  EXPECT_NEAR(get_flow_count(0), kFlowCount / 4, 0.02 * kFlowCount);
  EXPECT_EQ(get_flow_count(1), 60'000);
}

TEST(FlowConservationTest, ScalesTransitContextsToIngressRate) {
  std::vector<TrafficEstimate> traffic = {
      {{kNoRouter, 0, 1}, 100}, {{0, 1, 2}, 100}, {{0, 1, 3}, 300}, {{4, 1, 3}, 50}};
  reconcile_access_links(traffic);
  EXPECT_EQ(traffic[1].new_flow_rate, 25);
  EXPECT_EQ(traffic[2].new_flow_rate, 75);
  EXPECT_EQ(traffic[3].new_flow_rate, 50);
}

TEST(DemandModelTest, UniformPriorGivesGravityModel) {
  const std::vector<Demand> demands = fit_demands({{0, 2, 1}, {0, 3, 1}, {1, 2, 1}, {1, 3, 1}},
                                                  {{{{kNoRouter, 0, 4}, 90},
                                                    {{kNoRouter, 1, 4}, 10},
                                                    {{4, 2, kNoRouter}, 80},
                                                    {{4, 3, kNoRouter}, 20}}},
                                                  /*router_count=*/5);
  EXPECT_NEAR(demands[0].flow_count, 72, 1e-6);
  EXPECT_NEAR(demands[3].flow_count, 2, 1e-6);
}

}  // namespace
}  // namespace flowstitch::controller
