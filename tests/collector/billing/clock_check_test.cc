#include <map>

#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

class ClockCheckTest : public BillingTest {
 protected:
  void send_checked_request(const ApiRequest& request) {
    const PeerClocks peers{
        [this](uint16_t index) {
          if (!peer_offsets_us_.contains(index)) throw UnavailableError("unreachable");
          return nlohmann::json{{"time_us", now_us_ + peer_offsets_us_.at(index)}}.dump();
        },
        [this] { return now_us_ + peer_offsets_us_.at(1); }};
    for (const auto& route : make_billing_routes(shards_[0].context, shards_[0].billing, peers)) {
      if (route.method == request.method && route.path == request.path) route.handle(request);
    }
  }

  void register_row(const std::string& row, const Parameters& parameters = {}) {
    send_checked_request({"POST", "/v1/customers", parameters, "customer,prefix,from,to\n" + row});
  }

  std::map<uint16_t, int64_t> peer_offsets_us_;  // Of the reachable peers.
};

TEST_F(ClockCheckTest, DatesARegistrationOnlyIfAPeerHasTheSameTime) {
  peer_offsets_us_ = {{1, -kDayUs}, {2, -kDayUs}};
  EXPECT_THROW(register_row("a,10.0.0.0/8,,"), UnavailableError);
  EXPECT_THROW(register_row("a,10.0.0.0/8,2020-01-01,now"), UnavailableError);
  EXPECT_THROW(register_row("a,10.0.0.0/8,2020-01-01,", {{"replace", "true"}}), UnavailableError);
  register_row("b,11.0.0.0/8,2020-01-01,");
  peer_offsets_us_[2] = kSecondUs / 2;
  register_row("c,12.0.0.0/8,,");
  EXPECT_EQ(read_rows("/v1/customers"),
            "b,11.0.0.0/8,2020-01-01T00:00:00Z,\nc,12.0.0.0/8,2027-01-01T00:01:00Z,\n");
}

TEST_F(ClockCheckTest, WithdrawsAndClosesOnlyIfAPeerHasTheSameTime) {
  register_row("a,10.0.0.0/8,2020-01-01,");
  now_us_ = kTiming.get_end_us(kFirstEpoch + 20);
  const ApiRequest withdrawal{
      "POST", "/v1/customers", {{"withdraw", "true"}}, "prefix\n10.0.0.0/8\n"};
  const ApiRequest closing{"POST",
                           "/v1/billing/close",
                           {{"epoch", std::to_string(kFirstEpoch)}, {"allow_incomplete", "true"}}};
  const auto get_entry_count = [&] {
    return shards_[0].billing.read_registry()->get_entry_count();
  };
  for (const int64_t offset_us : {kDayUs, -kDayUs}) {
    peer_offsets_us_ = {{1, offset_us}};
    EXPECT_THROW(send_checked_request(withdrawal), UnavailableError);
    EXPECT_THROW(send_checked_request(closing), UnavailableError);
  }
  EXPECT_EQ(get_entry_count(), 1);
  peer_offsets_us_[2] = 0;
  send_checked_request(withdrawal);
  send_checked_request(closing);
  EXPECT_EQ(get_entry_count(), 3);
}

TEST_F(ClockCheckTest, RefusesAPeriodThatASlowClockWouldShorten) {
  register_row("a,10.0.0.0/8,2020-01-01,");
  const auto request_bill = [&](const char* epoch_count) {
    send_checked_request({"GET",
                          "/v1/billing",
                          {{"epoch", std::to_string(kFirstEpoch)}, {"epoch_count", epoch_count}}});
  };
  now_us_ += kTiming.epoch_us;
  peer_offsets_us_ = {{1, kDayUs}};
  EXPECT_THROW(request_bill("9"), UnavailableError);
  EXPECT_NO_THROW(request_bill("1"));
  peer_offsets_us_[1] = 1;
  EXPECT_NO_THROW(request_bill("9"));
}

}  // namespace
}  // namespace flowstitch::collector
