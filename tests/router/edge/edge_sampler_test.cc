#include "router/edge/edge_sampler.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>
#include <set>

#include "common/base/error.h"
#include "router/capture/ip_layout.h"
#include "router/capture/ip_payload.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {
namespace {

struct SamplerInput {
  uint16_t link_type = kLinkTypeRawIp;
  Frame link_header;
  bool is_ipv6_only = false;
  PortIndex port_count = 1;
  bool is_scrubbed = false;
};

// It is random, or the sum of the pseudo-header as before checksum offload. Some frames get
// payload.
void write_udp_checksum(std::mt19937& random, Frame& headers) {
  const size_t header_size = headers[0] >> 4 == 4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  const ByteView addresses = get_ip_addresses(headers);
  uint32_t sum = IPPROTO_UDP + get_ip_size(headers) - header_size;
  for (size_t offset = 0; offset < addresses.size(); offset += 2)
    sum += read_big_endian_16(addresses, offset);
  headers.resize(header_size + 8 + random() % 12);
  store_big_endian_16(headers, header_size + 6, random() % 2 == 0 ? sum % UINT16_MAX : random());
}

// The same 30,000 packets of random kinds, which enter and leave at this router.
EdgeSample sample_random_packets(const SamplerInput& input) {
  EdgeSampler sampler(Timing(), 1);
  sampler.start_epoch(0);
  FlowHasher hasher(HashKey{1});
  std::mt19937 random(1);
  for (uint32_t index = 0; index < 30'000; ++index) {
    FlowKey key{{10}, {20}, static_cast<uint16_t>(index)};
    key.protocol = std::array<uint8_t, 3>{IPPROTO_TCP, IPPROTO_UDP, IPPROTO_ICMP}[random() % 3];
    key.ip_version = random() % 2 == 0 || input.is_ipv6_only ? 6 : 4;
    Frame headers = build_ip_headers(key, 100 + random() % 1400);
    for (size_t offset = headers.size() - 16; offset < headers.size() - 8; ++offset)
      headers[offset] = static_cast<uint8_t>(random());
    if (key.protocol == IPPROTO_UDP) write_udp_checksum(random, headers);
    if (key.ip_version == 4) {
      store_big_endian_16(headers, 4, random() % 4 == 0 ? 0 : random());
      store_big_endian_16(headers, 6, random() % 8 == 0 ? 100 : 0x4000);
    }
    Frame frame = concatenate_frames({input.link_header, headers});
    if (input.link_type == kLinkTypeEthernet)
      store_big_endian_16(frame, input.link_header.size() - 2,
                          key.ip_version == 4 ? 0x0800 : 0x86DD);
    const auto port = static_cast<PortIndex>(index % input.port_count);
    const Packet packet{.time_us = kSecondUs,
                        .data = frame.data(),
                        .size = static_cast<uint16_t>(frame.size()),
                        .link_type = input.link_type,
                        .input_port = port,
                        .output_port = port,
                        .is_reentering = input.is_scrubbed,
                        .is_diverted = input.is_scrubbed};
    ParsedPacket parsed;
    PacketDetails details;
    ParseStatusCounts counts{};
    EXPECT_EQ(parse_packets({&packet, 1}, &parsed, &details, counts), 1);
    const FlowHash hash = hasher.hash_key(parsed.key);
    sampler.add_packets({{&parsed, 1}, &details, &hash, &packet});
  }
  return sampler.take_sample();
}

// Only plain headers take the fast way to a packet's identity.
TEST(EdgeSamplerTest, TheLinkLayerDoesNotChangeTheSample) {
  const std::vector<SampledPacket> expected = sample_random_packets({}).directions[0].packets;
  EXPECT_GT(expected.size(), 2500);
  const Frame vlan_header = concatenate_frames({build_ethernet_header(0x8100), {0x45, 1, 0, 0}});
  for (const SamplerInput& input :
       {SamplerInput{kLinkTypeEthernet, build_ethernet_header(0)},
        SamplerInput{kLinkTypeEthernet, vlan_header}, SamplerInput{kLinkTypeMpls, {0, 0, 1, 0}}}) {
    EXPECT_TRUE(sample_random_packets(input).directions[0].packets == expected);
  }
}

// Several copies of a packet lie in one group, and frames without IP shift the indexes.
TEST(EdgeSamplerTest, BurstsOfIdenticalPacketsInABatchHaveTheirTrueSize) {
  constexpr size_t kBatchCount = 2000;
  constexpr uint32_t kBurstSize = 10;
  EdgeSampler sampler(Timing(), 1);
  sampler.start_epoch(0);
  FlowHasher hasher(HashKey{1});
  std::array<ParsedPacket, kMaxParsedPacketCount> parsed;
  std::array<PacketDetails, kMaxParsedPacketCount> details;
  std::array<FlowHash, kMaxParsedPacketCount> hashes;
  ParseStatusCounts counts{};
  for (uint16_t batch = 0; batch < kBatchCount; ++batch) {
    std::vector<Frame> frames(20);
    std::vector<Packet> packets;
    for (uint16_t kind = 0; Frame & frame : frames) {
      frame =
          build_ip_headers({{10}, {20}, batch, static_cast<uint16_t>(kind % 4), IPPROTO_UDP}, 100);
      store_big_endian_16(frame, 4, kind / 4);
      packets.push_back({.data = frame.data()});
      packets.insert(packets.end(), kBurstSize,
                     {.time_us = kSecondUs,
                      .data = frame.data(),
                      .size = static_cast<uint16_t>(frame.size()),
                      .previous = kind % 4 == 1 ? RouterId{1} : kNoRouter,
                      .next = kind % 4 == 0 ? RouterId{1} : kNoRouter,
                      .is_reentering = kind % 4 == 2});
      ++kind;
    }
    const size_t count = parse_packets(packets, parsed.data(), details.data(), counts);
    for (size_t index = 0; index < count; ++index)
      hashes[index] = hasher.hash_key(parsed[index].key);
    sampler.add_packets({{parsed.data(), count}, details.data(), hashes.data(), packets.data()});
  }
  const EdgeSample sample = sampler.take_sample();
  for (const SampleDirection direction : kSampleDirections) {
    std::map<uint16_t, double> bytes_by_port;
    for (const SampledPacket& packet : sample[direction].packets)
      bytes_by_port[packet.key.dst_port] +=
          static_cast<double>(convert_to_threshold(sample[direction].min_level));
    const auto expected_ports = direction == SampleDirection::kEntering
                                    ? std::vector<uint16_t>{0, 3}
                                    : std::vector<uint16_t>{1, 2, 3};
    ASSERT_TRUE(std::ranges::equal(std::views::keys(bytes_by_port), expected_ports));
    for (const auto& [port, bytes] : bytes_by_port)
      EXPECT_NEAR(bytes / (kBatchCount * 5 * kBurstSize * 100), 1, 0.1) << port;
  }
}

TEST(EdgeSamplerTest, OmitsThePacketsFromAndToAScrubber) {
  for (const DirectionSample& direction : sample_random_packets({.is_scrubbed = true}).directions)
    EXPECT_TRUE(direction.packets.empty());
}

TEST(EdgeSamplerTest, AnEncodedSampleIsWithinItsLimitAndHasEveryPacketOfItsLevels) {
  for (const PortIndex port_count : {1, 4000}) {
    EdgeSample sample = sample_random_packets({.is_ipv6_only = true, .port_count = port_count});
    while (sample.port_names.size() < port_count)
      sample.port_names.push_back(std::string(200, 'p') + std::to_string(sample.port_names.size()));
    const std::string content = encode_edge_sample(sample);
    EXPECT_LE(content.size(), kMaxEdgeSampleBytes);
    EXPECT_GT(content.size(), kMaxEdgeSampleBytes - 2000);
    const EdgeSample decoded = decode_edge_sample(content);
    for (const SampleDirection direction : kSampleDirections) {
      const auto list_rows = [&](const EdgeSample& source) {
        std::multiset<std::tuple<FlowKey, uint32_t, std::string>> rows;
        for (const SampledPacket& packet : source[direction].packets) {
          if (packet.level >= decoded[direction].min_level)
            rows.emplace(packet.key, packet.length, source.port_names[packet.port]);
        }
        return rows;
      };
      EXPECT_TRUE(list_rows(decoded) == list_rows(sample));
    }
  }
}

TEST(EdgeSamplerTest, RefusesAMalformedSample) {
  const ObjectId id{.kind = ObjectKind::kEdgeSample};
  EdgeSample sample;
  sample.directions[0].packets = {{.length = 1}};
  const std::string content = encode_edge_sample(sample);
  check_edge_sample(id, content);
  EXPECT_THROW(check_edge_sample({.sequence = 2}, content), InputError);
  EXPECT_THROW(check_edge_sample(id, content.substr(0, 10)), InputError);
  EXPECT_THROW(check_edge_sample(id, content + "\x08\x02"), InputError);  // Format version 2.
  sample.directions[0].packets[0].length = 0;
  EXPECT_THROW(check_edge_sample(id, encode_edge_sample(sample)), InputError);
  sample.directions[0].packets.assign(6000, {.length = 1});
  EXPECT_THROW(check_edge_sample(id, encode_edge_sample(sample, SIZE_MAX)), InputError);
}

}  // namespace
}  // namespace flowstitch::router
