// What the live source reports for packets that the kernel does not simply forward.
#include <map>

#include "common/flow/translation.h"
#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

TEST_P(LiveSource, ReportsEachDiscardedOrConsumedPacketOnce) {
  open_source();
  for (const std::string route :
       {"blackhole 2001::2", "unreachable 2001::2", "local 2001::2 dev in0"}) {
    run_ip("link set lo up\nroute replace " + route);
    for (int index = 0; index < 1500; ++index) send_packet(100);
    EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1500})) << route;
  }
}

TEST_P(LiveSource, PacketsThatWaitForANeighborAreForwarded) {
  use_ipv4();
  open_source();
  run_ip("neighbor del 192.0.2.2 dev out0");
  for (int index = 0; index < 3; ++index) send_packet(100);
  run_ip("neighbor replace 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
  EXPECT_EQ(read_totals(), (Totals{3, 300}));
}

TEST_P(LiveSource, ADiscardedPacketThatLeavesAfterAllHasATranslationRecord) {
  use_ipv4();
  open_source();
  run_ip("neighbor del 192.0.2.2 dev out0");
  send_packet(100);
  EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1}));
  std::this_thread::sleep_for(std::chrono::milliseconds(110));
  run_ip("neighbor replace 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
  const std::vector<ParsedPacket> packets = read_packets();
  ASSERT_EQ(packets.size(), 1);
  EXPECT_EQ(std::tuple(packets[0].key, packets[0].hops),
            std::tuple(key_, pack_hops(kTranslationHop, kNoRouter)));
  EXPECT_TRUE(source_->take_drops().empty());
}

TEST_P(LiveSource, ADiscardedPacketThatLeavesInItsEpochAfterTheHopDelayHasADelayRecord) {
  use_ipv4();
  capture_timing_.epoch_us = 2 * read_clock_us();
  const RecordTraffic delay_record{{{key_, pack_hops(kTranslationHop, kDiscardHop)}, {1, 100}}};
  for (const int64_t path_delay_us : {kMillisecondUs, 600 * kSecondUs}) {
    capture_timing_.path_delay_us = path_delay_us;
    open_source();
    run_ip("neighbor del 192.0.2.2 dev out0");
    send_packet(100);
    EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1}));
    std::this_thread::sleep_for(std::chrono::milliseconds(110));
    run_ip("neighbor replace 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
    EXPECT_EQ(read_records(), path_delay_us == kMillisecondUs ? delay_record : RecordTraffic{});
    EXPECT_TRUE(source_->take_drops().empty());
  }
}

TEST_P(LiveSource, APacketThatArrivesOnABridgeAndItsPortCountsOnce) {
  use_ipv4();
  run_ip(
      "link add in1 address 02:00:00:00:00:01 up type bridge\nlink set in0 master in1\n"
      "route replace 198.51.100.1 dev in1");
  open_source();
  send_packet(100);
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
  Frame with_options = build_packet(key_, 100);
  with_options.insert(with_options.begin() + 20, 4, 1);
  ++with_options[0];
  send_ip_packet(finish_ip_header(with_options, 1));
  EXPECT_EQ(read_totals(), (Totals{1, 104}));
}

TEST_P(LiveSource, APacketThatLeavesThroughAnIfbCountsOnce) {
  use_ipv4();
  if (!try_shell("ip link add shaper up type ifb && tc qdisc add dev out0 clsact && tc filter add "
                 "dev out0 egress prio 5 protocol ip u32 match u32 0 0 action mirred egress "
                 "redirect dev shaper")) {
    GTEST_SKIP() << "needs ifb and mirred";
  }
  open_source();
  send_packet(100);
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
  EXPECT_EQ(take_link(kNeighbor).sent.byte_count, 100);
}

