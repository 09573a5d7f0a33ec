#include "collector/versions/recent_versions.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/base/error.h"
#include "tests/support/memory_object_store.h"

namespace flowstitch::collector {
namespace {

// Records the greatest number of epochs in one quorum read.
struct CountingStore final : ObjectStore {
  Epoch get_first_served_epoch() override { return store.get_first_served_epoch(); }
  std::vector<EpochDigest> list_local_epochs(Epoch first, Epoch last) override {
    return store.list_local_epochs(first, last);
  }
  EpochSnapshotPointer read_local(Epoch epoch) override { return store.read_local(epoch); }
  std::vector<EpochSnapshotPointer> read_retained(Epoch first, Epoch last) override {
    std::vector<EpochSnapshotPointer> snapshots = store.read_retained(first, last);
    max_epoch_count = std::max(max_epoch_count, snapshots.size());
    return snapshots;
  }
  void write_quorum(const StoredObject& object) override {
    if (remaining_write_count-- == 0) throw UnavailableError("no quorum");
    store.write_quorum(object);
  }
  void report_corruption(const ObjectId& id) override { store.report_corruption(id); }
  std::string get_cache_directory(Epoch epoch) override { return store.get_cache_directory(epoch); }

  MemoryObjectStore store;
  size_t max_epoch_count = 0;
  size_t remaining_write_count = SIZE_MAX;
};

TEST(RecentVersionsTest, InterruptedCopyAfterAnOutageHidesNoActiveVersion) {
  constexpr Epoch kOpenEpoch = kFirstTimedEpoch + 20;
  CountingStore store;
  for (const uint32_t number : {6, 7}) {
    pb::StoredVersion stored;
    stored.mutable_info()->set_version(number);
    stored.set_oldest_version(6);
    stored.set_compressed_tables(compress_tables({}));
    store.write_quorum({{kOpenEpoch - 10, ObjectKind::kVersion, 0, 0, number},
                        encode_version(stored, {})->content});
  }
  store.remaining_write_count = 1;
  EXPECT_THROW(copy_versions(store, read_recent_versions(store, kOpenEpoch, 0).active, kOpenEpoch),
               UnavailableError);
  const std::vector<VersionPointer> active = read_recent_versions(store, kOpenEpoch, 0).active;
  ASSERT_EQ(active.size(), 2);
  EXPECT_EQ(active.back()->get_number(), 7);
}

TEST(RecentVersionsTest, ALongPeriodIsReadInSmallPartsAndCanBeCancelled) {
  constexpr uint32_t kVersionCount = 200;
  constexpr Epoch kLast = kFirstTimedEpoch + kVersionCount;
  CountingStore store;
  for (uint32_t number = 1; number <= kVersionCount; ++number) {
    pb::StoredVersion stored;
    stored.mutable_info()->set_version(number);
    stored.set_previous_send_us(number - 1);
    const ObjectId id{kFirstTimedEpoch + number, ObjectKind::kVersion, 0, 0, number};
    store.write_quorum({id, encode_version(stored, {})->content});
  }
  const auto infos = read_version_infos(store, kFirstTimedEpoch, kLast, {});
  ASSERT_EQ(infos.size(), kVersionCount);
  for (uint32_t number = 1; number < kVersionCount; ++number) {
    EXPECT_EQ(infos[number - 1].send_us(), number);
  }
  EXPECT_EQ(store.max_epoch_count, 32);

  const std::stop_source cancellation;
  cancellation.request_stop();
  EXPECT_THROW(read_version_infos(store, kFirstTimedEpoch, kLast, cancellation.get_token()),
               UnavailableError);
}

}  // namespace
}  // namespace flowstitch::collector
