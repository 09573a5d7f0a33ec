#include <optional>
#include <string>

#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

// Replica 2 is down, and replica 0 begins a write while both other disks are stalled.
class SlowDiskTest : public ShardTest {
 protected:
  SlowDiskTest() {
    stop_replica(2);
    for (const uint16_t index : {0, 1}) get_process(index).is_disk_stalled = true;
    get_process(0).replica->write_quorum(
        now_us_, object_, [this](int64_t, const QuorumResult& result) { error_ = result.error; });
  }

  const StoredObject object_{{kPermanentEpoch, ObjectKind::kCustomer}, SharedBytes("customer")};
  std::optional<std::string> error_;
};

TEST_F(SlowDiskTest, AWriteWaitsForBothDisks) {
  for (const uint16_t index : {0, 1}) {
    run_for(5 * kSecondUs);
    ASSERT_EQ(error_, std::nullopt);
    get_process(index).is_disk_stalled = false;
  }
  run_for(kSecondUs);
  EXPECT_EQ(error_, "");
  EXPECT_TRUE(has_valid_copy(1, object_));
}

TEST_F(SlowDiskTest, AReadWaitsForTheCopyOfAConcurrentWrite) {
  get_process(0).is_disk_stalled = false;
  run_for(kSecondUs / 10);
  std::optional<std::string> read_error;
  get_process(0).replica->read_quorum(
      now_us_, kPermanentEpoch, kPermanentEpoch,
      [&](int64_t, const QuorumResult& result) { read_error = result.error; });
  run_for(3 * kSecondUs);
  get_process(1).is_disk_stalled = false;
  run_for(kSecondUs);
  EXPECT_EQ(read_error, "");
}

TEST_F(SlowDiskTest, AWriteFailsIfADiskStaysStalled) {
  get_process(0).is_disk_stalled = false;
  run_for(11 * kSecondUs);
  EXPECT_TRUE(error_.value_or("").ends_with("check the disks of this shard"));
}

TEST_F(SlowDiskTest, AWriteDoesNotWaitForTheDiskOfAPeerThatStopped) {
  get_process(0).is_disk_stalled = false;
  run_for(kSecondUs);
  stop_replica(1);
  run_for(2 * kSecondUs);
  EXPECT_TRUE(error_.value_or("").starts_with("no quorum: no other replica"));
}

}  // namespace
}  // namespace flowstitch::collector