// With rx-gro-list, the kernel lowers the TTL of only the first segment.
TEST_P(LiveSource, TheTranslationRecordOfAnAggregateHasTheReceivedTtl) {
  use_ipv4(IPPROTO_TCP);
  add_chain("forward", "type filter hook forward priority 0; ip saddr set 192.0.2.9");
  previous_ = kUpstream;
  open_source();
  send_ip_packet(build_packet(key_, 40 + 3000), {1, Offload::kTcpOverIpv4, 0, 1000, 34, 16});
  std::vector<uint16_t> ttls;
  for (const ParsedPacket& packet : read_packets()) {
    if (packet.hops == kTranslationHops) ttls.push_back(packet.ttl);
  }
  EXPECT_EQ(ttls, (std::vector<uint16_t>{64, 64, 64}));
}

TEST_P(LiveSource, ALateFragmentAffectsOnlyItsFlow) {
  use_ipv4();
  add_chain("forward", "type filter hook forward priority 0; ct state new accept");
  open_source();
  send_ip_packet(build_packet(key_, 20 + 800, kMoreFragments));
  EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1}));
  std::this_thread::sleep_for(std::chrono::milliseconds(110));
  send_ip_packet(build_packet(key_, 20 + 300, 800 / 8));
  std::map<uint16_t, uint32_t> hops_by_port;
  for (const ParsedPacket& packet : read_packets()) hops_by_port[packet.key.dst_port] = packet.hops;
  EXPECT_EQ(hops_by_port.size(), 2);
  EXPECT_EQ(hops_by_port[key_.dst_port], pack_hops(kTranslationHop, kNoRouter));
  EXPECT_TRUE(source_->take_drops().empty());
}

TEST_P(LiveSource, RecordsForwardedNeighborSolicitations) {
  key_ = make_key("2001::1", "2001::2", IPPROTO_ICMPV6);
  key_.src_port = 135 << 8;
  Frame packet = build_packet(key_, 100);
  packet[7] = 255;
  key_.dst_port = std::exchange(key_.src_port, 0);
  open_source();
  for (int index = 0; index < 1000; ++index) send_ip_packet(packet);
  EXPECT_EQ(read_totals(), (Totals{1000, 100'000}));
}

TEST_P(LiveSource, ReadsPastPriorityTagsAndLongExtensionHeaders) {
  key_.protocol = IPPROTO_TCP;
  open_source();
  send_ip_packet(build_packet(key_, 100), {}, std::vector<uint8_t>(8));
  send_ip_packet(add_destination_options(build_packet(key_, 100), 1200));
  send_ip_packet(add_destination_options(build_packet(key_, 60 + 3000), 216),
                 {1, Offload::kTcpOverIpv6, 0, 1000, 54 + 216, 16});
  EXPECT_EQ(read_totals(), (Totals{5, 100 + 1300 + 3 * (60 + 216 + 1000)}));
}

// The limits of the reads fall between the arrivals and the departures of some packets.
TEST_P(LiveSource, MatchesTranslatedPacketsWhileTheyAreForwarded) {
  use_ipv4();
  add_chain("forward", "type filter hook forward priority 0; ip length 100 ip saddr set 192.0.2.9");
  const Frame translated = build_packet(key_, 100);
  key_ = make_key("192.0.2.9", "192.0.2.2");
  open_source();
  std::atomic<bool> is_sending = true;
  const std::jthread sender([&] {
    for (int index = 0; index < 3000; ++index) {
      send_ip_packet(translated);
      send_packet(200);
      if (index % 16 == 0) std::this_thread::sleep_for(std::chrono::microseconds(500));
    }
    is_sending = false;
  });
  uint64_t byte_count = 0;
  for (bool is_last = false; !is_last;) {
    is_last = !is_sending;
    byte_count += read_totals().byte_count;
  }
  EXPECT_EQ(byte_count, 3000 * 300);
}

TEST_P(LiveSource, APacketThatThisRouterFragmentsCountsAsItArrived) {
  use_ipv4();
  run_ip("link set out0 mtu 1280");
  open_source();
  send_packet(1500);
  // The translation record removes the later fragment if that returns from a scrubber.
  FlowKey fragment_key = key_;
  fragment_key.src_port = fragment_key.dst_port = 0;
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kNeighbor)}, {1, 1500}},
                                           {{fragment_key, kTranslationHops}, {1, 1276}}}));
  EXPECT_TRUE(source_->take_drops().empty());
}

