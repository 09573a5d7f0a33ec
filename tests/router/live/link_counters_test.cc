#include <map>
#include <vector>

#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

std::map<RouterId, LinkReading> take_links_by_neighbor(PacketSource& source) {
  const std::vector<LinkReading> readings = source.take_link_readings().value();
  std::map<RouterId, LinkReading> links;
  for (const LinkReading& link : readings) links[link.neighbor] = link;
  return links;
}

TEST_P(LiveSource, LinksCountFragmentsAndTranslatedPackets) {
  previous_ = kUpstream;
  use_ipv4();
  run_ip("link set out0 mtu 1300");
  add_chain("forward", "type filter hook forward priority 0; ip length 200 ip saddr set 192.0.2.9");
  open_source();
  send_packet(100);
  send_packet(200);
  send_ip_packet(build_packet(key_, 820, kMoreFragments));
  send_ip_packet(build_packet(key_, 380, 800 / 8));
  send_packet(1500);  // Leaves as two fragments.
  read_packets();
  auto links = take_links_by_neighbor(*source_);
  EXPECT_EQ(links[kUpstream].received.packet_count, 5);
  EXPECT_EQ(links[kUpstream].received.byte_count, 3000);
  EXPECT_EQ(links[kNeighbor].sent, (LinkTraffic{6, 3020, 0}));
  EXPECT_TRUE(take_links_by_neighbor(*source_).empty());
}

TEST_P(LiveSource, LinksCountInitialTtlsAsTheyAreOnTheWire) {
  constexpr size_t kHopLimitOffset = 7;
  previous_ = kUpstream;
  add_chain("ttl", "type filter hook prerouting priority 0; ip6 hoplimit 100 ip6 hoplimit set 65");
  open_source();
  for (const uint8_t hop_limit : {255, 64, 64, 63, 65, 100}) {
    Frame packet = build_packet(key_, 100);
    packet[kHopLimitOffset] = hop_limit;
    send_ip_packet(packet);
  }
  read_packets();
  auto links = take_links_by_neighbor(*source_);
  EXPECT_EQ(links[kUpstream].received, (LinkTraffic{6, 600, 3}));
  EXPECT_EQ(links[kNeighbor].sent, (LinkTraffic{6, 600, 2}));
}

}  // namespace
}  // namespace flowstitch::router
