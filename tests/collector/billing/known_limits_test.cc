// Expected failures: bills whose inputs no longer exist. docs/known-issues.md lists them.
#include <gtest/gtest-spi.h>

#include <memory>
#include <string>

#include "tests/collector/billing/billing_fixture.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

// Customer a has a bill of 200 bytes for the first epoch.
class KnownLimitsTest : public BillingTest {
 protected:
  KnownLimitsTest() {
    register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
    add_flows(0, 100);
    now_us_ = kTiming.get_end_us(kFirstEpoch + 1);
    send_request({"GET", "/v1/billing", period_});
  }

  std::string read_outbound_bytes() { return read_columns({"outbound_bytes"}, period_); }

  Parameters period_{{"epoch", std::to_string(kFirstEpoch)}, {"customer", "a"}};
};

TEST_F(KnownLimitsTest, ACustomerThatLostAnAddressKeepsItsBytesIfFlowsExpireAfterBackdating) {
  register_table("customer,prefix,from\nb,10.9.0.0/16,2027-01-01\n");
  delete_epochs(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_outbound_bytes(), "200\n"), "read_outbound_bytes");
}

// With the longer delay, the first epoch counts only the first part. So the second epoch counts the
// packet that has passed the second router just before, which the first epoch's totals contain.
TEST_F(BillingTest, BillsNoPacketTwiceAcrossAChangeOfThePathDelay) {
  const int64_t boundary_us = kTiming.get_end_us(kFirstEpoch);
  const auto save_part = [&](RouterId router, uint8_t ttl, const Counters& counters) {
    FlowRecord record{.key = make_flow_key(1), .context = {.router = router}};
    record.parts[0] = {counters, {ttl, ttl}};
    save_batches(shards_[0].store, {.epoch = kTiming.get_epoch(counters.first_us)}, {record});
  };
  const auto read_outbound_bytes = [&](Epoch epoch_count) {
    now_us_ = kTiming.get_end_us(kFirstEpoch + epoch_count - 1) + kSecondUs;
    return read_columns({"outbound_bytes"}, {{"epoch", std::to_string(kFirstEpoch)},
                                             {"epoch_count", std::to_string(epoch_count)},
                                             {"customer", "a"}});
  };
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  save_part(0, 64, {10, 1000, boundary_us - 20 * kSecondUs, boundary_us - 10 * kSecondUs});
  save_part(1, 60, {2, 20, boundary_us - 9 * kSecondUs, boundary_us - 1});
  ASSERT_EQ(read_outbound_bytes(1), "1020\n");

  deployment_.timing.path_delay_us = 400 * kMillisecondUs;
  Shard& shard = shards_[0];
  std::destroy_at(&shard.merges);
  std::construct_at(&shard.merges, deployment_.timing, shard.store, shard.histories);
  save_part(0, 59, {1, 10, boundary_us, boundary_us});
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(std::stoi(read_outbound_bytes(2)), 1020), "1030 vs 1020");
}

}  // namespace
}  // namespace flowstitch::collector