TEST_P(LiveSource, FlowsKeepTheirSizesAfterPortTranslationAndFragmentation) {
  use_ipv4();
  run_ip("link set out0 mtu 1280");
  add_chain("translation",
            "type nat hook postrouting priority 100; udp sport 1000 snat ip to 192.0.2.9:5000; udp "
            "sport 1001 snat ip to 192.0.2.9:5001");
  open_source();
  const std::map<uint16_t, uint64_t> expected_sizes{{5000, 1400}, {5001, 1500}};
  for (const auto& [port, size] : expected_sizes) {
    key_.src_port = port - 4000;
    send_packet(size);
  }
  std::map<uint16_t, uint64_t> sizes;
  for (const ParsedPacket& packet : read_packets()) {
    if (packet.hops != kTranslationHops) sizes[packet.key.src_port] += packet.ip_length;
  }
  EXPECT_EQ(sizes, expected_sizes);
}

TEST_P(LiveSource, ADatagramWithFragmentationOffloadIsOnePacket) {
  use_ipv4();
  open_source();
  send_ip_packet(build_packet(key_, 5000), {1, Offload::kUdpFragments, 0, 1000, 34, 6});
  EXPECT_EQ(read_totals(), (Totals{1, 5000}));
}

TEST_P(LiveSource, OnlyTheIngressReportsLaterFragmentsAndMulticast) {
  use_ipv4();
  for (const RouterId previous : {kNoRouter, kUpstream}) {
    previous_ = previous;
    open_source();
    send_ip_packet(build_packet(key_, 100, 185));
    send_ip_packet(build_packet(make_key("198.51.100.1", "239.1.1.1"), 100));
    send_ip_packet(build_packet(make_key("198.51.100.1", "224.0.0.5"), 100));
    std::vector<uint32_t> hops;
    for (const ParsedPacket& packet : read_packets()) hops.push_back(packet.hops);
    const std::vector ingress_hops = {pack_hops(kNoRouter, kNoRouter),
                                      pack_hops(kNoRouter, kDiscardHop)};
    EXPECT_EQ(hops, previous == kNoRouter ? ingress_hops : std::vector<uint32_t>{});
  }
}

TEST_P(LiveSource, FragmentsWithoutPortsFromANeighborCountAsTheirDatagram) {
  use_ipv4(IPPROTO_ESP);
  key_.src_port = key_.dst_port = 0;
  previous_ = kUpstream;
  open_source();
  std::jthread([&] {  // A network card gives both fragments to one CPU.
    cpu_set_t cpus{};
    CPU_SET(sched_getcpu(), &cpus);
    sched_setaffinity(0, sizeof(cpus), &cpus);
    send_ip_packet(build_packet(key_, 20 + 800, kMoreFragments));
    send_ip_packet(build_packet(key_, 20 + 300, 800 / 8));
  })
      .join();
  EXPECT_EQ(read_totals(), (Totals{1, 20 + 1100}));
}

TEST_P(LiveSource, IgnoresTunnelPacketsOnlyBetweenTwoEndpoints) {
  previous_ = kUpstream;
  open_source();
  source_->set_tunnel_endpoints({get_address_bytes("2001::1")});
  expect_working_capture();
  source_->set_tunnel_endpoints({get_address_bytes("2001::2"), get_address_bytes("2001::1")});
  send_packet(100);
  EXPECT_EQ(read_totals(), Totals{});
}

TEST_P(LiveSource, RecordsAPacketFromOutsideThatHasTheAddressesOfATunnel) {
  open_source();
  source_->set_tunnel_endpoints({get_address_bytes("2001::2"), get_address_bytes("2001::1")});
  expect_working_capture();
}

TEST_P(LiveSource, APacketThatNatGivesTheAddressesOfATunnelIsForwardedUnderItsOwnKey) {
  use_ipv4();
  add_chain("forward", "type filter hook forward priority 0; ip saddr set 192.0.2.1");
  open_source();
  source_->set_tunnel_endpoints({get_address_bytes("192.0.2.1"), get_address_bytes("192.0.2.2")});
  send_packet(100);
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kNoRouter)}, {1, 100}}}));
  EXPECT_EQ(take_link(kNeighbor).sent.byte_count, 100);
}

