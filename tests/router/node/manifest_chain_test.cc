#include "router/node/manifest_chain.h"

#include "tests/router/node/router_fixture.h"
#include "tests/support/memory_disk.h"

namespace flowstitch::router {
namespace {

class ManifestChainTest : public RouterTest, public TaskExecutor {
 protected:
  ManifestChainTest() { restart_router(0); }

  void submit_task(std::function<void()> task, std::function<void(int64_t)> /*handler*/) override {
    if (is_disk_writable_) task();
  }
  std::optional<Release> get_peer_release(NodeId peer) const override {
    return peer.index == kShardCount * kReplicaCount - 1 ? last_collector_release_
                                                         : kCurrentRelease;
  }

  void restart_router(int64_t time_ms, const StopRecord& previous_stop = {}) {
    incarnation_ = time_ms + 1;
    chain_ = &saved_chain_.emplace(kTiming, incarnation_, *disk_, *this);
    start_router(time_ms, previous_stop);
    send_versions(time_ms + 20, {{1, kLowerHalf}});
    run_tick(time_ms + 30);
  }
  void stop_router(int64_t time_ms) { router_->stop_recording(time_ms * kMillisecondUs); }
  void lose_recovery_files() {
    for (const auto& entry : std::filesystem::directory_iterator(recovery_directory_.get_path()))
      std::filesystem::remove_all(entry.path());
  }

  // For each manifest: its epoch, the chain id, the previous epoch or -1, and the bounds of the
  // abandoned intervals.
  std::vector<Numbers> list_links() const {
    std::vector<Numbers> links;
    for (size_t index = 0; index < epochs_.size(); ++index) {
      const pb::ChainLink link = get_manifest(index).link();
      Numbers& numbers = links.emplace_back();
      for (const uint64_t number : {epochs_[index].back().object.id.epoch, link.chain_id(),
                                    link.has_previous() ? link.previous().epoch() : UINT64_MAX})
        numbers.push_back(static_cast<int64_t>(number));
      for (const pb::AbandonedEpochs& interval : link.abandoned_epochs()) {
        numbers.push_back(static_cast<int64_t>(interval.first()));
        numbers.push_back(static_cast<int64_t>(interval.last()));
      }
    }
    return links;
  }

  // For each manifest: its last_unproven_epoch, or -1.
  Numbers list_unproven_epochs() const {
    Numbers epochs;
    for (size_t index = 0; index < epochs_.size(); ++index) {
      const pb::ChainLink link = get_manifest(index).link();
      epochs.push_back(
          link.has_last_unproven_epoch() ? static_cast<int64_t>(link.last_unproven_epoch()) : -1);
    }
    return epochs;
  }

  pb::Manifest parse_stored_manifest(size_t index) const {
    return parse_proto<pb::Manifest>(epochs_.at(index).back().object.content.view());
  }

