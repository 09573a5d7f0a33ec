#include "router/live/live_source.h"

#include <linux/capability.h>
#include <sys/syscall.h>

#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

INSTANTIATE_TEST_SUITE_P(, LiveSource, testing::Bool(), name_delivery_mode);

TEST_P(LiveSource, NeedsOnlyTheCapabilitiesOfTheSystemdUnit) {
  std::jthread([&] {  // Each thread has its own capabilities.
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, 2> sets{};
    for (const int capability : {CAP_BPF, CAP_NET_ADMIN, CAP_PERFMON}) {
      sets[CAP_TO_INDEX(capability)].permitted |= CAP_TO_MASK(capability);
      sets[CAP_TO_INDEX(capability)].effective |= CAP_TO_MASK(capability);
    }
    ASSERT_EQ(syscall(SYS_capset, &header, sets.data()), 0);
    ASSERT_NO_THROW(open_source());
    expect_working_capture();
  })
      .join();
}

TEST_P(LiveSource, CountsTheSegmentsOfAGsoPacket) {
  open_source();
  key_.protocol = IPPROTO_TCP;
  send_ip_packet(build_packet(key_, 60 + 40 * 200 + 1), {1, Offload::kTcpOverIpv6, 0, 200, 54, 16});
  EXPECT_EQ(read_totals(), (Totals{41, 41 * 60 + 40 * 200 + 1}));
}

TEST_P(LiveSource, CountsTheSegmentsOfAUdpAggregate) {
  open_source();
  send_ip_packet(build_packet(key_, 48 + 40 * 200 + 1), {1, Offload::kUdpSegments, 0, 200, 54, 6});
  EXPECT_EQ(read_totals(), (Totals{41, 41 * 48 + 40 * 200 + 1}));
}

// The host encapsulates an aggregate, and a veth returns it whole to the captured interface in1.
TEST_P(LiveSource, EverySegmentInATunnelRepeatsAllHeaders) {
  // The tunnel would also carry its own neighbor solicitation, at a random time.
  add_chain("own_icmp", "type filter hook output priority 0; meta l4proto ipv6-icmp drop");
  run_ip(
      "link set in0 down\nlink set in0 name peer1 up\n"
      "link add in1 address 02:00:00:00:00:04 type veth peer name peer2\n"
      "link set in1 up\nlink set peer2 up\naddress add 2001::1 dev peer2 nodad\n"
      "route add 2001::2 dev peer2 table 1\n"
      "neighbor add 2001::2 lladdr 02:00:00:00:00:04 dev peer2\n"
      "link add peer3 up type vxlan id 1 local 2001::1 remote 2001::2 dstport 4789 srcport 7 8\n"
      "route add 2001::5 dev peer3\nneighbor add 2001::5 lladdr 02:00:00:00:00:09 dev peer3");
  run_shell("ip -6 rule add to 2001::2 iif lo table 1");
  key_.dst_port = 4789;
  open_source();
  send_ip_packet(build_packet(make_key("2001::4", "2001::5", IPPROTO_TCP), 60 + 3 * 1000 + 1),
                 {1, Offload::kTcpOverIpv6, 0, 1000, 54, 16});
  constexpr int kTunnelHeaderSize = 40 + 8 + 8 + ETH_HLEN;
  const std::vector<ParsedPacket> packets = read_packets();
  ASSERT_EQ(packets.size(), 4);
  // Some kernels include the end of the source port range.
  key_.src_port = packets[0].key.src_port == 8 ? 8 : 7;
  uint64_t byte_count = 0;
  for (const ParsedPacket& packet : packets) {
    EXPECT_EQ(packet.key, key_);
    EXPECT_EQ(packet.hops, pack_hops(previous_, next_));
    byte_count += packet.ip_length;
  }
  EXPECT_EQ(byte_count, 4 * (kTunnelHeaderSize + 60) + 3 * 1000 + 1);
  EXPECT_TRUE(source_->take_drops().empty());
}

TEST_P(LiveSource, ReportsTheFieldsOfPlainPacketsWhileItsRingWraps) {
  use_ipv4();
  open_source(4);
  for (const uint8_t protocol : {IPPROTO_TCP, IPPROTO_UDP, IPPROTO_SCTP, IPPROTO_TCP}) {
    for (const FlowKey& key : {make_key("198.51.100.1", "192.0.2.2", protocol),
                               make_key("2001::1", "2001::2", protocol)}) {
      Frame frame = build_packet(key, 300);
      frame[key.ip_version == 4 ? 33 : 53] = 0x91;  // The TCP flags.
      ParsedPacket expected;
      parse_packet({.data = frame.data(), .size = 300}, expected);
      for (int index = 0; index < 40; ++index) send_ip_packet(frame);
      const std::vector<ParsedPacket> packets = read_packets();
      ASSERT_EQ(packets.size(), 40);
      for (const ParsedPacket& packet : packets) {
        ASSERT_EQ(std::tie(packet.key, packet.ip_length, packet.tcp_flags, packet.ttl),
                  std::tie(key, expected.ip_length, expected.tcp_flags, expected.ttl));
      }
    }
  }
}

TEST_P(LiveSource, CapturesOnAnInterfaceWithALargeIndex) {
  run_ip("link del out0\nlink add out0 index 70000 type veth peer name peer0 index 70001");
  route_to_output("out0");
  previous_ = kUpstream;
  open_source();
  expect_working_capture();
}