TEST_P(LiveSource, APacketFromWhichNatRemovesTheAddressesOfATunnelIsNotCountedAgain) {
  use_ipv4();
  add_chain("forward", "type filter hook forward priority 0; ip saddr set 192.0.2.9");
  previous_ = kUpstream;
  open_source();
  source_->set_tunnel_endpoints(
      {get_address_bytes("198.51.100.1"), get_address_bytes("192.0.2.2")});
  send_on_one_cpu({build_packet(key_, 100)});
  EXPECT_EQ(read_records(),
            (RecordTraffic{{{make_key("192.0.2.9", "192.0.2.2"), kTranslationHops}, {1, 100}}}));
  EXPECT_TRUE(source_->take_drops().empty());
}

TEST_P(LiveSource, ATunnelInterfaceMakesTheHostAnEndpoint) {
  use_ipv4();
  run_ip("link add out1 type vxlan id 1 remote 192.0.2.2 dstport 4789");
  route_to_output("out1");
  key_ = make_key("2001::1", "2001::2");
  open_source();
  EXPECT_EQ(source_->get_local_tunnel_endpoints(), std::vector{get_address_bytes("192.0.2.1")});
  expect_working_capture();
  run_ip("link set in0 down");  // A TAP interface may belong to a tunnel too.
  open_source();
  EXPECT_EQ(source_->get_local_tunnel_endpoints()->size(), 1);
  run_ip("link set out1 down");
  open_source();
  EXPECT_TRUE(source_->get_local_tunnel_endpoints()->empty());
}