  std::unique_ptr<MemoryDisk> disk_ = std::make_unique<MemoryDisk>();
  bool is_disk_writable_ = true;
  std::optional<Release> last_collector_release_ = kCurrentRelease;
  std::optional<ManifestChain> saved_chain_;
};

TEST_F(ManifestChainTest, PassesOverTheDowntimeAfterAStopAndAfterARecoveredCrash) {
  run_tick(4000);
  stop_router(5000);
  restart_router(13'000);
  restart_router(21'000);
  run_tick(24'000);
  EXPECT_EQ(list_links(), (std::vector<Numbers>{{0, 1, -1}, {1, 1, 0}, {3, 1, 1}, {5, 1, 3}}));
  EXPECT_EQ(disk_->list_directory("manifest-chain").size(), 1);
}

TEST_F(ManifestChainTest, AbandonsTheEpochsOfAPowerLossAndOfAFailedUpload) {
  run_tick(4000);
  lose_recovery_files();
  restart_router(13'000);
  run_tick(16'000);
  chain_->handle_upload_result({{.epoch = 9, .kind = ObjectKind::kManifest}, 0, false});
  chain_->handle_upload_result({{.epoch = 7, .kind = ObjectKind::kManifest}, 0, true});
  run_tick(20'000);
  EXPECT_EQ(list_links(),
            (std::vector<Numbers>{{0, 1, -1}, {3, 1, 0, 1, 3}, {4, 1, 3, 1, 3, 9, 9}}));
}

TEST_F(ManifestChainTest, BeginsANewChainInAnEmptyOrDamagedDirectory) {
  stop_router(1000);
  disk_ = std::make_unique<MemoryDisk>();
  restart_router(5000);
  stop_router(6000);
  disk_->append_to_file("manifest-chain/" + disk_->list_directory("manifest-chain").at(0),
                        std::array<std::string_view, 1>{"\x20\x01"});
  restart_router(9000);
  run_tick(12'000);
  EXPECT_EQ(list_links(), (std::vector<Numbers>{{0, 1, -1}, {1, 5001, -1}, {2, 9001, -1}}));
  EXPECT_EQ(list_unproven_epochs(), (Numbers{-1, -1, 2}));
}

TEST_F(ManifestChainTest, ProvesARestartWhoseChainFileAgreesWithTheStopRecord) {
  stop_router(5000);
  restart_router(6000, stop_record_);
  run_tick(8000);
  EXPECT_EQ(list_unproven_epochs(), (Numbers{-1, -1, -1}));
}

TEST_F(ManifestChainTest, LeavesTheEpochOfAStopUnprovenIfTheChainFileIsMissing) {
  stop_router(5000);
  disk_->remove_path("manifest-chain");
  restart_router(6000, stop_record_);
  run_tick(8000);
  run_tick(12'000);
  EXPECT_EQ(list_unproven_epochs(), (Numbers{-1, -1, 1, -1}));
}

TEST_F(ManifestChainTest, LeavesTheEpochOfAStopUnprovenIfTheChainFileIsStale) {
  run_tick(4000);
  is_disk_writable_ = false;
  stop_router(5000);
  restart_router(9000, stop_record_);
  run_tick(12'000);
  EXPECT_EQ(list_unproven_epochs(), (Numbers{-1, -1, 1}));
}

TEST_F(ManifestChainTest, RemembersATornChainFileAcrossAPowerLoss) {
  run_tick(4000);
  disk_->set_free_bytes(5);
  stop_router(5000);
  disk_->set_free_bytes(UINT64_MAX);
  restart_router(5500);
  lose_recovery_files();
  restart_router(6000);
  run_tick(8000);
  EXPECT_EQ(list_unproven_epochs(), (Numbers{-1, -1, 1}));
  EXPECT_EQ(get_manifest(2).link().chain_id(), 1);
}

TEST_F(ManifestChainTest, ProvesARecoveredEpochWithOneProcessDespiteATornChainFile) {
  disk_->set_free_bytes(0);
  run_tick(4000);
  run_tick(4100);
  restart_router(9000);
  run_tick(12'000);
  EXPECT_EQ(list_unproven_epochs(), (Numbers{-1, 0, -1}));
}

TEST_F(ManifestChainTest, SupersedesChainFilesThatItCannotList) {
  stop_router(5000);
  disk_->set_read_failure(MemoryDisk::ReadFailure::kMetadata);
  restart_router(6000);
  stop_router(7000);
  disk_->set_read_failure(MemoryDisk::ReadFailure::kNone);
  restart_router(7500);
  run_tick(8000);
  EXPECT_EQ(list_unproven_epochs(), (Numbers{-1, -1, 1, -1}));
  EXPECT_EQ(get_manifest(3).link().chain_id(), 6001);
}

TEST_F(ManifestChainTest, ContinuesFromAClosedCheckpointThatTheDiskDoesNotKnow) {
  is_disk_writable_ = is_spool_writable_ = false;
  run_tick(4000);
  run_tick(4100);
  restart_router(5000);
  run_tick(8000);
  EXPECT_EQ(list_links(), (std::vector<Numbers>{{0, 1, -1}, {0, 1, -1}, {1, 1, 0}}));
  EXPECT_EQ(epochs_[0].back().object.content.view(), epochs_[1].back().object.content.view());
}

TEST_F(ManifestChainTest, NeverNamesAManifestWhoseCheckpointStayedOpen) {
  run_tick(4000);
  run_tick(4100);
  pb::EpochCheckpoint checkpoint =
      recover_epochs(kTiming, recovery_directory_.get_path()).at(0).checkpoint;
  chain_->append_manifest(checkpoint);
  restart_router(5000);
  run_tick(8000);
  EXPECT_EQ(list_links(), (std::vector<Numbers>{{0, 1, -1}, {1, 1, 0}}));
}

TEST_F(ManifestChainTest, WritesFormat1UntilEveryCollectorIsKnownToReadFormat2) {
  last_collector_release_.reset();
  run_tick(4000);
  last_collector_release_ = Release::kVersion6;
  run_tick(8000);
  last_collector_release_ = Release::kVersion7;
  run_tick(12'000);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(parse_stored_manifest(index).format_version(), index < 2 ? 1 : 2);
    EXPECT_EQ(get_claimed_ranges(index, 1), kLowerHalf);
    EXPECT_TRUE(get_manifest(index).has_link());
  }
}

TEST_F(ManifestChainTest, ResumesACheckpointOfFormat1) {
  add_packets({100}, 50);
  run_tick(1000);
  router_.reset();
  EpochFiles files(std::filesystem::directory_iterator(recovery_directory_.get_path())->path());
  pb::EpochCheckpoint checkpoint = files.load_checkpoint();
  checkpoint.set_format_version(1);
  downgrade_manifest(*checkpoint.mutable_manifest());
  files.save_checkpoint(checkpoint);
  restart_router(2000);
  run_tick(4000);
  EXPECT_EQ(decode_claims(get_manifest(0)),
            (std::vector<Claim>{{kTestHops, kLowerHalf[0], 20'000, kSecondUs, 1},
                                {kTestHops, kLowerHalf[0], 2 * kSecondUs, 4 * kSecondUs, 1}}));
  EXPECT_GT(get_records(0).size(), 10);
}

}  // namespace
}  // namespace flowstitch::router
