#include <gtest/gtest.h>

#include "collector/misdating/misdated_list.h"
#include "collector/misdating/misdating_detector.h"
#include "common/base/file.h"
#include "common/protocol/manifest.pb.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kEpoch = 1'000'000;

using Incarnations = std::set<uint64_t>;

// Epochs are given as offsets from kEpoch. One router records them.
class MisdatingTest : public testing::Test {
 protected:
  MisdatingTest() { restart_collector(); }

  void restart_collector() {
    detector_.emplace(
        store_, [this](Epoch epoch) { return list_ids(epoch); }, arrival_log_path_);
  }

  // The clock runs from the start of `first` to the end of `last`.
  void record_epochs(uint64_t incarnation, Epoch first, Epoch last) {
    for (Epoch epoch = kEpoch + first; epoch <= kEpoch + last; ++epoch) {
      detector_->check_epochs(epoch);
      upload_epochs(incarnation, epoch - kEpoch, epoch - kEpoch);
    }
  }

  // The collector's clock does not advance.
  void upload_epochs(uint64_t incarnation, Epoch first, Epoch last, int64_t clock_error_us = 1) {
    pb::Manifest manifest;
    manifest.set_format_version(1);
    manifest.set_clock_error_us(clock_error_us);
    for (Epoch epoch = kEpoch + first; epoch <= kEpoch + last; ++epoch) {
      for (const ObjectKind kind : {ObjectKind::kBatch, ObjectKind::kManifest}) {
        store_.write_quorum(
            {{epoch, kind, 0, incarnation}, SharedBytes(manifest.SerializeAsString())});
      }
    }
  }

  void run_clock(Epoch first, Epoch last) {
    for (Epoch offset = first; offset <= last; ++offset) detector_->check_epochs(kEpoch + offset);
  }

  void write_lists_of_release_0_5(uint64_t incarnation, Epoch first, Epoch last) {
    for (Epoch epoch = kEpoch + first; epoch <= kEpoch + last; ++epoch) {
      StoredObject list =
          make_misdated_list(std::vector<ObjectId>{{epoch, ObjectKind::kBatch, 0, incarnation},
                                                   {epoch, ObjectKind::kManifest, 0, incarnation}});
      list.id.source = 0;
      store_.write_quorum(list);
    }
  }

  Incarnations read_incarnations(Epoch offset, Dating dating = Dating::kCorrect) {
    Incarnations incarnations;
    const EpochSnapshotPointer snapshot = StoreView(store_, dating).read_local(kEpoch + offset);
    for (const auto& [id, content] : snapshot->objects) {
      if (id.kind != ObjectKind::kMisdatedList) incarnations.insert(id.incarnation);
    }
    return incarnations;
  }

  size_t count_misdated_epochs() {
    return StoreView(store_, Dating::kMisdated).read_retained(0, INT64_MAX).size();
  }

  std::vector<ObjectId> list_ids(Epoch epoch) {
    std::vector<ObjectId> ids;
    const EpochSnapshotPointer snapshot = store_.read_local(epoch);
    for (const StoredObject& object : snapshot->objects) ids.push_back(object.id);
    return ids;
  }

  MemoryObjectStore store_;
  TemporaryDirectory directory_;
  const std::string arrival_log_path_ = directory_.get_path() + "/arrivals";
  std::optional<MisdatingDetector> detector_;
};

TEST_F(MisdatingTest, FutureRecordsAreSeparatedBeforeTheirEpochArrives) {
  record_epochs(1, 0, 4);
  record_epochs(1, 30, 32);
  record_epochs(2, 8, 29);
  for (const Epoch offset : {30, 31, 32}) {
    record_epochs(2, offset, offset);
    EXPECT_EQ(read_incarnations(offset), Incarnations{2});
    EXPECT_EQ(read_incarnations(offset, Dating::kMisdated), Incarnations{1});
  }
  record_epochs(2, 33, 40);
  EXPECT_EQ(count_misdated_epochs(), 3);
}

TEST_F(MisdatingTest, RecordsOfASmallForwardStepAreSeparatedAfterwards) {
  record_epochs(1, 0, 4);
  record_epochs(1, 9, 11);
  record_epochs(2, 8, 15);
  for (const Epoch offset : {9, 10, 11}) EXPECT_EQ(read_incarnations(offset), Incarnations{2});
}

TEST_F(MisdatingTest, ABackwardStepHidesNothingAndItsRecordsAreSeparatedOnceItIsUndone) {
  record_epochs(1, 0, 20);
  record_epochs(2, 5, 17);
  EXPECT_EQ(count_misdated_epochs(), 0);
  const size_t object_count = store_.read_local(kEpoch + 5)->objects.size();
  record_epochs(2, 34, 34);
  for (Epoch offset = 0; offset <= 20; ++offset) {
    EXPECT_EQ(read_incarnations(offset), Incarnations{1});
  }
  EXPECT_EQ(count_misdated_epochs(), 13);
  EXPECT_GT(StoreView(store_, Dating::kCorrect).read_local(kEpoch + 5)->objects.size(),
            object_count);
}

