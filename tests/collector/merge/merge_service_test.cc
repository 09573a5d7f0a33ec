#include <gtest/gtest.h>

#include "collector/merge/overlay_step.h"
#include "collector/pipeline/pipeline.h"
#include "common/base/file.h"
#include "common/protocol/routing.pb.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

constexpr Timing kTiming{.epoch_us = kSecondUs};
constexpr Epoch kEpoch = 1'000'000;
const int64_t kStartUs = kTiming.get_start_us(kEpoch);

class MergeServiceTest : public testing::Test {
 protected:
  // The flow enters and leaves at `router`, so no path has the contexts of two routers.
  void save_packet(RouterId router, int64_t offset_us, uint64_t bytes) {
    const int64_t time_us = kStartUs + offset_us;
    save_batches(store_, {.epoch = kTiming.get_epoch(time_us)},
                 {{.key = make_flow_key(1),
                   .context = {.router = router},
                   .parts = {{{1, bytes, time_us, time_us}}}}});
  }

  MergedEpochPointer read_epoch() { return service_.read_epochs(kEpoch, kEpoch).at(0); }
  EpochStatus read_status() { return service_.read_statuses(kEpoch, kEpoch).at(0); }
  uint64_t read_flow_bytes() {
    return read_rows(*read_epoch(), RowKind::kFlows).at(0).counters.bytes;
  }
  std::string get_overlay_path() { return store_.get_cache_directory(kEpoch) + "/merge.overlay"; }

  MemoryObjectStore store_;
  HistoryBuilder history_builder_{kTiming, {{"a", "b"}}, {true, true}};
  MergeService service_{kTiming, store_, history_builder_};
};

TEST_F(MergeServiceTest, LateObjectsReviseTheirEpochAndTheNext) {
  save_packet(0, 10, 100);
  EXPECT_EQ(read_flow_bytes(), 100);
  const uint64_t first_revision = read_status().revision;

  save_packet(1, -10, 100);
  EXPECT_NE(read_status().revision, first_revision);
  EXPECT_EQ(read_status().flow_count, std::nullopt);
  EXPECT_EQ(read_flow_bytes(), 0);

  pb::RoutingHistory history;
  history.set_format_version(1);
  history.set_begin_us(kStartUs - kSecondUs);
  history.set_end_us(kStartUs + 2 * kSecondUs);
  store_.write_quorum(
      {{kEpoch, ObjectKind::kRoutingHistory}, SharedBytes(history.SerializeAsString())});
  EXPECT_EQ(read_status().flow_count, 1) << "a late history must not repeat the merge";
  EXPECT_EQ(read_flow_bytes(), 0) << "routes must prove nothing";
}

TEST_F(MergeServiceTest, RetentionChangesNoCounterOfAServedEpoch) {
  save_packet(1, -10, 100);
  save_packet(0, 10, 100);
  store_.set_first_served_epoch(kEpoch);
  EXPECT_EQ(service_.read_epochs(kEpoch - 1, kEpoch).size(), 1);
  EXPECT_EQ(read_flow_bytes(), 0);

  store_.set_first_served_epoch(kEpoch + 1);
  store_.remove_epoch(kEpoch - 1);
  EXPECT_TRUE(service_.read_epochs(kEpoch - 1, kEpoch).empty());
  EXPECT_TRUE(store_.read_quorum(kEpoch, kEpoch).empty());
}

// The hash by which merge groups records omits the protocol.
TEST_F(MergeServiceTest, SeparatesFlowsWithEqualKeyHashes) {
  std::vector<FlowRecord> records;
  for (const auto& [router, protocol] : {std::pair(0, 6), {0, 17}, {0, 132}, {1, 6}, {1, 132}}) {
    FlowRecord& record = records.emplace_back(FlowRecord{.key = make_flow_key(1)});
    record.key.protocol = protocol;
    record.context.router = router;
    record.parts[0] = {{1, 100, kStartUs, kStartUs}};
  }
  save_batches(store_, {.epoch = kEpoch}, records);
  EXPECT_EQ(read_epoch()->get_status().flow_count, 3);
}

TEST_F(MergeServiceTest, ReusesTheOverlayAfterARestartAndAfterUnrelatedObjects) {
  save_packet(0, 10, 100);
  const uint64_t revision = read_epoch()->get_revision();
  store_.write_quorum({{kEpoch, ObjectKind::kBillingTotals}, SharedBytes("totals")});
  const EpochStatus status =
      MergeService(kTiming, store_, history_builder_).read_statuses(kEpoch, kEpoch).at(0);
  EXPECT_EQ(status.revision, revision);
  EXPECT_EQ(status.flow_count, 1);
}

