#include "collector/delivery/delivery.h"

#include <gtest/gtest.h>

#include <map>

namespace flowstitch::collector {
namespace {

constexpr Timing kDeliveryTiming{.epoch_us = 100};

class DeliveryTest : public testing::Test {
 protected:
  // Appends a manifest to the chain. Its process ran for `duration_us` of the epoch.
  void write_manifest(Epoch epoch, uint64_t incarnation, int64_t duration_us = 100) {
    pb::Manifest& manifest = manifests_[{epoch, incarnation}];
    manifest.set_format_version(2);
    manifest.mutable_measurement()->set_end_us(kDeliveryTiming.get_start_us(epoch) + duration_us);
    *manifest.mutable_link() = next_link_;
    next_link_.clear_last_unproven_epoch();
    next_link_.mutable_previous()->set_epoch(epoch);
    next_link_.mutable_previous()->set_incarnation(incarnation);
  }

  void abandon_epochs(Epoch first, Epoch last) {
    pb::AbandonedEpochs& interval = *next_link_.add_abandoned_epochs();
    interval.set_first(first);
    interval.set_last(last);
  }

  EpochSnapshot make_snapshot(Epoch epoch) const {
    EpochSnapshot snapshot{epoch};
    for (const auto& [key, manifest] : manifests_) {
      if (key.first != epoch) continue;
      snapshot.objects.push_back({{epoch, ObjectKind::kManifest, 0, key.second},
                                  SharedBytes(manifest.SerializeAsString())});
    }
    return snapshot;
  }

  RouterUploads read_uploads(Epoch epoch) const {
    RouterUploads uploads;
    for (const auto& [id, content] : make_snapshot(epoch).objects)
      uploads.manifests.emplace_back(kDeliveryTiming, id, decode_manifest(content.view()));
    return uploads;
  }

  Delivery find_own_delivery(Epoch epoch) const {
    return find_delivery(epoch, read_uploads(epoch));
  }

  // Starts from the newest manifest.
  std::optional<Delivery> find_chain_delivery(Epoch epoch) const {
    const auto last = manifests_.lower_bound({epoch + 1, 0});
    const auto verdict = follow_chain(
        epoch, last == manifests_.begin() ? epoch : std::prev(last)->first.first,
        manifests_.rbegin()->first.first, std::bind_front(&DeliveryTest::read_uploads, this));
    return verdict ? std::optional(verdict->delivery) : std::nullopt;
  }

