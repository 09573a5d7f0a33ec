#include <gtest/gtest-spi.h>

#include <memory>
#include <string>

#include "tests/collector/billing/billing_fixture.h"
#include "tests/support/bounds_manifest.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

// With the longer delay, the first epoch would count only the first part. The second epoch would
// then count the packet that has passed the second router just before, which the first totals
// contain.
class ChangedBoundsTest : public BillingTest {
 protected:
  int bill_across_change(bool states_bounds) {
    const int64_t boundary_us = kTiming.get_end_us(kFirstEpoch);
    const auto save_part = [&](RouterId router, uint8_t ttl, const Counters& counters) {
      FlowRecord record{.key = make_flow_key(1), .context = {.router = router}};
      record.parts[0] = {counters, {ttl, ttl}};
      save_batches(shards_[0].store, {.epoch = kTiming.get_epoch(counters.first_us)}, {record});
    };
    const auto save_manifest = [&](Epoch epoch) {
      if (states_bounds)
        shards_[0].store.write_quorum(make_bounds_manifest(epoch, deployment_.timing));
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
    save_manifest(kFirstEpoch);
    EXPECT_EQ(read_outbound_bytes(1), "1020\n");

    deployment_.timing.path_delay_us = 400 * kMillisecondUs;
    Shard& shard = shards_[0];
    std::destroy_at(&shard.merges);
    std::construct_at(&shard.merges, deployment_.timing, shard.store, shard.histories);
    save_part(0, 59, {1, 10, boundary_us, boundary_us});
    save_manifest(kFirstEpoch + 1);
    return std::stoi(read_outbound_bytes(2));
  }
};

TEST_F(ChangedBoundsTest, BillsNoPacketTwiceAcrossAChangeOfThePathDelay) {
  EXPECT_EQ(bill_across_change(/*states_bounds=*/true), 1020);
}

// Expected failure: bug 1140 of docs/known-issues.md.
TEST_F(ChangedBoundsTest, BillsNoPacketTwiceIfTheRoutersStateNoBounds) {
  const int byte_count = bill_across_change(/*states_bounds=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(byte_count, 1020), "1030 vs 1020");
}

}  // namespace
}  // namespace flowstitch::collector