TEST_F(MergeServiceTest, RecomputesAnOverlayWithABitFlip) {
  save_packet(0, 10, 100);
  save_packet(1, 20, 300);
  const std::vector<FlowRow> expected = read_rows(*read_epoch(), RowKind::kFlows);
  const std::string overlay = read_file(get_overlay_path());
  for (size_t offset = 0; offset < overlay.size(); offset += 23) {
    std::string flipped = overlay;
    flipped[offset] ^= 1;
    write_file(get_overlay_path(), flipped);
    std::vector<FlowRow> rows;
    try {
      rows = read_rows(*read_epoch(), RowKind::kFlows);
    } catch (const UnavailableError&) {
      rows = read_rows(*read_epoch(), RowKind::kFlows);
    }
    EXPECT_TRUE(rows == expected) << offset;
  }
  EXPECT_TRUE(store_.get_corrupt_ids().empty());
}

TEST_F(MergeServiceTest, ReportsACorruptBatchAndGivesNoAnswer) {
  save_packet(0, 10, 100);
  read_epoch();
  const StoredObject batch = store_.read_local(kEpoch)->objects.at(0);
  std::string flipped(batch.content.view());
  flipped[flipped.size() / 3] ^= 1;
  store_.write_quorum({batch.id, SharedBytes(flipped)});
  EXPECT_THROW(read_flow_bytes(), UnavailableError);  // Found by the scan.
  EXPECT_THROW(read_epoch(), UnavailableError);       // Found by the merge.
  EXPECT_TRUE(store_.get_corrupt_ids() == std::vector(2, batch.id));
}

TEST_F(MergeServiceTest, ReportsABatchThatHasTheContentOfAnother) {
  save_packet(0, 10, 100);
  save_packet(0, 5 * kSecondUs, 200);
  read_epoch();
  const ObjectId id = store_.read_local(kEpoch)->objects.at(0).id;
  store_.write_quorum({id, store_.read_local(kEpoch + 5)->objects.at(0).content});
  EXPECT_THROW(read_flow_bytes(), UnavailableError);  // Found by the scan.
  EXPECT_THROW(read_epoch(), UnavailableError);       // Found by the merge.
  EXPECT_TRUE(store_.get_corrupt_ids() == std::vector(2, id));
}

TEST_F(MergeServiceTest, AnswersWhenTheOverlayCannotBeSaved) {
  save_packet(0, 10, 100);
  std::filesystem::create_directory(get_overlay_path());
  EXPECT_EQ(read_flow_bytes(), 100);
  EXPECT_EQ(read_status().flow_count, 1);
}

TEST_F(MergeServiceTest, SplitsALongPeriodIntoConsecutiveParts) {
  for (int64_t index = 0; index < 100; ++index) save_packet(0, index * kSecondUs, 1);
  const std::vector<std::pair<Epoch, Epoch>> expected = {{5, kEpoch + 63},
                                                         {kEpoch + 64, INT64_MAX}};
  EXPECT_EQ(service_.split_period(5, INT64_MAX), expected);
}

class OverlayStepTest : public MergeServiceTest {
 protected:
  OverlayStepTest() {
    const auto is_settled = [](const EpochSnapshot& snapshot) {
      return is_epoch_settled(kTiming, snapshot, 1, [](RouterId, Epoch) { return true; });
    };
    pipeline_.set_steps({make_overlay_step(service_, store_, kTiming, is_settled)}, store_,
                        [this] { return wall_us_; });
  }

  bool is_merged_after(int64_t duration_ms) {
    now_us_ += duration_ms * kMillisecondUs;
    while (pipeline_.run_due_task(Worker::kMerge) == 0) continue;
    return read_status().flow_count.has_value();
  }

  void corrupt_first_batch() {
    const StoredObject batch = store_.read_local(kEpoch)->objects.at(0);
    std::string flipped(batch.content.view());
    flipped[flipped.size() / 3] ^= 1;
    store_.write_quorum({batch.id, SharedBytes(flipped)});
  }

