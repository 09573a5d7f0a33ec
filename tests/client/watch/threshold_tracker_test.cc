#include "client/watch/threshold_tracker.h"

#include <gtest/gtest.h>

#include "common/base/time.h"

namespace flowstitch::client {
namespace {

Alert make_destination(const std::string& address, double packets_per_second) {
  return {{"address", address},
          {"packets_per_second", packets_per_second},
          {"bits_per_second", 800 * packets_per_second},
          {"flows_per_second", 1e9},
          {"ingress", {{{"router", "fra"}}}}};
}

Alert make_view(const Alerts& destinations, const std::vector<std::string>& missing_routers = {}) {
  return {{"router_count", 4},
          {"missing_routers", missing_routers},
          {"destinations", {{"is_truncated", false}, {"addresses", destinations}}}};
}

class ThresholdTrackerTest : public testing::Test {
 protected:
  // The kind, rule and prefix of each new alert.
  std::string update_at(int64_t seconds, const Alert& view) {
    alerts_ = tracker_.update_alerts(rules_, view, seconds * kSecondUs, seconds);
    std::string text;
    for (const Alert& alert : alerts_) {
      for (const char* name : {"kind", "rule", "prefix"}) text += alert.value(name, "") + ' ';
    }
    return text;
  }

  std::vector<ThresholdRule> rules_ = {
      {"packets",
       {parse_address_range("10.0.0.0/8"), parse_address_range("10.1.0.0/16")},
       {1000, 0, 0}},
      {"bits", {parse_address_range("2001:db8::/32")}, {5000, 80'000, 0}}};
  ThresholdTracker tracker_;
  Alerts alerts_;
  const Alert attack_ = make_view({make_destination("10.1.0.1", 1000)});
};

TEST_F(ThresholdTrackerTest, FiresOnceForEachDestinationThatReachesAnyThresholdOfItsRule) {
  const Alert view =
      make_view({make_destination("10.1.0.1", 1000), make_destination("10.1.0.2", 999),
                 make_destination("11.0.0.1", 9000), make_destination("::ffff:a01:1", 9000),
                 make_destination("2001:db8::1", 100), make_destination("2001:db8::2", 99)});
  EXPECT_EQ(update_at(0, view), "firing packets 10.1.0.1/32 firing bits 2001:db8::1/128 ");
  EXPECT_EQ(alerts_[0]["rule_prefix"], "10.1.0.0/16");
  EXPECT_EQ(update_at(100, view), "");
}

TEST_F(ThresholdTrackerTest, ResolvesWithThePeakRateAfterAnUninterruptedQuietPeriod) {
  update_at(0, attack_);
  EXPECT_EQ(update_at(1, make_view({})), "");
  EXPECT_EQ(update_at(9, make_view({make_destination("10.1.0.1", 7000)})), "");
  EXPECT_EQ(update_at(10, attack_), "");
  EXPECT_EQ(update_at(11, make_view({})), "");
  EXPECT_EQ(update_at(20, make_view({})), "");
  EXPECT_EQ(update_at(21, make_view({}, {"ams"})), "resolved packets 10.1.0.1/32 ");
  EXPECT_EQ(alerts_[0]["packets_per_second"], 7000);
  EXPECT_EQ(alerts_[0]["since_us"], 0);
  EXPECT_EQ(update_at(22, attack_), "firing packets 10.1.0.1/32 ");
}

TEST_F(ThresholdTrackerTest, AbsenceFromAnIncompleteViewResolvesNothing) {
  Alert truncated = make_view({});
  truncated["destinations"]["is_truncated"] = true;
  update_at(0, attack_);
  int64_t seconds = 0;
  for (const Alert& view : {make_view({}, {"fra"}), make_view({}, {"a", "b", "c"}), truncated}) {
    EXPECT_EQ(update_at(seconds += 100, view), "");
    EXPECT_EQ(update_at(seconds += 100, view), "");
  }
  EXPECT_EQ(update_at(1000, make_view({})), "");
  tracker_.restart_quiet_periods();
  EXPECT_EQ(update_at(2000, make_view({})), "");
}

TEST_F(ThresholdTrackerTest, RoutersThatWereMissingDuringTheAttackDoNotPreventItsResolution) {
  const std::vector<std::string> missing_routers = {"a", "b", "c"};
  update_at(0, make_view({make_destination("10.1.0.1", 1000)}, missing_routers));
  EXPECT_EQ(update_at(1, make_view({}, missing_routers)), "");
  EXPECT_EQ(update_at(11, make_view({}, missing_routers)), "resolved packets 10.1.0.1/32 ");
}

TEST_F(ThresholdTrackerTest, RequestHasEachRuleWithItsOwnMinimums) {
  EXPECT_EQ(Alert::parse(make_top_request(rules_).body), Alert::parse(R"([
      {"prefixes": ["10.0.0.0/8", "10.1.0.0/16"], "min_packets_per_second": 1000},
      {"prefixes": ["2001:db8::/32"], "min_packets_per_second": 5000,
       "min_bits_per_second": 80000}])"));
}

TEST_F(ThresholdTrackerTest, RestartFiresNothingAgainAndARemovedRuleResolves) {
  update_at(0, attack_);
  tracker_ = ThresholdTracker(tracker_.list_firing_alerts());
  EXPECT_EQ(update_at(1, attack_), "");
  rules_.clear();
  EXPECT_EQ(update_at(2, nullptr), "resolved packets 10.1.0.1/32 ");
}

}  // namespace
}  // namespace flowstitch::client
