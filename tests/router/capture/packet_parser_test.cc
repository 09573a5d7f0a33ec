#include "router/capture/packet_parser.h"

#include <gtest/gtest.h>

#include <random>

#include "router/capture/packet_identity.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {
namespace {

const FlowKey kIpv4Key{{192, 0, 2, 1}, {198, 51, 100, 7}, 40'000, 443, IPPROTO_TCP, 4};
const FlowKey kIpv6Key{{0x20, 1, 0x0D, 0xB8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1},
                       {0x20, 1, 0x0D, 0xB8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2},
                       40'001,
                       22,
                       IPPROTO_TCP,
                       6};

struct ParseResult {
  ParseStatus status;
  FlowKey key;
  uint32_t ip_length;
  uint8_t tcp_flags;
  uint16_t ttl;
};

ParseResult parse_frame(const Frame& frame, uint16_t link_type = kLinkTypeRawIp) {
  ParsedPacket parsed;
  const ParseStatus status =
      parse_packet({0, frame.data(), static_cast<uint16_t>(frame.size()), link_type}, parsed);
  return {status, parsed.key, parsed.ip_length, parsed.tcp_flags, parsed.ttl};
}

FlowKey remove_ports(FlowKey key) {
  key.src_port = key.dst_port = 0;
  return key;
}

Frame insert_extension_headers(uint8_t first_protocol, const Frame& headers) {
  Frame frame = build_ip_headers(kIpv6Key, 200);
  frame[6] = first_protocol;
  frame.insert(frame.begin() + 40, headers.begin(), headers.end());
  return frame;
}

TEST(PacketParserTest, KeyIsEqualUnderEveryEncapsulation) {
  for (const FlowKey& key : {kIpv4Key, kIpv6Key}) {
    const Frame ethernet = build_ethernet_header(key.ip_version == 4 ? 0x0800 : 0x86DD);
    const Frame type(ethernet.end() - 2, ethernet.end());
    const Frame mpls =
        concatenate_frames({build_ethernet_header(0x8847), {0, 1, 0, 9, 0, 2, 1, 9}});
    const Frame ppp = {0, static_cast<uint8_t>(key.ip_version == 4 ? 0x21 : 0x57)};
    const std::vector<std::pair<uint16_t, Frame>> encapsulations = {
        {101, {}},
        {0, {2, 0, 0, 0}},
        {1, ethernet},
        {1, concatenate_frames({build_ethernet_header(0x88A8), {0, 1, 0x81, 0, 0, 2}, type})},
        {1, mpls},
        {1, concatenate_frames({mpls, {0, 0, 0, 0}, ethernet})},
        {1, concatenate_frames({mpls, ethernet})},
        {1, concatenate_frames({build_ethernet_header(0x8864), {0x11, 0, 0, 1, 0, 0}, ppp})},
        {1, concatenate_frames({build_ethernet_header(100), {0xAA, 0xAA, 3, 0, 0, 0}, type})},
        {9, concatenate_frames({{0xFF, 3}, ppp})},
        {104, concatenate_frames({{0x0F, 0}, type})},
        {113, concatenate_frames({Frame(14), type})},
        {276, concatenate_frames({type, Frame(18)})},
        {239, {2, 0, 0, 0, 5, 0, 1, 0, 0, 0, 0, 0, 64, 0, 9, 0}},
        {239, {2, 0, 0, 0, 0, 5, 0, 1, 0, 0, 0, 0, 0, 64, 0, 9}}};
    for (const auto& [link_type, header] : encapsulations) {
      SCOPED_TRACE(testing::PrintToString(header));
      const ParseResult result =
          parse_frame(concatenate_frames({header, build_ip_headers(key, 1400, 0x12)}), link_type);
      ASSERT_EQ(result.status, ParseStatus::kParsed);
      EXPECT_EQ(result.key, key);
      EXPECT_EQ(result.ip_length, 1400);
      EXPECT_EQ(result.tcp_flags, 0x12);
    }
  }
}

TEST(PacketParserTest, TruncatedPacketCountsOnceItsAddressesAreCaptured) {
  for (const FlowKey& key : {kIpv4Key, kIpv6Key}) {
    const Frame frame = build_ip_headers(key, 1400, 0x12);
    const int header_size = key.ip_version == 4 ? 20 : 40;
    for (int size = 0; size <= std::ssize(frame); ++size) {
      const ParseResult result = parse_frame(Frame(frame.begin(), frame.begin() + size));
      ASSERT_EQ(result.status, size < header_size ? ParseStatus::kTruncated : ParseStatus::kParsed);
      if (size < header_size) continue;
      EXPECT_EQ(result.key, size < header_size + 4 ? remove_ports(key) : key);
      EXPECT_EQ(result.ip_length, 1400);
      EXPECT_EQ(result.tcp_flags, size < header_size + 14 ? 0 : 0x12);
    }
  }
}

TEST(PacketParserTest, OnlyTheFirstFragmentHasPorts) {
  Frame frame = build_ip_headers(kIpv4Key, 1400);
  store_big_endian_16(frame, 6, 0x2000);
  EXPECT_EQ(parse_frame(frame).key, kIpv4Key);
  store_big_endian_16(frame, 6, 0x2001);
  EXPECT_EQ(parse_frame(frame).key, remove_ports(kIpv4Key));

  frame = insert_extension_headers(IPPROTO_FRAGMENT, {IPPROTO_TCP, 0, 0, 1, 0, 0, 0, 0});
  EXPECT_EQ(parse_frame(frame).key, kIpv6Key);
  store_big_endian_16(frame, 42, 8);
  EXPECT_EQ(parse_frame(frame).key, remove_ports(kIpv6Key));
}

TEST(PacketParserTest, SecondEightByteFragmentHasTheTcpFlags) {
  Frame first = build_ip_headers(kIpv4Key, 28, 0x10);  // The flags lie in the link padding.
  store_big_endian_16(first, 6, 0x2000);
  EXPECT_EQ(parse_frame(first).tcp_flags, 0);
  Frame second = first;
  store_big_endian_16(second, 6, 0x2001);
  second[20 + 5] = 0x02;
  EXPECT_EQ(parse_frame(second).tcp_flags, 0x02);

  second = insert_extension_headers(IPPROTO_FRAGMENT, {IPPROTO_TCP, 0, 0, 9, 0, 0, 0, 0});
  second[48 + 5] = 0x02;
  EXPECT_EQ(parse_frame(second).tcp_flags, 0x02);
}

TEST(PacketParserTest, ZeroLengthFieldMeansTheLengthOfTheFrame) {
  for (const Frame& frame : {build_ip_headers(kIpv4Key, 0), build_ip_headers(kIpv6Key, 40)}) {
    const auto size = static_cast<uint16_t>(frame.size());
    const Packet packet{.data = frame.data(), .size = size, .uncaptured_size = 100'000U - size};
    ParsedPacket parsed;
    ParseStatusCounts counts{};
    PacketDetails details;
    ASSERT_EQ(parse_packets({&packet, 1}, &parsed, &details, counts), 1);
    EXPECT_EQ(parsed.ip_length, 100'000);
    EXPECT_NE(parsed.key.dst_port, 0);
  }
  Frame padded = build_ip_headers(kIpv6Key, 40);
  padded[6] = IPPROTO_NONE;
  EXPECT_EQ(parse_frame(padded).ip_length, 40);
}

TEST(PacketParserTest, TtlIncludesTheTopLabel) {
  for (const FlowKey& key : {kIpv4Key, kIpv6Key}) {
    const Frame frame = build_ip_headers(key, 100);
    EXPECT_EQ(parse_frame(frame).ttl, 64);
    const Frame labels = {0, 1, 0, 7, 0, 2, 1, 9};
    EXPECT_EQ(parse_frame(concatenate_frames({labels, frame}), kLinkTypeMpls).ttl, 7 * 256 + 64);
  }
}

TEST(PacketParserTest, SkipsOptionsAndExtensionHeaders) {
  Frame frame = build_ip_headers(kIpv4Key, 1400);
  frame[0] = 0x47;
  frame.insert(frame.begin() + 20, 8, 1);
  EXPECT_EQ(parse_frame(frame).key, kIpv4Key);

  const Frame headers = concatenate_frames(
      {{IPPROTO_ROUTING, 0}, Frame(6), {IPPROTO_AH, 2}, Frame(22), {IPPROTO_TCP, 4}, Frame(22)});
  EXPECT_EQ(parse_frame(insert_extension_headers(IPPROTO_HOPOPTS, headers)).key, kIpv6Key);
}

TEST(PacketParserTest, IcmpTypeAndCodeFormTheDestinationPort) {
  FlowKey key = kIpv4Key;
  key.protocol = IPPROTO_ICMP;
  key.src_port = 3 << 8 | 1;  // The first two bytes of the header.
  const ParseResult result = parse_frame(build_ip_headers(key, 100));
  EXPECT_EQ(result.key.src_port, 0);
  EXPECT_EQ(result.key.dst_port, 3 * 256 + 1);
}

TEST(PacketParserTest, NamesTheReasonForAnUnparsedFrame) {
  Frame frame = build_ip_headers(kIpv4Key, 100);
  EXPECT_EQ(parse_frame(frame, 127).status, ParseStatus::kUnsupportedLinkType);
  EXPECT_EQ(parse_frame(concatenate_frames({build_ethernet_header(0x0806), frame}), 1).status,
            ParseStatus::kNotIp);
  EXPECT_EQ(parse_frame(build_ethernet_header(0x8100), 1).status, ParseStatus::kTruncated);
  for (const uint8_t first_byte : {0x44, 0x55}) {
    frame[0] = first_byte;
    EXPECT_EQ(parse_frame(frame).status, ParseStatus::kMalformed);
  }
}

TEST(PacketParserTest, EachPacketOfABatchHasItsOwnLinkType) {
  const Frame frame = build_ip_headers(kIpv6Key, 200);
  const auto size = static_cast<uint16_t>(frame.size());
  const std::array packets = {Packet{0, frame.data(), size, kLinkTypeRawIp},
                              Packet{0, frame.data(), size, kLinkTypeEthernet}};
  std::array<ParsedPacket, 2> parsed;
  ParseStatusCounts counts{};
  std::vector<PacketDetails> details(packets.size());
  EXPECT_EQ(parse_packets(packets, parsed.data(), details.data(), counts), 1);
}

// A TCP or UDP frame with one inverted bit and a random size. It fills its allocation, so that
// AddressSanitizer detects a read past its end.
Frame generate_damaged_frame(uint16_t link_type, std::mt19937& random) {
  FlowKey key{.src_port = static_cast<uint16_t>(random()),
              .dst_port = static_cast<uint16_t>(random()),
              .protocol = random() % 2 == 0 ? uint8_t{6} : uint8_t{17},
              .ip_version = random() % 2 == 0 ? uint8_t{4} : uint8_t{6}};
  std::ranges::generate(key.src_addr, std::ref(random));
  std::ranges::generate(key.dst_addr, std::ref(random));
  Frame frame = build_ip_headers(key, random() % 2 == 0 ? random() % 64 : random() % 65'000,
                                 static_cast<uint8_t>(random()));
  if (key.ip_version == 4) store_big_endian_16(frame, kIpv4IdentificationOffset, random());
  if (key.protocol == IPPROTO_TCP) std::generate_n(frame.end() - 16, 8, std::ref(random));
  if (link_type == kLinkTypeEthernet) {
    frame =
        concatenate_frames({build_ethernet_header(key.ip_version == 4 ? 0x0800 : 0x86DD), frame});
  }
  frame[random() % frame.size()] ^= 1 << random() % 8;
  frame.resize(random() % 100);
  frame.shrink_to_fit();
  return frame;
}

// parse_packets uses vector instructions where the processor has them, and parse_packet does not.
TEST(PacketParserTest, BatchesMatchSinglePacketsOnMutatedAndTruncatedFrames) {
  const auto get_fields = [](const ParsedPacket& parsed) {
    return std::tie(parsed.key, parsed.ip_length, parsed.tcp_flags, parsed.time_us, parsed.hops,
                    parsed.ttl, parsed.input_port, parsed.output_port);
  };
  std::mt19937 random(1);
  size_t identified_count = 0;
  for (size_t iteration = 0; iteration < 1000; ++iteration) {
    std::vector<Frame> frames(iteration % (kMaxParsedPacketCount + 1));
    std::vector<Packet> packets;
    std::vector<ParsedPacket> expected;
    ParseStatusCounts expected_counts{};
    for (Frame& frame : frames) {
      const uint16_t link_type = random() % 2 == 0 ? kLinkTypeEthernet : kLinkTypeRawIp;
      frame = generate_damaged_frame(link_type, random);
      packets.push_back({std::ssize(packets), frame.data(), static_cast<uint16_t>(frame.size()),
                         link_type, 1, 2, 3, 4, 5});
      ParsedPacket parsed;
      const ParseStatus status = parse_packet(packets.back(), parsed);
      ++expected_counts[static_cast<size_t>(status)];
      if (status == ParseStatus::kParsed) expected.push_back(parsed);
    }
    std::vector<ParsedPacket> actual(packets.size());
    ParseStatusCounts counts{};
    std::vector<PacketDetails> details(packets.size());
    actual.resize(parse_packets(packets, actual.data(), details.data(), counts));
    ASSERT_EQ(counts, expected_counts) << iteration;
    ASSERT_TRUE(std::ranges::equal(actual, expected, {}, get_fields, get_fields)) << iteration;
    for (size_t index = 0; index < actual.size(); ++index) {
      const auto& [sequence, acknowledgment, length, flags, protocol, identification] =
          details[index];
      if (protocol != IPPROTO_TCP && identification == 0) continue;
      ++identified_count;
      const PacketIdentity identity = {identification,
                                       protocol == IPPROTO_TCP ? sequence + acknowledgment : 0};
      ASSERT_EQ(identity, read_packet_identity(packets[index + actual[index].frame_offset]));
      ASSERT_EQ(std::tie(length, flags),
                std::tie(actual[index].ip_length, actual[index].tcp_flags));
    }
  }
#ifdef __x86_64__
  EXPECT_GT(identified_count, 1000);
#endif
}

}  // namespace
}  // namespace flowstitch::router
