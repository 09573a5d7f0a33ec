#pragma once

#include <gtest/gtest.h>

#include <map>

#include "common/base/log.h"
#include "feed/feed.h"

namespace flowstitch::feed {

// A feed for the triangle a, b, c with 10 s epochs, a 1 s guard interval and two controllers.
class FeedFixture : public testing::Test, private Transport {
 protected:
  static constexpr Timing kTiming{10 * kSecondUs, 0, kSecondUs};

  explicit FeedFixture(int64_t time_error_us = 0)
      : feed_({kTiming, 2, 1, time_error_us},
              {{"a", "b", "c"}, {{0, 1, 1}, {0, 2, 1}, {1, 0, 1}, {1, 2, 1}, {2, 0, 1}, {2, 1, 1}}},
              *this, [this](Epoch epoch, const std::string& bytes) {
                histories_.emplace(epoch, parse_proto<pb::RoutingHistory>(bytes));
              }) {
    set_log_level(LogLevel::kOff);
  }

  std::vector<Epoch> list_complete_epochs() const {
    std::vector<Epoch> epochs;
    for (const auto& [epoch, history] : histories_) {
      const int64_t margin_us = kTiming.get_guard_us() + history.time_error_us();
      if (history.begin_us() <= kTiming.get_start_us(epoch) - margin_us &&
          history.end_us() >= kTiming.get_end_us(epoch) + margin_us) {
        epochs.push_back(epoch);
      }
    }
    for (const auto& [epoch, history] : histories_) {
      if (history.is_retraction()) std::erase(epochs, epoch);
    }
    return epochs;
  }

  std::multimap<Epoch, pb::RoutingHistory> histories_;
  std::map<uint16_t, std::vector<pb::TopologyUpdate>> updates_;  // By controller index.
  Feed feed_;

 private:
  void send_message(NodeId destination, Message message) override {
    updates_[destination.index].push_back(parse_proto<pb::TopologyUpdate>(message.header.view()));
  }
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
};

}  // namespace flowstitch::feed