  std::map<std::pair<Epoch, uint64_t>, pb::Manifest> manifests_;  // By epoch and incarnation.
  pb::ChainLink next_link_;
};

TEST_F(DeliveryTest, AnEpochNeedsTheManifestOfEachOfItsProcesses) {
  write_manifest(9, 1);
  write_manifest(10, 1, 20);
  write_manifest(10, 2, 40);
  EXPECT_EQ(find_own_delivery(10), Delivery::kPending);
  write_manifest(10, 3);
  manifests_.erase({9, 1});
  EXPECT_EQ(find_own_delivery(10), Delivery::kDelivered);
  manifests_.erase({10, 1});
  EXPECT_EQ(find_own_delivery(10), Delivery::kPending);
  manifests_.at({10, 3}).clear_link();
  EXPECT_EQ(find_own_delivery(10), Delivery::kDelivered);
}

TEST_F(DeliveryTest, TheChainPassesOverAStopAndItsDowntime) {
  write_manifest(10, 1, 20);
  write_manifest(14, 2, 50);
  for (Epoch epoch = 20; epoch < 30; ++epoch) write_manifest(epoch, 3);
  for (Epoch epoch = 10; epoch < 20; ++epoch)
    EXPECT_EQ(find_chain_delivery(epoch), Delivery::kDelivered) << epoch;
  manifests_.erase({14, 2});
  EXPECT_EQ(find_chain_delivery(10), Delivery::kPending);
  EXPECT_EQ(find_chain_delivery(14), Delivery::kPending);
  EXPECT_EQ(find_chain_delivery(15), Delivery::kDelivered);
}

TEST_F(DeliveryTest, AnAbandonedEpochIsLostUnlessItsManifestsAreSaved) {
  write_manifest(10, 1, 20);
  write_manifest(10, 2, 40);
  abandon_epochs(10, 12);
  write_manifest(12, 3);
  EXPECT_EQ(find_chain_delivery(10), Delivery::kDelivered);
  EXPECT_EQ(find_chain_delivery(11), Delivery::kLost);
  EXPECT_EQ(find_own_delivery(12), Delivery::kDelivered);
  manifests_.erase({10, 2});
  EXPECT_EQ(find_chain_delivery(10), Delivery::kLost);
}

TEST_F(DeliveryTest, ANewChainIsALossOnlyAfterAnotherChain) {
  write_manifest(10, 1, 20);
  next_link_.Clear();
  write_manifest(13, 2);
  EXPECT_EQ(find_chain_delivery(10), Delivery::kLost);
  EXPECT_EQ(find_chain_delivery(12), Delivery::kLost);
  manifests_.at({10, 1}).clear_link();
  EXPECT_EQ(find_chain_delivery(10), std::nullopt);
}

TEST_F(DeliveryTest, AChainThatOmitsASavedManifestOrHasACycleProvesNothing) {
  write_manifest(9, 1, 20);
  const pb::ChainLink outdated_link = next_link_;
  write_manifest(10, 2, 20);
  next_link_ = outdated_link;
  write_manifest(13, 3);
  EXPECT_EQ(find_chain_delivery(10), Delivery::kLost);
  EXPECT_EQ(find_chain_delivery(11), Delivery::kLost);
  *manifests_.at({13, 3}).mutable_link() = next_link_;
  EXPECT_EQ(find_chain_delivery(11), std::nullopt);
  EXPECT_EQ(find_own_delivery(13), Delivery::kPending);
}

TEST_F(DeliveryTest, AnUnprovenEpochIsLostEvenIfItsNamedManifestsAreSaved) {
  write_manifest(8, 1, 20);
  next_link_.set_last_unproven_epoch(10);
  write_manifest(10, 3, 40);
  write_manifest(10, 4);
  write_manifest(11, 4);
  for (const Epoch epoch : {8, 9}) EXPECT_EQ(find_chain_delivery(epoch), Delivery::kLost);
  EXPECT_EQ(find_own_delivery(10), Delivery::kLost);
  EXPECT_EQ(find_own_delivery(11), Delivery::kDelivered);
  manifests_.at({10, 3}).mutable_link()->set_last_unproven_epoch(9);
  EXPECT_EQ(find_own_delivery(10), Delivery::kDelivered);
}

TEST_F(DeliveryTest, AnUnprovenNewChainIsLostUnlessItFollowsAManifestWithoutALink) {
  next_link_.set_last_unproven_epoch(10);
  write_manifest(10, 2);
  EXPECT_EQ(find_own_delivery(10), Delivery::kLost);
  write_manifest(10, 1, 20);
  EXPECT_EQ(find_own_delivery(10), Delivery::kLost);
  manifests_.at({10, 1}).clear_link();
  EXPECT_EQ(find_own_delivery(10), Delivery::kDelivered);
}

TEST_F(DeliveryTest, AnEpochIsSettledOnceNoActiveRouterIsPending) {
  const auto is_settled = [](const EpochSnapshot& snapshot, RouterId active_count) {
    return is_epoch_settled(kDeliveryTiming, snapshot, 2,
                            [&](RouterId router, Epoch) { return router < active_count; });
  };
  write_manifest(10, 1, 20);
  EXPECT_FALSE(is_settled(make_snapshot(10), 1));
  write_manifest(10, 2);
  EpochSnapshot snapshot = make_snapshot(10);
  EXPECT_TRUE(is_settled(snapshot, 1));
  EXPECT_FALSE(is_settled(snapshot, 2));
  snapshot.objects.push_back({{.epoch = 10, .kind = ObjectKind::kFence, .sequence = 1}});
  EXPECT_TRUE(is_settled(snapshot, 2));
}

}  // namespace
}  // namespace flowstitch::collector
