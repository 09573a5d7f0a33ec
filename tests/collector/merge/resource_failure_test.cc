// Merges and scans whose memory runs out, or whose files become unreadable.
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "collector/merge/merge_service.h"
#include "collector/merge/merged_batch.h"
#include "common/base/file.h"
#include "common/base/file_mapping.h"
#include "tests/collector/merge/merged_rows.h"
#include "tests/support/memory_object_store.h"
#include "tests/support/record_builder.h"

namespace flowstitch::collector {
namespace {

class ResourceFailureTest : public testing::Test {
 protected:
  static constexpr Epoch kMergedEpoch = 30'000'000;

  ResourceFailureTest() {
    const int64_t time_us = Timing().get_start_us(kMergedEpoch) + kSecondUs;
    save_batches(store_, {.epoch = kMergedEpoch},
                 {{.key = make_flow_key(1), .parts = {{{1, 100, time_us, time_us}}}}});
  }

  MergedEpochPointer merge_with_usage(uint64_t used_bytes, uint64_t limit_bytes) {
    const MergeOptions options{.memory_limit_bytes = limit_bytes,
                               .read_used_bytes = [=] { return used_bytes; }};
    store_.remove_cache_file(kMergedEpoch, "merge.overlay");
    return MergeService({}, store_, history_builder_, options)
        .read_epochs(kMergedEpoch, kMergedEpoch)
        .at(0);
  }

  // Replaces the batch with a mapping of a file, whose path it returns.
  std::string map_batch() {
    const StoredObject batch = store_.read_local(kMergedEpoch)->objects.at(0);
    std::string path = store_.get_cache_directory(kMergedEpoch) + "/segment";
    write_file(path, batch.content.view());
    store_.write_quorum({batch.id, map_file(path)});
    return path;
  }

  // The memory limit is `limit_factor` times the batch's size. Status 0 means CorruptDataError.
  void merge_truncated_batch_and_exit(const std::string& path, uint64_t limit_factor) {
    const MergeInput input{store_.read_local(kMergedEpoch)};
    int check_count = 0;  // The first check precedes the loading of the batch.
    const MergeOptions options{.memory_limit_bytes = limit_factor * count_batch_bytes(input),
                               .read_used_bytes = [&] {
                                 if (++check_count == 2) std::filesystem::resize_file(path, 0);
                                 return uint64_t{0};
                               }};
    try {
      merge_epoch(input, {}, {}, options);
    } catch (const CorruptDataError&) {
      std::_Exit(0);
    }
  }

  MemoryObjectStore store_;
  HistoryBuilder history_builder_{{}, {{"a"}}, {true}};
};

TEST_F(ResourceFailureTest, MergeEndsBeforeItFillsTheMemory) {
  EXPECT_THROW(merge_with_usage(1401, 1600), UnavailableError);
  EXPECT_EQ(merge_with_usage(1400, 1600)->get_flow_count(), 1);
  EXPECT_EQ(merge_with_usage(999'999, 1'000'000)->get_flow_count(), 1) << "a small merge";
}

TEST_F(ResourceFailureTest, MergeSurvivesTheTruncationOfABatchThatItHasLoaded) {
  const std::string path = map_batch();
  EXPECT_EXIT(merge_truncated_batch_and_exit(path, /*limit_factor=*/16), testing::ExitedWithCode(0),
              "");
}

TEST_F(ResourceFailureTest, LargeMergeSurvivesTheTruncationOfABatchThatItHasLoaded) {
  const std::string path = map_batch();
  EXPECT_EXIT(merge_truncated_batch_and_exit(path, /*limit_factor=*/15), testing::ExitedWithCode(0),
              "");
}

// The file is emptied and restored again and again, so some reads fail after their first page.
TEST_F(ResourceFailureTest, MergesAndScansSurviveTruncationsDuringTheirReads) {
  std::vector<FlowRecord> records(kMaxBatchRecordCount);
  for (uint32_t index = 0; index < records.size(); ++index)
    records[index].key = make_flow_key(index);
  save_batches(store_, {.epoch = kMergedEpoch}, records);
  const std::string content(store_.read_local(kMergedEpoch)->objects.at(0).content.view());
  const std::string path = map_batch();
  const std::jthread truncator([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::ofstream(path, std::ios::binary) << content;
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  });
  MergeService service({}, store_, history_builder_, {});
  for (int failure_count = 0; failure_count < 300;) {
    try {
      const MergedEpochPointer epoch = service.read_epochs(kMergedEpoch, kMergedEpoch).at(0);
      ASSERT_EQ(read_rows(*epoch, RowKind::kFlows).size(), records.size());
    } catch (const UnavailableError&) {
      ++failure_count;
    }
  }
}

TEST_F(ResourceFailureTest, ScanSurvivesTheTruncationOfItsBatch) {
  const ObjectId id = store_.read_local(kMergedEpoch)->objects.at(0).id;
  const std::string path = map_batch();
  MergeService service({}, store_, history_builder_);
  const std::vector<uint32_t> rows{0};
  const auto read_bytes = [&](MergedBatch& merged) {
    ValueBlock values;
    merged.read_values(Field::kBytes, rows, values);
    return values[0];
  };
  const auto scan_batch = [&](MergedBatch& merged) {
    EXPECT_EQ(read_bytes(merged), 100);
    std::filesystem::resize_file(path, 0);
    EXPECT_EQ(read_bytes(merged), 100);
    merged.read_rows(rows, {});  // Needs further sections.
  };
  const MergedEpochPointer epoch = service.read_epochs(kMergedEpoch, kMergedEpoch).at(0);
  EXPECT_THROW(epoch->visit_batch(0, RowKind::kFlows, scan_batch), UnavailableError);
  EXPECT_TRUE(store_.get_corrupt_ids() == std::vector{id});
}

}  // namespace
}  // namespace flowstitch::collector
