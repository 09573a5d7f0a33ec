#include <gtest/gtest.h>

#include "controller/estimation/table_forecast.h"

namespace flowstitch::controller {
namespace {

// Two routers have each seen 3,000 flows by the middle of an epoch of 6,000, and hold a quarter.
class StandbyForecastTest : public testing::Test {
 protected:
  static constexpr int64_t kNowUs = 630 * kSecondUs;

  StandbyForecastTest() {
    load_.set_time_us(kNowUs);
    load_.set_record_count(750);
    load_.set_record_budget(2000);
    load_.set_retained_share(1);
    load_.add_hops(pack_hops(kNoRouter, 2));
    load_.add_open_flow_counts(3000);
    load_.add_unheld_time_shares(1);
    append_held_slices({{0, kHashSpaceSize / 4}}, load_);
  }

  Forecast forecast_with(const pb::RouterLoad& second_load, int64_t grant_from_us = 0) const {
    const std::array tables = {read_table_state(load_), read_table_state(second_load)};
    const std::array traffic = {TrafficEstimate{{kNoRouter, 0, 2}, 6000},
                                TrafficEstimate{{kNoRouter, 1, 2}, 6000}};
    return forecast_tables(
        {{.epoch_us = 60 * kSecondUs}, kNowUs, 10 * kSecondUs, tables, traffic, {}, grant_from_us});
  }

  pb::RouterLoad load_;
};

TEST_F(StandbyForecastTest, ChargesEachSliceForTheWholeEpochAndAnUnheldOneLacksThePast) {
  const Forecast forecast = forecast_with(load_);
  EXPECT_EQ(forecast.committed_counts[0].open, 0);
  EXPECT_NEAR(forecast.contexts[0].remaining_counts.open, 6000, 1);
  ASSERT_EQ(forecast.holdings.size(), 2);
  EXPECT_NEAR(forecast.holdings[0].past_count, 3500, 50);  // The mean delivery takes 5 s.
  const SliceMask half = SliceMask::make_interval(0, kSliceCount / 2);
  EXPECT_EQ(forecast.holdings[0].compute_unheld_width(half, {}), 0.25);
}

TEST_F(StandbyForecastTest, CountsOnStandbyOnlyIfAVersionCanGrantTheWholeEpoch) {
  EXPECT_FALSE(forecast_with(load_, 600 * kSecondUs).holdings.empty());
  EXPECT_TRUE(forecast_with(load_, 601 * kSecondUs).holdings.empty());
}

TEST_F(StandbyForecastTest, CountsOnNoStandbyWhileARouterReportsNoneOrMalformedHoldings) {
  pb::RouterLoad load = load_;
  load.mutable_held_slices()->pop_back();
  EXPECT_TRUE(forecast_with(load).holdings.empty());
  load.clear_held_slices();
  load.clear_open_flow_counts();
  load.clear_unheld_time_shares();
  EXPECT_TRUE(forecast_with(load).holdings.empty());
  EXPECT_EQ(forecast_with(load).committed_counts[0].open, 750);
  load.set_time_us(kNowUs - 60 * kSecondUs);  // A silent router keeps its ranges anyway.
  EXPECT_FALSE(forecast_with(load).holdings.empty());
}

}  // namespace
}  // namespace flowstitch::controller
