// Interrupts a replica before each change of a file in a compaction, a recompaction and a refill.
#include "tests/collector/compaction/compacting_shard.h"

namespace flowstitch::collector {
namespace {

enum class Activity { kCompaction, kRecompaction, kRefill };
enum class Fault { kCrash, kPowerLoss, kTornWrites, kWipe };

class InterruptionTest : public testing::TestWithParam<std::tuple<Activity, Fault>> {
 protected:
  static void start_activity(CompactingShard& shard) {
    const Activity activity = std::get<Activity>(GetParam());
    shard.save_period(kPeriodStart);
    ASSERT_TRUE(activity == Activity::kCompaction || shard.compact_period());
    if (activity == Activity::kRefill) return shard.wipe_replica(0);
    if (activity == Activity::kRecompaction)
      shard.save_objects({make_flow_batch(kPeriodStart + 1, 2)});
    for (const uint16_t index : {0, 1, 2}) shard.write_candidate(index);
  }

  static void apply_fault(CompactingShard& shard) {
    const Fault fault = std::get<Fault>(GetParam());
    if (fault == Fault::kCrash) return shard.start_replica(0);
    if (fault == Fault::kWipe) return shard.wipe_replica(0);
    for (const uint16_t index : {0, 1, 2}) {
      shard.stop_replica(index);
      shard.disks[index].lose_unsynced_data(
          [&](size_t size) { return fault == Fault::kPowerLoss ? 0 : (size + 1) / 2; });
      shard.start_replica(index);
    }
  }
};

TEST_P(InterruptionTest, LosesNoRecordAndFinishes) {
  for (uint64_t change_count = 0;; ++change_count) {
    SCOPED_TRACE(change_count);
    CompactingShard shard;
    start_activity(shard);
    shard.processes[0]->disk.remaining_change_count = change_count;
    ASSERT_TRUE(shard.run_until([&] { return !shard.processes[0] || shard.is_compacted(); }));
    if (shard.processes[0]) {
      EXPECT_GT(change_count, 10);
      return;
    }
    apply_fault(shard);
    // A replica that has lost no synced data needs nothing from its peers.
    if (std::get<Fault>(GetParam()) != Fault::kWipe &&
        std::get<Activity>(GetParam()) != Activity::kRefill) {
      for (const uint16_t index : {0, 1, 2}) {
        LocalStore& store = shard.get_store(index);
        ASSERT_EQ(shard.read_records(
                      index, {.selections = store.select_epochs(kFirstTimedEpoch, kLastEpoch)}),
                  shard.saved_records);
      }
    }
    for (const uint16_t index : {0, 1, 2})
      ASSERT_TRUE(shard.run_until([&] { return shard.has_all_records(index); }));
    ASSERT_TRUE(shard.compact_period());
    for (const uint16_t index : {0, 1, 2}) {
      ASSERT_TRUE(shard.run_until(
          [&] { return shard.disks[index].list_directory(kRunDirectory).size() == 1; }));
      ASSERT_TRUE(shard.has_all_records(index));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(EveryStep, InterruptionTest,
                         testing::Combine(testing::Values(Activity::kCompaction,
                                                          Activity::kRecompaction,
                                                          Activity::kRefill),
                                          testing::Values(Fault::kCrash, Fault::kPowerLoss,
                                                          Fault::kTornWrites, Fault::kWipe)));

}  // namespace
}  // namespace flowstitch::collector
