#include "router/node/epoch_exporter.h"

#include <future>
#include <semaphore>

#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

// The encoder's thread stops after its first batch until the test releases it.
class EpochExporterTest : public RouterTest {
 protected:
  EpochExporterTest() {
    send_versions(0, {{1, get_all_hashes()}});
    add_packets({100}, 20);
    run_tick(3900);
    router_.reset();
    const auto stop_encoder = [this] {
      encoded_batches_.release();
      if (!std::exchange(has_stopped_, true)) continuation_.get_future().wait();
    };
    exporter_.set_stream_handlers(
        {[this](UploadObject batch) { early_batches_.push_back(std::move(batch)); }, stop_encoder});
    exporter_.add_recovered_epoch(
        std::move(recover_epochs(kTiming, recovery_directory_.get_path()).at(0)));
  }

  std::counting_semaphore<> encoded_batches_{0};
  bool has_stopped_ = false;
  std::promise<void> continuation_;
  std::vector<UploadObject> early_batches_;
  EpochExporter exporter_{
      {0, kTiming, 0, kShardCount},
      /*uses_threads=*/true,
      [](pb::EpochCheckpoint&) {},
      [this](std::vector<UploadObject> objects, auto) { epochs_.push_back(std::move(objects)); }};
};

TEST_F(EpochExporterTest, UploadsTheFirstBatchOfAnEndedEpochBeforeTheNextIsEncoded) {
  encoded_batches_.acquire();
  exporter_.upload_ended_epochs(kTiming.epoch_us - 1);
  EXPECT_TRUE(early_batches_.empty());
  exporter_.upload_ended_epochs(kTiming.epoch_us);
  EXPECT_TRUE(epochs_.empty());
  continuation_.set_value();
  exporter_.upload_all_epochs();
  ASSERT_EQ(early_batches_.size(), 1);
  const UploadObject& listed = epochs_.at(0).at(0);
  EXPECT_EQ(early_batches_[0].object.id, listed.object.id);
  EXPECT_EQ(early_batches_[0].object.content.view(), listed.object.content.view());
  EXPECT_EQ(early_batches_[0].shard, listed.shard);
}

}  // namespace
}  // namespace flowstitch::router
