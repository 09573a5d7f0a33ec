#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

using ClosedIntervalsTest = BillingTest;

TEST_F(ClosedIntervalsTest, LateRecordsChangeOnlyTheIntervalsOfOtherPeriods) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2026-01-01\nidle,11.0.0.0/8,2026-01-01\n");
  now_us_ += kDayUs;
  // The period spans two days. One epoch has a revision before the closing, and one has no totals.
  const Parameters period{{"epoch", std::to_string(kFirstEpoch - 5)}, {"epoch_count", "10"}};
  Parameters intervals = period;
  intervals.emplace("intervals", "true");
  for (const int minute : {-2, -1, 0, 1, 3}) add_flows(minute, 100);
  read_statements(period);
  add_flow(1, 0, "10.0.0.1", "1.1.1.1", 1);
  const std::string expected = read_rows("/v1/billing", intervals);
  Parameters closing = period;
  closing.emplace("allow_incomplete", "true");
  send_request({"POST", "/v1/billing/close", closing});

  for (const int minute : {-9, -1, 0, 2}) add_flows(minute, 1000);
  register_table("customer,prefix\nlater,12.0.0.0/8\n");
  EXPECT_EQ(read_columns({"outbound_bytes"}, {{"epoch", std::to_string(kFirstEpoch - 5)},
                                              {"epoch_count", "9"},
                                              {"intervals", "true"},
                                              {"customer", "a"}}),
            "2400\n4601\n");
  EXPECT_EQ(read_rows("/v1/billing", intervals), expected);
  intervals.emplace("customer", "a");
  EXPECT_EQ(read_columns({"outbound_bytes"}, intervals), "400\n601\n");
  EXPECT_EQ(read_columns({"outbound_bytes"}, period), "1001\n0\n");
}

TEST_F(ClosedIntervalsTest, IntervalsOfAnEarlierReleasesClosingMustAddUpToItsBills) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2026-01-01\nidle,11.0.0.0/8,2026-01-01\n");
  add_flows(0, 100);
  now_us_ += kDayUs;
  Parameters period{{"epoch", std::to_string(kFirstEpoch)}};
  RegistryLog log(shards_[0].store, 0, shards_[0].context.get_time_us);
  const std::string bills = send_request({"GET", "/v1/billing", period});
  ASSERT_TRUE(log.try_append_entry(*log.read_registry(),
                                   log.make_closing_entry({kFirstEpoch, kFirstEpoch}, bills)));
  period.emplace("intervals", "true");
  EXPECT_EQ(read_columns({"outbound_bytes"}, period), "200\n0\n");
  add_flows(0, 1);
  expect_input_error([&] { read_columns({"outbound_bytes"}, period); }, "have changed since");
  period.emplace("customer", "idle");
  EXPECT_EQ(read_columns({"outbound_bytes"}, period), "0\n");
}

TEST_F(ClosedIntervalsTest, AShardThatLostTheBilledTotalsUsesEqualOnes) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2026-01-01\n");
  add_flows(0, 100);
  now_us_ += kDayUs;
  const std::string epoch = std::to_string(kFirstEpoch);
  send_request({"POST", "/v1/billing/close", {{"epoch", epoch}, {"allow_incomplete", "true"}}});
  shards_[1].store.remove_epoch(kJanuaryUs / kDayUs);
  EXPECT_EQ(read_columns({"outbound_bytes"}, {{"epoch", epoch}, {"intervals", "true"}}), "200\n");
}

}  // namespace
}  // namespace flowstitch::collector