TEST_F(MisdatingTest, ABackwardStepIntoAnOutageHidesNothing) {
  record_epochs(1, 0, 4);
  record_epochs(2, 10, 30);
  record_epochs(3, 6, 14);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, ABackwardStepOverTwoRestartsHidesNothing) {
  record_epochs(1, 0, 5);
  record_epochs(2, 5, 10);
  record_epochs(3, 10, 30);
  record_epochs(4, 2, 20);
  record_epochs(4, 49, 52);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, ALateSecondRecordingOfOneRouterIsSeparated) {
  record_epochs(1, 0, 20);
  upload_epochs(2, 5, 7);
  run_clock(21, 25);
  EXPECT_EQ(count_misdated_epochs(), 3);
  EXPECT_EQ(read_incarnations(6), Incarnations{1});
}

TEST_F(MisdatingTest, LateUploadsNeverHideRecordsThatArrivedOnTime) {
  record_epochs(1, 0, 2);
  record_epochs(2, 3, 6);
  run_clock(7, 9);
  upload_epochs(1, 3, 9);
  record_epochs(1, 10, 15);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, TwoRecordingsThatArrivedOnTimeBothStay) {
  for (Epoch offset = 0; offset < 12; ++offset) {
    record_epochs(1, offset, offset);
    if (offset == 4 || offset == 5) upload_epochs(2, offset, offset);
  }
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, ABackwardStepOfAllClocksOverAWholeProcessHidesNothing) {
  record_epochs(1, 5, 7);
  run_clock(8, 9);
  record_epochs(2, 2, 15);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, ASlowCollectorClockHidesNothing) {
  Epoch offset = 0;
  for (const Epoch lag_epoch_count : {2, 6}) {
    run_clock(offset, offset + 19);
    for (offset += 20; offset % 30 != 0; ++offset) {
      upload_epochs(1, offset + lag_epoch_count, offset + lag_epoch_count);
      run_clock(offset, offset);
      EXPECT_EQ(count_misdated_epochs(), 0);
    }
  }
}

TEST_F(MisdatingTest, FutureRecordsReturnIfTheirProcessContinuesOnTime) {
  record_epochs(1, 30, 32);
  run_clock(10, 31);
  record_epochs(1, 33, 42);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, ListsOfRelease05StayOnlyBesideACredibleSecondRecording) {
  upload_epochs(1, 0, 3);
  write_lists_of_release_0_5(1, 0, 3);
  store_.write_quorum({{kEpoch + 1, ObjectKind::kManifest, 0, 2}, SharedBytes("")});
  upload_epochs(2, 2, 2, /*clock_error_us=*/16 * kSecondUs);
  upload_epochs(2, 3, 3);
  record_epochs(3, 10, 15);
  EXPECT_EQ(count_misdated_epochs(), 1);
  for (const Epoch offset : {0, 1, 2}) EXPECT_TRUE(read_incarnations(offset).contains(1));
  EXPECT_EQ(read_incarnations(3), Incarnations{2});
}

TEST_F(MisdatingTest, RestartsAreNotMisdated) {
  record_epochs(1, 0, 4);
  record_epochs(2, 4, 4);
  record_epochs(3, 4, 5);
  record_epochs(4, 5, 12);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, ListOfRelease05ThatChoseTheWrongRecordingIsReplaced) {
  upload_epochs(1, 10, 12);
  upload_epochs(2, 3, 14);  // Its clock is 12 epochs behind, and is then corrected.
  write_lists_of_release_0_5(1, 10, 12);
  record_epochs(2, 27, 32);
  for (const Epoch offset : {10, 11, 12})
    EXPECT_EQ(read_incarnations(offset), (Incarnations{1, 2}));
}

TEST_F(MisdatingTest, ListOfRelease05ThatChoseTheRightRecordingStays) {
  upload_epochs(1, 0, 20);
  upload_epochs(2, 5, 7);
  write_lists_of_release_0_5(2, 5, 7);
  record_epochs(2, 24, 30);
  restart_collector();
  record_epochs(2, 31, 35);
  for (const Epoch offset : {5, 6, 7}) EXPECT_EQ(read_incarnations(offset), Incarnations{1});
}

TEST_F(MisdatingTest, ArrivalTimesSurviveARestartOfTheCollector) {
  record_epochs(1, 0, 20);
  restart_collector();
  record_epochs(1, 21, 25);
  upload_epochs(2, 5, 7);
  run_clock(26, 30);
  EXPECT_EQ(count_misdated_epochs(), 3);
  EXPECT_EQ(read_incarnations(6), Incarnations{1});
}

TEST_F(MisdatingTest, RecordsThatArriveWhileTheCollectorIsDownAreNotLate) {
  record_epochs(1, 0, 10);
  run_clock(11, 11);
  upload_epochs(2, 9, 10);
  upload_epochs(1, 11, 19);
  restart_collector();
  record_epochs(1, 20, 25);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

TEST_F(MisdatingTest, DamagedArrivalLogIsIgnored) {
  record_epochs(1, 0, 20);
  std::string content = read_file(arrival_log_path_);
  content[content.size() / 2] ^= 1;
  write_file(arrival_log_path_, content);
  restart_collector();
  upload_epochs(2, 5, 7);
  record_epochs(1, 21, 25);
  EXPECT_EQ(count_misdated_epochs(), 0);
}

}  // namespace
}  // namespace flowstitch::collector
