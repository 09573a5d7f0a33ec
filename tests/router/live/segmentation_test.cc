#include "router/live/segmentation.h"

#include <gtest/gtest.h>

#include "router/capture/packet_identity.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {
namespace {

// The IP header alone.
Frame build_outer_header(uint8_t ip_version, uint8_t protocol) {
  Frame frame = build_ip_headers({.protocol = protocol, .ip_version = ip_version}, 100);
  frame.resize(frame.size() - 20);
  return frame;
}

TEST(Segmentation, EverySegmentRepeatsAllHeaders) {
  const Frame tcp = build_ip_headers({.protocol = IPPROTO_TCP}, 100);
  const Frame gre_with_key = {0x20, 0, 0x08, 0, 0, 0, 0, 1};
  const Frame routing_header = {IPPROTO_IPIP, 0, 0, 0, 0, 0, 0, 0};
  for (const Frame& headers :
       {tcp, concatenate_frames({build_outer_header(6, IPPROTO_UDP), Frame(8)}),
        concatenate_frames({build_outer_header(4, IPPROTO_GRE), gre_with_key, tcp}),
        concatenate_frames({build_outer_header(6, IPPROTO_ROUTING), routing_header, tcp})}) {
    const auto header_size = static_cast<uint32_t>(headers.size());
    const Segments segments = compute_segments(headers, {header_size + 100'001, 1000}).value();
    EXPECT_EQ(segments.count, 101);
    EXPECT_EQ(segments.ip_size, header_size + 1000);
    EXPECT_EQ(segments.last_ip_size, header_size + 1);
    for (size_t size = 0; size < headers.size() - 7; ++size) {
      EXPECT_FALSE(compute_segments(std::span(headers).first(size), {5000, 1000})) << size;
    }
  }
}

TEST(Segmentation, TheKernelLocatesTheTcpHeaderInAUdpTunnel) {
  const Frame headers = concatenate_frames({build_outer_header(4, IPPROTO_UDP), Frame(30),
                                            build_ip_headers({.protocol = IPPROTO_TCP}, 100)});
  const Segments segments = compute_segments(headers, {90 + 3000, 1000, 70}).value();
  EXPECT_EQ(segments.count, 3);
  EXPECT_EQ(segments.ip_size, 1090);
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
  EXPECT_FALSE(compute_segments(build_ip_headers({.protocol = IPPROTO_UDP}, 5000), {5000, 0}));
}

}  // namespace
}  // namespace flowstitch::router