TEST_P(LiveSource, NatEndsTheOriginalFlowExceptAtTheIngress) {
  use_ipv4();
  if (!try_shell("nft 'add table ip t; add chain ip t c { type filter hook forward priority 0; }; "
                 "add rule ip t c ip saddr set 192.0.2.9'")) {
    GTEST_SKIP() << "needs nftables";
  }
  const Frame packet = build_packet(key_, 100);
  previous_ = kUpstream;
  open_source();
  send_ip_packet(packet);
  const std::vector<ParsedPacket> packets = read_packets();
  ASSERT_EQ(packets.size(), 2);
  EXPECT_EQ(packets[0].key, key_);
  EXPECT_EQ(packets[0].hops, pack_hops(kUpstream, kNoRouter));
  key_ = make_key("192.0.2.9", "192.0.2.2");
  EXPECT_EQ(packets[1].key, key_);
  EXPECT_EQ(packets[1].hops, pack_hops(kTranslationHop, kNoRouter));
  EXPECT_TRUE(source_->take_drops().empty());

  run_ip("neighbor del 192.0.2.2 dev out0");
  send_ip_packet(packet);
  send_ip_packet(packet);
  run_ip("neighbor replace 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
  std::map<FlowKey, int> translation_counts;
  for (const ParsedPacket& queued : read_packets())
    translation_counts[queued.key] += queued.hops == packets[1].hops;
  EXPECT_EQ(translation_counts, (std::map<FlowKey, int>{{packets[0].key, 0}, {key_, 2}}));
  EXPECT_TRUE(source_->take_drops().empty());

  previous_ = kNoRouter;
  open_source();
  send_ip_packet(packet);
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
}

TEST_P(LiveSource, ReadsPastTheSrv6HeadersOfAnEndpoint) {
  previous_ = kUpstream;
  std::ofstream("/proc/sys/net/ipv6/conf/all/seg6_enabled") << 1;
  open_source();
  source_->set_tunnel_endpoints({get_address_bytes("2001::7")});
  Frame outer = build_ip_headers(make_key("2001::7", "2001::2", IPPROTO_ROUTING), 40 + 24 + 100);
  outer.resize(40);
  outer[7] = 9;
  key_ = make_key("198.51.100.1", "192.0.2.2");
  send_ip_packet(
      concatenate_frames({outer, {IPPROTO_IPIP, 2, 4}, Frame(21), build_packet(key_, 100)}));
  const ParsedPacket packet = read_packets().at(0);
  EXPECT_EQ(packet.key, key_);
  EXPECT_EQ(packet.ip_length, 100);
  EXPECT_EQ(packet.ttl, 9 * 256 + 64);
}

// Minimal kernels lack the features of the following tests. scripts/test-debian-kernel runs them.

TEST_P(LiveSource, Srv6EncapsulationIsATranslationUntilItsSourceIsAnEndpoint) {
  if (!try_shell("ip route add 2001::5 encap seg6 mode encap segs 2001::2 dev out0")) GTEST_SKIP();
  std::ofstream("/proc/sys/net/ipv6/conf/all/seg6_enabled") << 1;
  run_ip("address add 2001::7 dev out0 nodad");
  key_ = make_key("2001::1", "2001::5");
  open_source();
  send_packet(100);
  const std::vector<ParsedPacket> packets = read_packets();
  ASSERT_EQ(packets.size(), 2);
  EXPECT_EQ(packets[0].key, key_);
  EXPECT_EQ(packets[1].hops, pack_hops(kTranslationHop, kNoRouter));
  source_->set_tunnel_endpoints(source_->get_local_tunnel_endpoints().value());
  expect_working_capture();
}

TEST_P(LiveSource, Srv6DecapsulationKeepsTheInnerKey) {
  if (!try_shell("ip route add 2001::6 encap seg6local action End.DT6 table 254 dev out0"))
    GTEST_SKIP();
  previous_ = kUpstream;
  open_source();
  source_->set_tunnel_endpoints({get_address_bytes("2001::7")});
  Frame outer = build_ip_headers(make_key("2001::7", "2001::6", IPPROTO_IPV6), 40 + 100);
  outer.resize(40);
  send_ip_packet(concatenate_frames({outer, build_packet(key_, 100)}));
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
}

TEST_P(LiveSource, AVrfKeepsTheInputInterface) {
  if (!try_shell("ip link add red up type vrf table 10")) GTEST_SKIP();
  run_ip("link set in0 master red\nlink set out0 master red");
  use_ipv4();
  open_source();
  expect_working_capture();
  run_ip("neighbor del 192.0.2.2 dev out0");
  send_packet(100);
  run_ip("neighbor replace 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
}

TEST_P(LiveSource, MplsPushSwapAndPopKeepTheKey) {
  if (!(std::ofstream("/proc/sys/net/mpls/platform_labels") << 1000)) GTEST_SKIP();
  std::ofstream("/proc/sys/net/mpls/conf/in0/input") << 1;
  use_ipv4();
  run_shell("ip -M route add 16 as 20 via inet 192.0.2.2 && ip -M route add 32 via inet 192.0.2.2");
  run_ip("route add 203.0.113.1 encap mpls 20 via 192.0.2.2");
  key_ = make_key("198.51.100.1", "203.0.113.1");
  open_source();
  send_packet(100);
  for (const Frame& label : {Frame{0, 1, 1, 9}, Frame{0, 2, 1, 9}, Frame{0, 1, 1, 1}}) {
    send_frame(
        concatenate_frames({build_ethernet_header(ETH_P_MPLS_UC), label, build_packet(key_, 100)}));
  }
  EXPECT_EQ(read_totals(), (Totals{3, 300, 1}));  // The TTL of the last label expires.
}

TEST_P(LiveSource, VlansOnBondsCountOnce) {
  if (!try_shell("ip link add in1 type bond")) GTEST_SKIP();
  run_ip("link add out1 type bond");
  for (const char* side : {"in", "out"}) {
    run_ip(
        fmt::format("link set {0}0 down\nlink set {0}0 master {0}1\nlink set {0}1 up\n"
                    "link add {0}2 up link {0}1 type vlan id 5",
                    side));
  }
  route_to_output("out1");
  open_source();
  expect_working_capture();
  route_to_output("out2");
  send_frame(concatenate_frames(
      {build_ethernet_header(ETH_P_8021Q), {0, 5, 0x86, 0xDD}, build_packet(key_, 100)}));
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
}

}  // namespace
}  // namespace flowstitch::router
