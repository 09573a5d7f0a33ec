#include "router/node/epoch_encoder.h"

#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

ShardLayout make_layout(std::vector<Epoch> first_epochs) {
  ShardLayout layout;
  layout.first_epochs = std::move(first_epochs);
  return layout;
}

struct LayoutChange {
  std::vector<Epoch> former_first_epochs;
  std::vector<Epoch> first_epochs;
};

// A batch may be uploaded before a checkpoint lists it, so a successor encodes it again.
class EpochEncoderTest : public RouterTest, public testing::WithParamInterface<LayoutChange> {
 protected:
  static constexpr Epoch kEpoch = 2;
  static constexpr int64_t kStartMs = kEpoch * kTiming.epoch_us / kMillisecondUs;
  static constexpr uint32_t kFlowCount = 600;

  // The table has records with several parts, standby entries, and entries that became records.
  EpochEncoderTest() {
    record_budget_ = 2 * kFlowCount;
    start_router(kStartMs, {});
    send_versions(kStartMs, {{1, {{0, kHashSpaceSize / 4}}, 0, 0, kStartMs}});
    add_packets({kStartMs + 100, kStartMs + 1500, kStartMs + 3000}, kFlowCount);
    run_tick(kStartMs + 1000);
    send_versions(kStartMs + 1000, {{2, kLowerHalf, kStartMs + 2000, 0, kStartMs}});
    run_tick(kStartMs + 3900);
    router_.reset();
  }

  EpochEncoder recover_encoder(const std::vector<Epoch>& first_epochs) const {
    return {{0, kTiming, 0, make_layout(first_epochs)},
            std::move(recover_epochs(kTiming, recovery_directory_.get_path()).at(0))};
  }
};

TEST_P(EpochEncoderTest, SuccessorGivesAnEarlyBatchTheSameContent) {
  std::optional encoder = recover_encoder(GetParam().former_first_epochs);
  encoder->encode_next_batch();
  ASSERT_FALSE(encoder->is_complete());
  const UploadObject early = encoder->get_batch(0);
  const std::string content(early.object.content.view());

  encoder.emplace(recover_encoder(GetParam().first_epochs));
  ASSERT_EQ(encoder->get_batch_count(), 0);
  while (!encoder->is_complete()) encoder->encode_next_batch();
  const UploadObject batch = encoder->get_batch(0);
  EXPECT_EQ(batch.object.id, early.object.id);
  EXPECT_EQ(batch.shard, early.shard);
  EXPECT_EQ(batch.known_shard_count, early.known_shard_count);
  EXPECT_TRUE(batch.object.content.view() == content);
  EXPECT_GT(encoder->get_record_count(), kFlowCount * 2 / 5);
  EXPECT_LT(encoder->get_record_count(), kFlowCount * 3 / 5);
}

INSTANTIATE_TEST_SUITE_P(Layouts, EpochEncoderTest,
                         testing::Values(LayoutChange{{0, 0}, {0, 0}},
                                         LayoutChange{{0, 0}, {0, 0, 2}},     // An added shard.
                                         LayoutChange{{0, 0, 2}, {0, 0, 5}},  // A postponed one.
                                         LayoutChange{{0, 0, 2}, {0, 0}}));   // Outdated files.

}  // namespace
}  // namespace flowstitch::router
