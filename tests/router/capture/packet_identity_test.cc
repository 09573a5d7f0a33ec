#include "router/capture/packet_identity.h"

#include <gtest/gtest.h>

#include "tests/support/frame_builder.h"

namespace flowstitch::router {
namespace {

PacketIdentity read_frame_identity(const Frame& frame) {
  return read_packet_identity({.data = frame.data(), .size = static_cast<uint16_t>(frame.size())});
}

TEST(PacketIdentityTest, SurvivesForwardingAndFragmentation) {
  Frame frame = build_ip_headers({.protocol = IPPROTO_TCP}, 1500);
  frame[5] = 7;
  frame[20 + kTcpSequenceOffset + 3] = 9;
  const PacketIdentity identity = read_frame_identity(frame);
  EXPECT_EQ(identity, (PacketIdentity{7, 9}));
  store_big_endian_16(frame, 2, 1276);
  store_big_endian_16(frame, 6, 0x2000);
  --frame[8];
  EXPECT_EQ(read_frame_identity(frame), identity);
}

TEST(PacketIdentityTest, UsesAUdpChecksumOnlyIfItIsFinal) {
  for (const uint8_t ip_version : {4, 6}) {
    const size_t udp_offset = ip_version == 4 ? 20 : 40;
    Frame frame =
        build_ip_headers({{0, 1}, {0, 2}, 5, 6, IPPROTO_UDP, ip_version}, udp_offset + 80);
    const auto has_identity = [&](size_t checksum) {
      store_big_endian_16(frame, udp_offset + kUdpChecksumOffset, checksum);
      return read_frame_identity(frame) != PacketIdentity{};
    };
    EXPECT_FALSE(has_identity(0));
    EXPECT_FALSE(has_identity(1 + 2 + IPPROTO_UDP + 80));
    EXPECT_TRUE(has_identity(1234));
  }
}

}  // namespace
}  // namespace flowstitch::router
