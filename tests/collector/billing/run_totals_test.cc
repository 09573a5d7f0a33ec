#include "collector/index/run_builder.h"
#include "tests/collector/billing/billing_fixture.h"

namespace flowstitch::collector {
namespace {

// Shard 0 has four epochs in a saved run. Epoch N has a flow of 10^(N+3) bytes in each direction.
class RunTotalsTest : public BillingTest {
 protected:
  static constexpr int kEpochCount = 4;

  RunTotalsTest() {
    for (int index = 0, bytes = 1000; index < kEpochCount; ++index, bytes *= 10) {
      add_flow(0, index, "10.0.0.1", "1.1.1.1", bytes);
      add_flow(0, index, "1.1.1.1", "10.1.0.1", bytes);
    }
    now_us_ += kDayUs;
    Shard& shard = shards_[0];
    const auto open_epoch = [&](const EpochIdentity& identity) {
      return shard.merges.read_epochs(identity.epoch, identity.epoch).at(0);
    };
    const Epoch last = kFirstEpoch + kEpochCount - 1;
    const RunBuilder builder{shard.store, kTiming, open_epoch};
    builder.update_hour(read_epoch_identities(shard.store, kFirstEpoch, last), {});
    const std::string path = locate_hour_run(kFirstEpoch).get_path(shard.store);
    shard.store.saved_runs[path] = {kFirstEpoch, last};
  }

  std::string read_bytes() { return read_columns({"customer", "inbound_bytes", "outbound_bytes"}); }
};

TEST_F(RunTotalsTest, FollowsRegistrationsAndLateRecordsWithinTheRun) {
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  EXPECT_EQ(read_bytes(), "a,1111000,1111000\n");
  register_table("customer,prefix,from\nb,10.1.0.0/16,2027-01-01T00:02Z\n");
  EXPECT_EQ(read_bytes(), "a,11000,1111000\nb,1100000,0\n");
  add_flow(0, 1, "10.0.0.2", "1.1.1.1", 77);
  EXPECT_EQ(read_bytes(), "a,11000,1111077\nb,1100000,0\n");
}

TEST_F(RunTotalsTest, MergesNoEpochOfTheRun) {
  for (int index = 0; index < kEpochCount; ++index)
    shards_[0].store.remove_cache_file(kFirstEpoch + index, "merge.overlay");
  shards_[0].merges.set_merge_handler([](Epoch epoch) { ADD_FAILURE() << "merged " << epoch; });
  register_table("customer,prefix,from\na,10.0.0.0/8,2027-01-01\n");
  EXPECT_EQ(read_bytes(), "a,1111000,1111000\n");
}

}  // namespace
}  // namespace flowstitch::collector
