#include "feed/event_lines.h"

#include <random>

#include "tests/feed/feed_fixture.h"

namespace flowstitch::feed {
namespace {

const std::string kLink = R"(, "source": "a", "target": "b")";

class EventLines : public FeedFixture {
 protected:
  void send_line(std::string_view kind, double seconds, const std::string& members = "") {
    now_us_ = std::max(now_us_, convert_to_us(seconds));
    const std::string line = fmt::format("{{\"kind\": \"{}\", \"time_us\": {}{}}}\r\n", kind,
                                         convert_to_us(seconds), members);
    parser_.add_bytes(now_us_, line.substr(0, 9));
    parser_.add_bytes(now_us_, line.substr(9));
  }

  EventLineParser parser_{kTiming, feed_};
  int64_t now_us_ = 0;
};

TEST_F(EventLines, EveryEventIsNumberedAndSentToEveryControllerAtOnce) {
  feed_.handle_tick(5 * kSecondUs);
  EXPECT_TRUE(updates_.empty());
  send_line("state", 5);
  send_line("link_down", 6, kLink);
  send_line("link_down", 6, kLink);
  send_line("link_weight", 7, kLink + R"(, "weight": 4, "reverse_weight": 5)");
  ASSERT_EQ(updates_[0].size(), 4);
  ASSERT_EQ(updates_[1].size(), 4);
  EXPECT_EQ(updates_[1].back().event_count(), 3);
  EXPECT_EQ(*feed_.get_topology().find_link(0, 1), (Link{0, 1, 4, false}));
  EXPECT_EQ(*feed_.get_topology().find_link(1, 0), (Link{1, 0, 5, false}));
  feed_.handle_tick(now_us_ + 1);
  feed_.handle_tick(now_us_ + kSecondUs);
  EXPECT_EQ(updates_[0].size(), 5);
}

TEST_F(EventLines, AnOverloadedRouterKeepsItsBitOnEveryLinkUntilItIsCleared) {
  const auto is_overloaded = [&](RouterId source, RouterId target) {
    return feed_.get_topology().find_link(source, target)->is_source_overloaded;
  };
  send_line("state", 5,
            R"(, "version": 2, "overloaded_routers": ["a"], "links": [)"
            R"({"source": "a", "target": "c", "weight": 1}])");
  send_line("link_up", 6, kLink + R"(, "weight": 4)");
  EXPECT_TRUE(is_overloaded(0, 1) && is_overloaded(0, 2) && !is_overloaded(1, 0));
  send_line("overload", 7, R"(, "router": "a", "is_overloaded": false)");
  send_line("overload", 7, R"(, "router": "b", "is_overloaded": true)");
  EXPECT_TRUE(!is_overloaded(0, 1) && !is_overloaded(0, 2) && is_overloaded(1, 0));
  EXPECT_TRUE(feed_.is_observing());
  send_line("heartbeat", 8, R"(, "version": 3)");
  EXPECT_FALSE(feed_.is_observing());
}

TEST_F(EventLines, HistoryWaitsForTheWatermarkAndNotForTheClock) {
  send_line("state", 5);
  send_line("heartbeat", 21);
  feed_.handle_tick(100 * kSecondUs);
  EXPECT_FALSE(histories_.contains(1));
  send_line("link_down", 21, kLink);
  send_line("heartbeat", 21.000001);
  ASSERT_EQ(list_complete_epochs(), std::vector<Epoch>{1});
  EXPECT_EQ(histories_.find(1)->second.events_size(), 1);
}

TEST_F(EventLines, NoHistoryIsRecordedWithoutAState) {
  send_line("link_down", 6, kLink);
  send_line("heartbeat", 50);
  EXPECT_EQ(updates_[0].size(), 1);
  EXPECT_TRUE(histories_.empty());
}

TEST_F(EventLines, AnInvalidLineLeavesAGapUntilTheNextState) {
  for (const char* line :
       {"{", "[]", R"({"kind": "heartbeat"})", R"({"kind": "heartbeat", "time_us": 9000000000})",
        R"({"kind": "link_down", "source": "a", "target": "z", "time_us": 5000000})",
        R"({"kind": "link_weight", "source": "a", "target": "b", "time_us": 5000000})"}) {
    send_line("state", 5);
    parser_.add_bytes(now_us_, std::string(line) + "\n");
    EXPECT_FALSE(feed_.is_observing()) << line;
  }
  send_line("state", 25);
  send_line("heartbeat", 45);
  EXPECT_EQ(list_complete_epochs(), std::vector<Epoch>{3});
}

TEST_F(EventLines, AnEventBeforeTheWatermarkMakesItsEpochIncomplete) {
  send_line("state", 5);
  send_line("heartbeat", 15);
  send_line("link_down", 14, kLink);
  send_line("heartbeat", 35);
  ASSERT_EQ(list_complete_epochs(), std::vector<Epoch>{2});
  EXPECT_FALSE(histories_.find(2)->second.initial_links(0).is_up());
}

TEST_F(EventLines, AStateContinuesTheHistoryOnlyIfNoEventWasMissed) {
  send_line("state", 5, R"(, "event_count": 7)");
  send_line("state", 15, R"(, "event_count": 7)");
  send_line("heartbeat", 22);
  send_line("state", 25, R"(, "event_count": 9)");
  send_line("heartbeat", 45);
  EXPECT_EQ(list_complete_epochs(), (std::vector<Epoch>{1, 3}));
}

TEST_F(EventLines, ARestartedSourceSupersedesHigherEventCounts) {
  send_line("state", 5, R"(, "event_count": 7)");
  send_line("state", 6, R"(, "event_count": 0, "links": [{"source": "a", "target": "c"}])");
  EXPECT_GT(updates_[0].back().incarnation(), updates_[0].front().incarnation());
  EXPECT_EQ(feed_.get_topology().links, (std::vector<Link>{{0, 2, 1}, {2, 0, 1}}));
}

TEST_F(EventLines, HistoryResumesAfterAForwardAndABackwardClockStep) {
  constexpr int64_t kStepSeconds = 20 * 86'400;
  const auto confirm_time = [&](int64_t seconds) {
    feed_.handle_tick(seconds * kSecondUs);
    feed_.advance_watermark(seconds * kSecondUs);
  };
  feed_.set_state(5 * kSecondUs, 5 * kSecondUs, feed_.get_topology().links);
  for (const int64_t seconds : {25L, kStepSeconds + 26, kStepSeconds + 45, 46L, 65L}) {
    confirm_time(seconds);
  }
  EXPECT_EQ(list_complete_epochs(), (std::vector<Epoch>{1, 5, kStepSeconds / 10 + 3}));
}

// The weight of link a-b is the number of its latest event, so a history can be checked exactly.
TEST_F(EventLines, EveryHistoryIsTrueWhenTheSourceRestartsAtRandom) {
  std::mt19937 random(1);
  std::vector<int64_t> event_times_us = {0};
  bool is_source_running = false;
  for (double seconds = 5; seconds < 5000; seconds += 0.5) {
    const auto format_link = [&] {
      return fmt::format(R"("source": "a", "target": "b", "weight": {})", event_times_us.size());
    };
    if (random() % (is_source_running ? 100 : 10) == 0) {
      is_source_running = !is_source_running;
      if (is_source_running) send_line("state", seconds, ", \"links\": [{" + format_link() + "}]");
    } else if (random() % 4 == 0) {
      event_times_us.push_back(convert_to_us(seconds));
      if (is_source_running) send_line("link_weight", seconds, ", " + format_link());
    } else if (is_source_running) {
      send_line("heartbeat", seconds);
    }
  }
  const auto get_true_weight = [&](int64_t time_us) {
    return std::ranges::upper_bound(event_times_us, time_us) - event_times_us.begin();
  };
  for (const auto& [epoch, history] : histories_) {
    uint32_t weight = history.initial_links(0).weight();
    ASSERT_EQ(weight, get_true_weight(history.begin_us())) << epoch;
    for (const pb::LinkEvent& event : history.events()) {
      ASSERT_EQ(event.time_us(), event_times_us[weight]) << epoch;
      ASSERT_EQ(event.links(0).weight(), ++weight) << epoch;
    }
    ASSERT_EQ(weight, get_true_weight(history.end_us())) << epoch;
  }
  EXPECT_GT(list_complete_epochs().size(), 250);
}

}  // namespace
}  // namespace flowstitch::feed
