#include "controller/estimation/load_estimator.h"

#include <gtest/gtest.h>

#include "controller/estimation/flow_conservation.h"
#include "controller/estimation/table_forecast.h"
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
  estimator_.apply_route_change({{{kContext, 80'000}}}, {{{kContext, 20'000}, {kDetour, 60'000}}});
  EXPECT_NEAR(get_flow_count(0), kFlowCount / 4, 0.02 * kFlowCount);
  EXPECT_NEAR(get_flow_count(1), 60'000, 1e-6);
}

TEST(FlowConservationTest, ScalesTransitContextsToIngressRate) {
  std::vector<TrafficEstimate> traffic = {
      {{kNoRouter, 0, 1}, 100}, {{0, 1, 2}, 100}, {{0, 1, 3}, 300}, {{4, 1, 3}, 50}};
  reconcile_access_links(traffic);
  EXPECT_EQ(traffic[1].new_flow_rate, 25);
  EXPECT_EQ(traffic[2].new_flow_rate, 75);
  EXPECT_EQ(traffic[3].new_flow_rate, 50);
}

TEST(TableForecastTest, DividesEachEpochAtTheDeactivation) {
  const Timing timing{.clock_error_us = 0, .path_delay_us = 0};
  const int64_t now_us = timing.get_start_us(1000) + 15 * kSecondUs;
  const std::vector<TableState> tables = {{now_us, 900, 10'000}};
  const std::vector<TrafficEstimate> traffic = {{kContext, 6000}};
  const std::vector<VersionMove> moves = {{.changes = {{kContext, 0.5}}}};
  const Forecast forecast =
      forecast_tables({timing, now_us, 10 * kSecondUs, tables, traffic, moves});
  EXPECT_NEAR(forecast.committed_counts[0].open, 900 + 500, 1e-6);
  EXPECT_EQ(forecast.committed_counts[0].next, 0);
  EXPECT_NEAR(forecast.contexts[0].remaining_counts.open, 3500, 1e-6);
  EXPECT_NEAR(forecast.contexts[0].remaining_counts.next, 6000, 1e-6);
  EXPECT_NEAR(forecast.contexts[0].move_counts.open, 500, 1e-6);
}

TEST(AccessLinkTest, RatesStayFiniteWhenTrafficReturnsAfterALongIdleTime) {
  std::vector<TrafficEstimate> traffic = {
      {{kNoRouter, 0, 1}, 1000}, {{0, 1, 2}, 1e-320}, {{0, 1, 3}, 0}};
  reconcile_access_links(traffic);
  EXPECT_EQ(traffic[1].new_flow_rate, 1000);
  EXPECT_EQ(traffic[2].new_flow_rate, 0);
}

}  // namespace
}  // namespace flowstitch::controller
