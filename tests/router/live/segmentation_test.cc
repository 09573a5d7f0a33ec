#include "router/live/segmentation.h"

#include <gtest/gtest.h>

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
    const Segments segments = compute_segments(headers, header_size + 100'001, 1000).value();
    EXPECT_EQ(segments.count, 101);
    EXPECT_EQ(segments.ip_size, header_size + 1000);
    EXPECT_EQ(segments.last_ip_size, header_size + 1);
    for (size_t size = 0; size < headers.size(); ++size) {
      EXPECT_FALSE(compute_segments(std::span(headers).first(size), 5000, 1000)) << size;
    }
  }
}

TEST(Segmentation, TunnelOnAnUnknownUdpPortIsNotOvercounted) {
  const Frame headers = build_ip_headers({.dst_port = 5555, .protocol = IPPROTO_UDP}, 100);
  constexpr uint32_t kOuterHeaderBytes = 28;
  constexpr uint32_t kInnerHeaderBytes = 40;
  EXPECT_EQ(compute_segments(headers, kOuterHeaderBytes + 3000, 1000, 3).value().count, 3);
  EXPECT_FALSE(compute_segments(headers, kOuterHeaderBytes + kInnerHeaderBytes + 3000, 1000, 3));
}

TEST(Segmentation, UnknownHeadersAreNotGuessed) {
  for (const FlowKey& key :
       {FlowKey{.dst_port = 4789, .protocol = IPPROTO_UDP}, FlowKey{.protocol = IPPROTO_ESP}}) {
    EXPECT_FALSE(compute_segments(build_ip_headers(key, 5000), 5000, 1000));
  }
}

}  // namespace
}  // namespace flowstitch::router