  // It names a batch of router 0.
  void save_manifest() {
    pb::Manifest manifest;
    manifest.set_format_version(2);
    manifest.add_batches();
    manifest.mutable_measurement()->set_end_us(kTiming.get_end_us(kEpoch));
    store_.write_quorum(
        {{kEpoch, ObjectKind::kManifest}, SharedBytes(manifest.SerializeAsString())});
  }

  int64_t now_us_ = 0;
  int64_t wall_us_ = kTiming.get_end_us(kEpoch);
  Pipeline pipeline_{kTiming, [this] { return now_us_; }};
};

TEST_F(OverlayStepTest, SkipsAnEpochWithoutBatchesAndMergesACompleteOneSooner) {
  store_.write_quorum({{kEpoch, ObjectKind::kVersion}});
  pipeline_.mark_outdated(kEpoch);
  EXPECT_FALSE(is_merged_after(5000));

  save_packet(1, 10, 100);
  pipeline_.mark_outdated(kEpoch);
  EXPECT_FALSE(is_merged_after(100));
  EXPECT_TRUE(is_merged_after(100));

  save_manifest();
  pipeline_.mark_outdated(kEpoch);
  EXPECT_FALSE(is_merged_after(20)) << "the manifest names a missing batch";
  save_packet(0, 20, 100);
  pipeline_.mark_outdated(kEpoch);
  EXPECT_TRUE(is_merged_after(20));
  EXPECT_TRUE(std::filesystem::exists(get_overlay_path()));
}

TEST_F(OverlayStepTest, MergesAnEarlierEpochOnlyAfterAPause) {
  wall_us_ += kTiming.epoch_us;
  save_manifest();
  save_packet(0, 20, 100);
  pipeline_.mark_outdated(kEpoch);
  EXPECT_FALSE(is_merged_after(100));
  EXPECT_TRUE(is_merged_after(100));
}

// The batches become corrupt after the early merge, so the final one must not read them again.
TEST_F(OverlayStepTest, MergesEarlyOnceMostOfThePreviousEpochsRoutersHaveManifests) {
  constexpr RouterId kRouterCount = 16;
  const auto save_empty_manifest = [&](Epoch epoch, RouterId router) {
    store_.write_quorum({{epoch, ObjectKind::kManifest, router}});
    pipeline_.mark_outdated(epoch);
  };
  for (RouterId router = 0; router < kRouterCount; ++router)
    save_empty_manifest(kEpoch - 1, router);
  for (const RouterId router : {1, 2}) {
    save_batches(store_, {.epoch = kEpoch},
                 {{.key = make_flow_key(1),
                   .context = {.router = router},
                   .parts = {{{1, 100, kStartUs, kStartUs}, {60, 60}}}}});
  }
  for (RouterId router = 1; router < kRouterCount - 1; ++router)
    save_empty_manifest(kEpoch, router);
  EXPECT_FALSE(is_merged_after(20));
  corrupt_first_batch();
  save_empty_manifest(kEpoch, kRouterCount - 1);
  EXPECT_TRUE(is_merged_after(200));
  EXPECT_EQ(read_status().flow_count, 1);
}

// The batches become corrupt, which a merge would notice.
TEST_F(OverlayStepTest, ReadsABatchOnArrivalAndNotAgainUnlessItSharesAFlow) {
  const auto save_flow = [&](Epoch epoch, RouterId router, uint32_t flow_index) {
    const int64_t time_us = kTiming.get_start_us(epoch);
    save_batches(store_, {.epoch = epoch},
                 {{.key = make_flow_key(flow_index),
                   .context = {.router = router},
                   .parts = {{{1, 100, time_us, time_us}, {60, 60}}}}});
    pipeline_.mark_outdated(epoch);
  };
  save_flow(kEpoch, 0, 1);
  for (RouterId router = 1; router < 4; ++router) {
    EXPECT_FALSE(is_merged_after(10));
    save_flow(kEpoch, router, 2);
  }
  corrupt_first_batch();
  EXPECT_TRUE(is_merged_after(200));
  EXPECT_EQ(read_status().flow_count, 2);

  wall_us_ += kTiming.epoch_us;
  save_flow(kEpoch + 1, 0, 3);
  is_merged_after(200);
  EXPECT_EQ(service_.read_statuses(kEpoch + 1, kEpoch + 1).at(0).flow_count, 1);
  EXPECT_TRUE(store_.get_corrupt_ids().empty());
}

}  // namespace
}  // namespace flowstitch::collector
