#include "testbed/node/faulty_host.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>

#include "common/protocol/control.pb.h"

namespace flowstitch::testbed {
namespace {

constexpr uint16_t kRouterCount = 100;
constexpr size_t kRepeatCount = 10;
constexpr int64_t kMaxDelayUs = 400 * kMillisecondUs;

struct RecordingTransport final : Transport {
  void send_message(NodeId destination, Message message) override {
    const uint32_t version =
        parse_proto<pb::Assignment>(message.header.view()).versions(0).version();
    if (versions[destination.index].empty())
      last_first_delivery_us = read_clock_us(CLOCK_MONOTONIC);
    versions[destination.index].push_back(version);
    ++message_count;
  }

  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }

  std::map<uint16_t, std::vector<uint32_t>> versions;
  size_t message_count = 0;
  int64_t last_first_delivery_us = 0;
};

TEST(FaultyHost, AssignmentsStayInOrderAndRepeatsDoNotShortenTheDelay) {
  FaultyHost host({.max_router_delay_us = kMaxDelayUs});
  RecordingTransport transport;
  const int64_t begin_us = read_clock_us(CLOCK_MONOTONIC);
  for (const uint32_t version : {1, 2}) {
    pb::Assignment assignment;
    assignment.add_versions()->set_version(version);
    for (size_t index = 0; index < kRouterCount * kRepeatCount; ++index) {
      host.send_message(transport, {Role::kRouter, static_cast<uint16_t>(index % kRouterCount)},
                        make_message(Channel::kControl, assignment));
    }
  }
  for (; transport.message_count < 2 * kRouterCount * kRepeatCount; usleep(kMillisecondUs)) {
    host.flush_messages(transport);
  }
  for (const auto& entry : transport.versions) EXPECT_TRUE(std::ranges::is_sorted(entry.second));
  // One draw per router fails this with probability 0.8^100. One per repeat passes with 1e-5.
  EXPECT_GT(transport.last_first_delivery_us - begin_us, kMaxDelayUs * 8 / 10);
}

}  // namespace
}  // namespace flowstitch::testbed
