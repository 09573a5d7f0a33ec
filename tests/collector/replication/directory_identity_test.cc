#include "collector/replication/directory_identity.h"

#include <gtest/gtest-spi.h>

#include "tests/collector/replication/test_shard.h"

namespace flowstitch::collector {
namespace {

// The replicas of ShardTest write no mark, like those of release 0.5.0.
using DirectoryIdentityTest = ShardTest;

TEST_F(DirectoryIdentityTest, UnmarkedDirectoryIsAcceptedOnlyByTheShardOfItsBatches) {
  upload_epochs(kEpoch - 2, kEpoch - 1);
  upload_objects({make_manifest(kEpoch)});
  stop_replica(0);
  LocalStore store(get_disk(0));
  ShardLayout shards(2);
  shards.first_epochs.push_back(kEpoch);
  for (const uint16_t shard : {1, 2}) {
    EXPECT_THROW(claim_data_directory(store, 1, shards, shard), InputError);
  }
  claim_data_directory(store, 1, shards, 0);
  EXPECT_EQ(get_disk(0).list_directory("identity"), std::vector<std::string>{"shard-0-seed-1"});
}

TEST_F(DirectoryIdentityTest, DirectoryWhoseEpochsShowNoShardStaysUnmarked) {
  upload_objects({make_manifest(kEpoch)});
  stop_replica(0);
  LocalStore store(get_disk(0));
  for (const uint16_t shard : {1, 0}) EXPECT_NO_THROW(claim_data_directory(store, 1, 2, shard));
}

// Open: without a mark or a revision, nothing in the directory names its deployment.
TEST_F(DirectoryIdentityTest, UnmarkedDirectoryIsAcceptedByAnotherDeployment) {
  upload_epochs(kEpoch - 1, kEpoch - 1);
  stop_replica(0);
  LocalStore store(get_disk(0));
  constexpr uint64_t kOtherSeed = 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(claim_data_directory(store, kOtherSeed, 1, 0), InputError),
                          "kOtherSeed");
}

}  // namespace
}  // namespace flowstitch::collector
