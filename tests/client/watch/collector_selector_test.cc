#include "client/watch/collector_selector.h"

#include <gtest/gtest.h>

#include "common/base/time.h"

namespace flowstitch::client {
namespace {

class CollectorSelectorTest : public testing::Test {
 protected:
  // The collectors that are asked within `seconds`, without consecutive repetitions.
  std::vector<size_t> poll_collectors(int seconds) {
    std::vector<size_t> indexes = {selector_.get_index()};
    for (int window = 0; window < 4 * seconds; ++window) {
      selector_.handle_view(
          {{"router_count", 5}, {"missing_routers", missing_routers_[selector_.get_index()]}},
          now_us_ += kSecondUs / 4);
      if (selector_.get_index() != indexes.back()) indexes.push_back(selector_.get_index());
    }
    return indexes;
  }

  using Indexes = std::vector<size_t>;
  CollectorSelector selector_{3};
  std::array<std::vector<std::string>, 3> missing_routers_;  // By collector.
  int64_t now_us_ = 0;
};

TEST_F(CollectorSelectorTest, LeavesACollectorThatIsCutOffFromOneRouter) {
  EXPECT_EQ(poll_collectors(60), Indexes{0});
  missing_routers_[0] = {"a"};
  EXPECT_EQ(poll_collectors(2), (Indexes{0, 1}));
  EXPECT_EQ(poll_collectors(60), Indexes{1});
}

TEST_F(CollectorSelectorTest, AlternatesBetweenCollectorsThatHearFromDifferentRouters) {
  missing_routers_ = {{{"a"}, {"b"}, {}}};
  EXPECT_EQ(poll_collectors(4), (Indexes{0, 1, 0, 1}));
}

TEST_F(CollectorSelectorTest, EachOutageOfARouterCausesOneSwitchBetweenTheSameTwoCollectors) {
  missing_routers_.fill({"a"});
  EXPECT_EQ(poll_collectors(60), (Indexes{0, 1}));
  missing_routers_.fill({});
  EXPECT_EQ(poll_collectors(60), Indexes{1});
  missing_routers_.fill({"a"});
  EXPECT_EQ(poll_collectors(60), (Indexes{1, 0}));
}

TEST_F(CollectorSelectorTest, PassesOverEveryCollectorThatLacksMostRouters) {
  missing_routers_[0] = missing_routers_[1] = {"a", "b", "c"};
  EXPECT_EQ(poll_collectors(60), (Indexes{0, 1, 2}));
}

}  // namespace
}  // namespace flowstitch::client
