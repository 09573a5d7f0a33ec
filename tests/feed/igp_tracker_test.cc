#include "feed/igp_tracker.h"

#include <gtest/gtest.h>

#include "common/base/log.h"

namespace flowstitch::feed {
namespace {

// The polled router a has the neighbor b in the backbone, and c in area 7.
class IgpTrackerTest : public testing::Test, private Transport {
 protected:
  IgpTrackerTest() {
    set_log_level(LogLevel::kOff);
    for (const auto& [area, neighbor] : {std::pair<AreaId, IgpId>(0, 1), {7, 2}}) {
      database_[area].lsas[{false, 0, 0}] = {.links = {{LsaLink::Type::kRouter, neighbor, 1}},
                                             .is_border = true};
      database_[area].lsas[{false, neighbor, neighbor}].links = {{LsaLink::Type::kRouter, 0, 1}};
    }
  }

  void poll_until(int64_t seconds) {
    for (; now_us_ <= seconds * kSecondUs; now_us_ += kSecondUs / 2) {
      tracker_.add_snapshot(now_us_, now_us_, database_);
      tracker_.handle_tick(now_us_);
    }
  }

  void send_message(NodeId /*destination*/, Message message) override {
    const auto update = parse_proto<pb::TopologyUpdate>(message.header.view());
    updates_[update.area()] = update;
  }
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }

  int64_t now_us_ = kSecondUs;
  LinkStateDatabase database_;
  std::map<AreaId, pb::TopologyUpdate> updates_;
  std::map<AreaId, pb::RoutingHistory> histories_;  // The latest.
  IgpTracker tracker_{Igp::kOspf,
                      {},
                      {{10 * kSecondUs}, 1},
                      {{"a", "b", "c"}, {}},
                      {{0, 0}, {1, 1}, {2, 2}},
                      *this,
                      [this](Epoch, const std::string& bytes) {
                        const auto history = parse_proto<pb::RoutingHistory>(bytes);
                        histories_[history.area()] = history;
                      }};
};

TEST_F(IgpTrackerTest, AnAreaWithoutAdjacencyIsUnobservedAndLaterDropped) {
  poll_until(100);
  ASSERT_EQ(updates_[7].links_size(), 2);
  EXPECT_TRUE(updates_[7].links(0).areas(0).is_source_border());
  database_.erase(7);
  poll_until(200);
  EXPECT_TRUE(updates_[7].is_unobserved());
  EXPECT_TRUE(histories_[7].is_retraction());
  EXPECT_FALSE(updates_[0].is_unobserved());
  EXPECT_GT(histories_[0].end_us(), 180 * kSecondUs);
  poll_until(800);
  updates_.clear();
  poll_until(801);
  EXPECT_EQ(updates_.size(), 1);
}

TEST_F(IgpTrackerTest, ALongerPollIntervalRaisesTheTimeErrorAndTheIncarnation) {
  poll_until(100);
  const uint64_t incarnation = updates_[0].incarnation();
  EXPECT_EQ(histories_[0].time_error_us(), 12 * kSecondUs);
  tracker_.set_poll_interval(3 * kSecondUs);
  poll_until(200);
  EXPECT_EQ(histories_[0].time_error_us(), 14'500'000);
  EXPECT_GT(updates_[0].incarnation(), incarnation);
}

TEST_F(IgpTrackerTest, AVirtualLinkLeavesTheBackboneUnobserved) {
  database_[0].lsas[{false, 0, 0}].links.insert({LsaLink::Type::kVirtual, 2, 1});
  poll_until(100);
  EXPECT_TRUE(updates_[0].is_unobserved());
  EXPECT_FALSE(histories_.contains(0));
}

TEST_F(IgpTrackerTest, MaxMetricOnOneOfSeveralBorderRoutersLeavesTheirAreaUnobserved) {
  database_[0].lsas[{false, 0, 0}].links = {{LsaLink::Type::kRouter, 1, UINT16_MAX}};
  database_[7].lsas[{false, 0, 0}].links = {{LsaLink::Type::kRouter, 2, UINT16_MAX},
                                            {LsaLink::Type::kStubNetwork, 9, 1}};
  poll_until(10);
  EXPECT_FALSE(updates_[7].is_unobserved());
  database_[0].lsas[{false, 1, 1}].is_border = database_[7].lsas[{false, 2, 2}].is_border = true;
  poll_until(20);
  EXPECT_TRUE(updates_[7].is_unobserved());
  EXPECT_FALSE(updates_[0].is_unobserved());
}

}  // namespace
}  // namespace flowstitch::feed
