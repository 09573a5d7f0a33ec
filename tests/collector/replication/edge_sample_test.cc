#include "common/edge_sample/edge_sample.h"

#include "collector/replication/matching_objects.h"
#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

using EdgeSampleUploadTest = ShardTest;

StoredObject make_edge_sample(uint64_t incarnation) {
  return {{kEpoch, ObjectKind::kEdgeSample, kRouter.index, incarnation},
          SharedBytes(encode_edge_sample({static_cast<int64_t>(incarnation)}))};
}

TEST_F(EdgeSampleUploadTest, WaitsForTwoUpgradedReplicasWithoutDelayingOtherObjects) {
  start_all_replicas();
  start_writer(kRouter);
  TestProcess& router = processes_.at(kRouter);
  router.former_release_peers = {get_collector(1), get_collector(2)};
  const StoredObject sample = make_edge_sample(1);
  upload_objects({sample});
  upload_objects({make_manifest(kEpoch)});
  run_for(2 * kSecondUs);
  EXPECT_EQ(get_result(make_manifest(kEpoch)), true);
  EXPECT_EQ(get_result(sample), std::nullopt);
  EXPECT_EQ(router.uploader->get_first_pending_epoch(), UINT64_MAX);
  router.former_release_peers.erase(get_collector(1));
  run_for(5 * kSecondUs);
  EXPECT_EQ(get_result(sample), true);
}

TEST_F(EdgeSampleUploadTest, RefusesAMalformedSample) {
  start_all_replicas();
  start_writer(kRouter);
  const StoredObject sample{make_edge_sample(1).id, SharedBytes(std::string("no sample"))};
  upload_objects({sample});
  EXPECT_EQ(get_result(sample), false);
}

TEST_F(EdgeSampleUploadTest, ReadsNeitherAnOutdatedIndexFileNorACorruptSample) {
  MemoryDisk disk;
  std::optional<LocalStore> store(disk);
  const auto write_sample = [&](uint64_t incarnation) {
    const auto [id, content] = make_edge_sample(incarnation);
    store->write_objects(
        {{{id, compute_checksum(content.view()), static_cast<uint32_t>(content.size())}, content}});
  };
  const auto count_samples = [&](uint64_t min_incarnation) {
    const QuorumResult result{"", store->select_epochs(kEpoch, kEpoch), store->get_loss_count()};
    return select_matching_objects(
               *store, result, ObjectKind::kEdgeSample,
               [&](const ObjectId& id) { return id.incarnation >= min_incarnation; })
        .size();
  };
  write_sample(1);
  write_sample(2);
  store->write_index_files();
  EXPECT_EQ(count_samples(2), 1);
  write_sample(3);
  EXPECT_EQ(count_samples(2), 2);
  store->write_index_files();
  const RecordPosition position =
      read_index_file(disk, kEpoch, IndexParts::kAll)->entries.begin()->second.position;
  disk.write_at(get_segment_path(kEpoch, position.segment), position.offset, "?");
  store.emplace(disk);
  EXPECT_THROW(count_samples(1), UnavailableError);
}

}  // namespace
}  // namespace flowstitch::collector
