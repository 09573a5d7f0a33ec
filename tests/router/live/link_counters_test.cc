#include <arpa/inet.h>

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
  EXPECT_EQ(links[kNeighbor].sent, (LinkTraffic{6, 3020, 6}));
  EXPECT_TRUE(take_links_by_neighbor(*source_).empty());
  send_packet(100);
  read_packets();
  const std::vector<LinkReading> totals = source_->get_link_totals().value();
  ASSERT_EQ(totals.size(), 2);
  EXPECT_EQ(totals[0].received.byte_count, 3100);
  EXPECT_EQ(totals[1].sent.byte_count, 3120);
}

TEST_P(LiveSource, OnlyPacketsFromAScrubberAreReentering) {
  use_ipv4();
  for (const bool is_scrubber : {false, true}) {
    is_input_scrubber_ = is_scrubber;
    close_source();
    open_source();
    send_packet(100);
    send_ip_packet(build_packet(key_, 820, kMoreFragments));  // Has no compact record.
    EXPECT_EQ(read_packets().size(), 2);
    EXPECT_EQ(reentering_count_, is_scrubber ? 2 : 0);
  }
}

TEST_P(LiveSource, LinksCompareTheOwnPacketsThatReachTheNeighbor) {
  use_ipv4();
  std::ofstream("/proc/sys/net/ipv6/conf/out0/disable_ipv6") << 1;
  run_ip("neighbor add 192.0.2.3 lladdr 02:00:00:00:00:0a dev out0");
  run_shell("tc qdisc add dev out0 root bfifo limit 200");
  const FileDescriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
  const auto send_own_packet = [&](const char* address, int ttl, size_t size) {
    const sockaddr_in destination{AF_INET, htons(3784), {inet_addr(address)}};
    setsockopt(sender.get(), IPPROTO_IP, IP_TTL, &ttl, sizeof(ttl));
    sendto(sender.get(), Frame(size).data(), size, 0,
           reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
  };
  open_source();
  send_packet(100);
  input_->wait_until_idle();
  for (const int ttl : {1, 63, 64, 128, 255}) send_own_packet("192.0.2.2", ttl, 24);
  send_own_packet("192.0.2.2", 64, 300);  // The queue refuses it.
  send_own_packet("192.0.2.3", 64, 24);   // Another host on the segment.
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
  EXPECT_EQ(take_link(kNeighbor).sent, (LinkTraffic{1, 100, 6}));
}

TEST_P(LiveSource, LinksDoNotCompareMulticastOrWhatIsSentNearTheEndOfAnEpoch) {
  use_ipv4();
  previous_ = kUpstream;
  capture_timing_.path_delay_us = capture_timing_.epoch_us;
  open_source();
  send_packet(100);
  send_ip_packet(build_packet(key_, 100, kMoreFragments));
  send_ip_packet(build_packet(make_key("198.51.100.1", "239.1.1.1"), 100));
  read_packets();
  auto links = take_links_by_neighbor(*source_);
  EXPECT_EQ(links[kUpstream].received, (LinkTraffic{3, 300, 2}));
  EXPECT_EQ(links[kNeighbor].sent, (LinkTraffic{2, 200, 0}));
}

TEST_P(LiveSource, AChangedPacketThatTheOutputQueueRefusesIsDiscardedAndNotOnTheLink) {
  use_ipv4();
  run_shell("tc qdisc add dev out0 root bfifo limit 200");
  add_chain("forward",
            "type filter hook forward priority 0; ip length 300 ip saddr set 192.0.2.9; "
            "ip length 400 ip ttl set 64");
  for (const RouterId previous : {kUpstream, kNoRouter}) {
    previous_ = previous;
    open_source();
    for (const size_t size : {100, 300, 400}) send_packet(size);
    RecordTraffic expected{{{key_, pack_hops(previous, kNeighbor)}, {1, 100}},
                           {{key_, pack_hops(previous, kDiscardHop)}, {2, 700}}};
    if (previous == kNoRouter) {
      expected[{key_, pack_hops(previous, kDiscardHop)}] = {1, 400};
      expected[{make_key("192.0.2.9", "192.0.2.2"), pack_hops(previous, kDiscardHop)}] = {1, 300};
    }
    EXPECT_EQ(read_records(), expected);
    EXPECT_EQ(take_link(kNeighbor).sent.byte_count, 100);
  }
}

// The kernel reuses the buffers of one packet's copies for the next one's, on other interfaces.
TEST_P(LiveSource, LinksCountEachCopyOfAMulticastPacket) {
  std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
  run_ip("link add peer1 up type bridge mcast_snooping 0\nlink set in0 master peer1");
  for (const int index : {2, 3, 4}) {
    run_ip(fmt::format(
        "link add out{0} up master peer1 type veth peer name peer{0}\nlink set peer{0} up", index));
  }
  open_source();
  Frame frame = concatenate_frames(
      {build_ethernet_header(ETH_P_IPV6), build_packet(make_key("2001::1", "ff0e::1"), 100)});
  frame[0] = frame[1] = 0x33;
  for (int index = 0; index < 100; ++index) send_frame(frame);
  read_records();
  EXPECT_EQ(take_link(kNeighbor).sent.packet_count, 300);
}

TEST_P(LiveSource, APacketThatPassesAMacvlanAndItsParentIsOnTheLinkOnce) {
  run_ip("link add out1 link out0 up type macvlan\nlink set out1 mtu 1300");
  run_ip(
      "address add 192.0.2.1/24 dev out1\nroute add 198.51.100.1 dev in0\n"
      "neighbor add 192.0.2.2 lladdr 02:00:00:00:00:09 dev out1");
  add_chain("forward", "type filter hook forward priority 0; ip length 200 ip saddr set 192.0.2.9");
  key_ = make_key("198.51.100.1", "192.0.2.2");
  open_source();
  for (const size_t size : {100, 100, 200, 200, 1500}) send_packet(size);
  send_ip_packet(build_packet(make_key("198.51.100.1", "192.0.2.2", IPPROTO_GRE), 1500));
  read_records();
  const LinkTraffic sent = take_link(kNeighbor).sent;
  EXPECT_EQ(Traffic(sent.packet_count, sent.byte_count), Traffic(8, 600 + 2 * 1520));
  EXPECT_TRUE(source_->take_drops().empty());
}

}  // namespace
}  // namespace flowstitch::router
