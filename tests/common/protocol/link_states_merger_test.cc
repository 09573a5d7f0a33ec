#include "common/protocol/link_states_merger.h"

#include <gtest/gtest.h>

#include "common/base/time.h"
#include "common/protocol/link_states.h"

namespace flowstitch {
namespace {

// Area N has one link, from router N to router 9. The weight tells which feed reported it.
class LinkStatesMergerTest : public testing::Test {
 protected:
  void send_update(int64_t seconds, AreaId area, uint32_t incarnation, bool is_unobserved = false) {
    pb::TopologyUpdate update;
    update.set_area(area);
    update.set_incarnation(incarnation);
    update.set_is_unobserved(is_unobserved);
    encode_links(std::array{Link{static_cast<RouterId>(area), 9, incarnation}},
                 *update.mutable_links());
    const auto merged = merger_.add_update(seconds * kSecondUs, update, 10);
    if (!merged) return;
    ++change_count_;
    weights_.clear();
    for (const pb::LinkState& link : merged->links()) weights_.push_back(link.weight());
  }

  LinkStatesMerger merger_;
  std::vector<uint32_t> weights_;
  int change_count_ = 0;
};

TEST_F(LinkStatesMergerTest, FollowsOneFeedUntilItFallsSilent) {
  for (const int64_t seconds : {1, 2, 3}) {
    send_update(seconds, 0, 20);
    send_update(seconds, 0, 10);
  }
  EXPECT_EQ(change_count_, 1);
  EXPECT_EQ(weights_, std::vector<uint32_t>{20});
  send_update(6, 0, 10);
  EXPECT_EQ(weights_, std::vector<uint32_t>{10});
}

TEST_F(LinkStatesMergerTest, PrefersAFeedThatObservesItsArea) {
  send_update(1, 0, 20);
  send_update(1, 0, 20, /*is_unobserved=*/true);
  send_update(1, 0, 10);
  send_update(2, 0, 20, /*is_unobserved=*/true);
  EXPECT_EQ(weights_, std::vector<uint32_t>{10});
}

TEST_F(LinkStatesMergerTest, KeepsASilentAreaForAnHour) {
  send_update(1, 0, 10);
  send_update(1, 1, 20);
  send_update(3000, 0, 11);
  EXPECT_EQ(weights_, (std::vector<uint32_t>{11, 20}));
  send_update(4000, 0, 11);
  EXPECT_EQ(weights_, std::vector<uint32_t>{11});
}

}  // namespace
}  // namespace flowstitch