TEST_P(LiveSource, APacketThatTheOutputQueueRefusesIsDiscarded) {
  run_shell("tc qdisc add dev out0 root bfifo limit 200");
  open_source();
  send_packet(100);
  send_packet(300);
  EXPECT_EQ(read_totals(), (Totals{1, 100, 1}));
}

TEST_P(LiveSource, APacketForALinkWithoutACarrierIsDiscarded) {
  open_source();
  run_ip("link set peer0 down\nneighbor replace 2001::2 lladdr 02:00:00:00:00:09 dev out0");
  send_packet(100);
  EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1}));
}

TEST_P(LiveSource, KeepsPacketsFromTheLimitOnQueued) {
  open_source();
  send_packet(100);
  input_->wait_until_idle();
  const int64_t limit_us = read_clock_us() + kMillisecondUs;
  std::this_thread::sleep_for(std::chrono::milliseconds(2));
  send_packet(200);
  EXPECT_EQ(read_totals(limit_us), (Totals{1, 100}));
  EXPECT_EQ(read_totals(), (Totals{1, 200}));
}

TEST_P(LiveSource, CountsEveryPacketThatOverflowsTheBuffer) {
  open_source(4);
  for (int index = 0; index < 1000; ++index) send_packet(100);
  const Totals totals = read_totals();
  EXPECT_GT(totals.dropped_packet_count, 0);
  EXPECT_EQ(totals.packet_count + totals.dropped_packet_count, 1000);
  expect_working_capture();
}

TEST_P(LiveSource, ReportsAndRestoresARemovedFilter) {
  uses_classic_tc_ = true;
  open_source();
  for (const std::string command : {"tc qdisc del dev out0 clsact", "tc filter del dev out0 egress",
                                    "tc filter del dev in0 ingress"}) {
    run_shell(command);
    // A departure with the ports of an earlier discard would count as that packet, delayed.
    ++key_.src_port;
    ++key_.dst_port;
    send_packet(100);
    // A packet that only the ingress filter sees appears to be discarded.
    const uint64_t arrival_count = command.ends_with("ingress") ? 0 : 1;
    EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = arrival_count, .has_drop = true}))
        << command;
    expect_working_capture();
  }
}

TEST_P(LiveSource, ReportsARemovedFilterAfterADiscardOfTheSameFlow) {
  uses_classic_tc_ = true;
  // A departure may then count as the earlier discard, delayed, without a record of its own.
  capture_timing_.epoch_us = 2 * read_clock_us();
  capture_timing_.path_delay_us = 600 * kSecondUs;
  open_source();
  for (const std::string command :
       {"tc filter del dev out0 egress", "tc filter del dev in0 ingress"}) {
    run_shell(command);
    send_packet(100);
    EXPECT_TRUE(read_totals().has_drop) << command;
    expect_working_capture();
  }
}

TEST_P(LiveSource, ReportsARemovedFilterAfterItsInterfaceIsDeleted) {
  uses_classic_tc_ = true;
  open_source();
  run_shell("tc filter del dev out0 egress");
  send_packet(100);
  run_shell("ip link del out0");
  EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1, .has_drop = true}));
}

TEST_P(LiveSource, ReportsAnInterfaceThatWasUsedBeforeItHadTheFilter) {
  open_source();
  run_shell("ip link del out0");
  add_output("out0");
  send_packet(100);
  run_shell("ip link del out0");
  EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1, .has_drop = true}));
  add_output("out0");
  send_packet(100);
  EXPECT_EQ(read_totals(), (Totals{.discarded_packet_count = 1, .has_drop = true}));
  expect_working_capture();
}

TEST_P(LiveSource, LosesNothingIfARecreatedInterfaceGetsTheFilterWhileDown) {
  open_source();
  send_packet(100);
  run_shell("ip link del out0 && ip link add out0 type veth peer name peer0");
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
  route_to_output("out0");
  expect_working_capture();
}

TEST_P(LiveSource, CountsPacketsOfAnUnlistedInterfaceAsDrops) {
  run_shell("ip link del out0");
  add_output("other0");
  open_source();
  send_packet(100);
  EXPECT_EQ(read_totals(), (Totals{.dropped_packet_count = 1, .has_drop = true}));
}

TEST_P(LiveSource, CapturesOnAnInterfaceWithoutALinkHeader) {
  const FileDescriptor output(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{.ifr_ifrn = {"out1"}};
  request.ifr_flags = IFF_TUN;
  ASSERT_EQ(ioctl(output.get(), TUNSETIFF, &request), 0);
  run_shell("ip link set out1 up && ip route replace 2001::2 dev out1");
  open_source();
  expect_working_capture();
}

TEST_P(LiveSource, SkipsMplsLabels) {
  run_shell(
      "ip link add peer1 up type bridge && ip link set out0 master peer1 && "
      "ip link set in0 address 02:00:00:00:00:03 master peer1");
  open_source();
  const Frame labels = {0, 1, 0, 64, 0, 2, 1, 64};
  send_frame(
      concatenate_frames({build_ethernet_header(ETH_P_MPLS_UC), labels, build_packet(key_, 100)}));
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
}

TEST_P(LiveSource, ReplacesTheFilterOfAnEarlierProcess) {
  uses_classic_tc_ = true;
  open_source();
  const auto earlier_source = std::move(source_);
  open_source();
  expect_working_capture();
}

TEST_P(LiveSource, RefusesToStartIfAnInterfaceHasTheIngressQdisc) {
  uses_classic_tc_ = true;
  run_shell("tc qdisc add dev out0 ingress");
  EXPECT_THROW(open_source(), Error);
}

}  // namespace
}  // namespace flowstitch::router
