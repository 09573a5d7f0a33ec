#include "collector/replication/local_store.h"

#include <gtest/gtest.h>

#include "collector/replication/retention_policy.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::collector {
namespace {

constexpr Epoch kStoredEpoch = 30'000'000;

std::vector<ObjectRecord> make_large_records(uint32_t first_sequence, uint32_t count) {
  constexpr uint32_t kSize = 1 << 20;
  std::vector<ObjectRecord> records;
  for (uint32_t sequence = first_sequence; records.size() < count; ++sequence) {
    const SharedBytes content(std::string(kSize, static_cast<char>(sequence)));
    const ObjectId id{.epoch = kStoredEpoch, .kind = ObjectKind::kBatch, .sequence = sequence};
    records.push_back({{id, compute_checksum(content.view()), kSize}, content});
  }
  return records;
}

TEST(LocalStoreTest, ParallelWritesKeepSelectionsExactAndSurviveARestart) {
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = open_disk(directory.get_path());
  LocalStore store(*disk, {.write_thread_count = 3});
  store.write_objects(make_large_records(0, 13));
  EXPECT_EQ(disk->list_directory(get_epoch_directory(kStoredEpoch)).size(), 3);

  const EpochSelection selection = store.read_inventory(kStoredEpoch).first;
  store.write_objects(make_large_records(13, 1));  // Extends the first segment.
  EXPECT_EQ(store.make_snapshot(selection)->objects.size(), 13);

  LocalStore restarted(*disk);
  for (const auto& [info, content, min_age_us] : make_large_records(0, 14)) {
    EXPECT_EQ(restarted.read_verified_object(info.id).value().info.checksum, info.checksum);
  }
}

TEST(LocalStoreTest, DefaultSizeLimitCountsTheBlocksOfSmallFiles) {
  constexpr uint64_t kLimitBytes = 100'000;
  constexpr Epoch kOpenEpoch = kStoredEpoch + 40;
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = open_disk(directory.get_path());
  LocalStore store(*disk);
  const SharedBytes content(std::string(1000, 'x'));
  for (Epoch epoch = kStoredEpoch; epoch < kOpenEpoch; ++epoch) {
    store.write_objects({{{{epoch}, compute_checksum(content.view()), 1000}, content}});
    RetentionPolicy retention({}, 86'400 * kSecondUs, kLimitBytes, 0, store);
    retention.update_vote(epoch);
    store.expire_epochs_before(retention.get_vote());
    retention.remove_expired_epochs(epoch);
  }
  const DiskUsage usage = disk->measure_usage("epochs");
  if (usage.overhead_bytes < usage.used_bytes) GTEST_SKIP() << "the file system packs small files";
  EXPECT_GT(store.get_first_retained_epoch(), kStoredEpoch);
  EXPECT_LE(store.get_used_bytes() + store.get_overhead_bytes(), kLimitBytes);
}

}  // namespace
}  // namespace flowstitch::collector
