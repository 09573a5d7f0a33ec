#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "common/base/error.h"
#include "testbed/traffic/ring_source.h"
#include "testbed/traffic/ring_writer.h"

namespace flowstitch::testbed {
namespace {

class RingTest : public testing::Test {
 protected:
  RingSource open_source(int64_t open_time_us) const {
    return {"/proc/self/fd/" + std::to_string(memory_.get_descriptor()), open_time_us};
  }

  // The size and the content of a packet follow from its time.
  static bool try_write(RingWriter& writer, int64_t time_us, uint32_t delay_us = 0) {
    std::array<uint8_t, 64> data;
    data.fill(static_cast<uint8_t>(time_us));
    const RingEntry entry = {.ingress_us = time_us - delay_us,
                             .delay_us = delay_us,
                             .size = static_cast<uint16_t>(1 + time_us % 64)};
    return writer.try_write_packet(entry, data.data()) != nullptr;
  }

  static std::vector<int64_t> read_times(RingSource& source, int64_t limit_us) {
    std::vector<int64_t> times;
    std::array<router::Packet, 4> packets;
    while (const size_t count = source.read_packets(packets, limit_us)) {
      for (const router::Packet& packet : std::span(packets).first(count)) {
        EXPECT_EQ(packet.size, 1 + packet.time_us % 64);
        EXPECT_EQ(packet.data[packet.size - 1], static_cast<uint8_t>(packet.time_us));
        times.push_back(packet.time_us);
      }
    }
    std::ranges::sort(times);
    return times;
  }

  RingMemory memory_{2, 1024};
  RingWriter first_{memory_, 0};
  RingWriter second_{memory_, 1};
};

TEST_F(RingTest, WatermarkFollowsTheSlowestLaneAndTheLimit) {
  RingSource source = open_source(0);
  ASSERT_TRUE(try_write(first_, 10) && try_write(first_, 30) && try_write(second_, 12));
  first_.publish_watermark(40);
  second_.publish_watermark(15);
  EXPECT_EQ(read_times(source, 30), (std::vector<int64_t>{10, 12}));
  EXPECT_EQ(source.get_watermark_us(), 15);
  second_.publish_watermark(100);
  EXPECT_EQ(source.get_watermark_us(), 30);
  EXPECT_EQ(read_times(source, 50), std::vector<int64_t>{30});
  EXPECT_EQ(source.get_watermark_us(), 40);
}

TEST_F(RingTest, DelayedPacketWaitsForItsArrivalTimeAndHoldsUpNoOther) {
  RingSource source = open_source(0);
  for (int64_t time_us = 50; time_us < 56; ++time_us) ASSERT_TRUE(try_write(first_, time_us, 45));
  ASSERT_TRUE(try_write(first_, 20));
  first_.publish_watermark(100);
  second_.publish_watermark(100);
  EXPECT_EQ(read_times(source, 30), std::vector<int64_t>{20});
  EXPECT_EQ(source.get_watermark_us(), 30);
  EXPECT_EQ(read_times(source, 55), (std::vector<int64_t>{50, 51, 52, 53, 54}));
  EXPECT_EQ(read_times(source, 60), std::vector<int64_t>{55});
}

TEST_F(RingTest, PacketThatAKilledRouterHeldIsADropForItsSuccessor) {
  RingSource source = open_source(0);
  ASSERT_TRUE(try_write(first_, 50, 45));
  first_.publish_watermark(100);
  EXPECT_TRUE(read_times(source, 30).empty());
  EXPECT_EQ(open_source(40).take_drops().at(0).end_us, 51);
  EXPECT_TRUE(open_source(51).take_drops().empty());
}

TEST_F(RingTest, RestartedRouterSeesNothingFromBeforeItsStart) {
  first_.add_drop({1, 5, 3});
  ASSERT_TRUE(try_write(first_, 10) && try_write(first_, 20));
  first_.publish_watermark(21);
  RingSource source = open_source(11);
  EXPECT_EQ(read_times(source, 100), std::vector<int64_t>{20});
  EXPECT_TRUE(source.take_drops().empty());
}

TEST_F(RingTest, WatermarkWaitsForAnUndeliveredDrop) {
  RingSource source = open_source(0);
  second_.publish_watermark(1000);
  int64_t time_us = 0;
  while (try_write(first_, 0)) ++time_us;
  first_.add_drop({time_us, 200, 2});
  first_.add_drop({300, 301, 1});
  first_.publish_watermark(500);
  EXPECT_EQ(read_times(source, 1000).size(), time_us);
  EXPECT_EQ(source.get_watermark_us(), time_us);
  first_.publish_watermark(500);
  read_times(source, 1000);
  EXPECT_EQ(source.get_watermark_us(), 500);
  const std::vector<router::CaptureDrop> drops = source.take_drops();
  ASSERT_EQ(drops.size(), 1);
  EXPECT_EQ(std::tuple(drops[0].begin_us, drops[0].end_us, drops[0].packet_count),
            std::tuple(time_us, 301, 3U));
}

TEST_F(RingTest, ConcurrentReaderReceivesEveryPacket) {
  constexpr int64_t kPacketCount = 2000;
  second_.publish_watermark(kPacketCount);
  const std::jthread writer([&] {
    for (int64_t time_us = 0; time_us < kPacketCount; ++time_us) {
      while (!try_write(first_, time_us)) std::this_thread::yield();
      first_.publish_watermark(time_us + 1);
    }
  });
  RingSource source = open_source(0);
  size_t packet_count = 0;
  for (; source.get_watermark_us() < kPacketCount; std::this_thread::yield()) {
    packet_count += read_times(source, kPacketCount).size();
  }
  EXPECT_EQ(packet_count, kPacketCount);
}

TEST_F(RingTest, RejectsOtherFiles) { EXPECT_THROW(RingSource("/dev/null", 0), InputError); }

}  // namespace
}  // namespace flowstitch::testbed
