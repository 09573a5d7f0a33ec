#include "router/live/segmentation.h"

#include <gtest/gtest.h>

#include "router/capture/packet_identity.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {
namespace {

TEST(Segmentation, EverySegmentRepeatsAllHeaders) {
  const Frame headers = build_ip_headers({.protocol = IPPROTO_TCP}, 100);
  const Segments segments = compute_segments(headers, {90 + 100'001, 1000, 90}).value();
  EXPECT_EQ(segments.count, 101);
  EXPECT_EQ(segments.ip_size, 1090);
  EXPECT_EQ(segments.last_ip_size, 91);
}

TEST(Segmentation, OnlyTcpSegmentsHaveAnIdentity) {
  const auto read_fourth_identity = [](uint8_t protocol) {
    Frame headers = build_ip_headers({.protocol = protocol}, 5000);
    store_big_endian_16(headers, kIpv4IdentificationOffset, 255);
    store_big_endian_16(headers, 20 + kUdpChecksumOffset, 65'000);  // Also in the sequence number.
    advance_segment_identity(headers, 3, {5000, 1000});
    return read_packet_identity({.data = headers.data(), .size = 40});
  };
  EXPECT_EQ(read_fourth_identity(IPPROTO_TCP), (PacketIdentity{258, 68'000}));
  EXPECT_EQ(read_fourth_identity(IPPROTO_UDP), PacketIdentity{});
}

TEST(Segmentation, UnknownHeadersAreNotGuessed) {
  EXPECT_FALSE(compute_segments(build_ip_headers({.protocol = IPPROTO_ESP}, 5000), {5000, 1000}));
  EXPECT_FALSE(compute_segments(build_ip_headers({.protocol = IPPROTO_UDP}, 5000), {5000, 0, 28}));
}

}  // namespace
}  // namespace flowstitch::router
