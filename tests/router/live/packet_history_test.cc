#include "router/live/packet_history.h"

#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

class PacketHistoryTest : public testing::Test {
 protected:
  void add_discard(const CapturedPacket& packet) {
    history_->add_discard(packet, summarize_packet(packet.get_ip_bytes()));
  }

  // For a departure of packet_ in another buffer.
  bool has_whole_key() const {
    CapturedPacket departure = packet_;
    departure.buffer_tag = 0;
    return history_->find_discard(departure, summarize_packet(departure.get_ip_bytes()))
        .same_key_time_us.has_value();
  }

  std::unique_ptr<PacketHistory> history_ = std::make_unique<PacketHistory>();
  CapturedPacket packet_ = make_captured_packet(build_packet(make_key("2001::1", "2001::2"), 48));
};

TEST_F(PacketHistoryTest, NoBufferTagDisplacesTheKeyOfItsOwnDiscard) {
  for (packet_.buffer_tag = 1; packet_.buffer_tag < 200'000; ++packet_.buffer_tag) {
    add_discard(packet_);
    ASSERT_TRUE(has_whole_key()) << packet_.buffer_tag;
  }
}

TEST_F(PacketHistoryTest, LinkLocalPacketsDisplaceNoDiscard) {
  add_discard(packet_);
  CapturedPacket multicast = make_captured_packet(build_packet(make_key("fe80::1", "ff02::2"), 48));
  for (; multicast.buffer_tag < 200'000; ++multicast.buffer_tag) add_discard(multicast);
  EXPECT_TRUE(has_whole_key());
}

}  // namespace
}  // namespace flowstitch::router
