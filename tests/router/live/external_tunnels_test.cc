// What the live source reports for a VXLAN tunnel that is mapped to `external`.
#include <gtest/gtest-spi.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <utility>
#include <vector>

#include "common/flow/tunnel_protocols.h"
#include "common/protocol/translated_prefixes.h"
#include "router/live/local_sockets.h"
#include "router/live/tunnel_tracker.h"
#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

class LiveTunnel : public LiveSource {
 protected:
  static constexpr uint64_t kTunnelHeaderSize = 20 + 8 + 8 + ETH_HLEN;

  // The tunnel from 198.51.100.1 ends at in1, and its packets arrive on in0.
  void create_tunnel() {
    use_ipv4();
    std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
    run_ip(
        "link add in1 address 02:00:00:00:00:01 up type vxlan id 1 remote 198.51.100.1 dstport "
        "4789\nroute add 203.0.113.0/24 dev in1\n"
        "neighbor add 203.0.113.1 lladdr 02:00:00:00:00:09 dev in1\n"
        "neighbor add 198.51.100.1 lladdr 02:00:00:00:00:09 dev in0");
    key_ = make_key("203.0.113.1", "192.0.2.2");
    outer_key_.dst_port = 4789;
  }

  void declare_remote_end_a_router() {
    source_->set_tunnel_endpoints(
        {get_address_bytes("192.0.2.1"), get_address_bytes("198.51.100.1")});
  }

  Frame encapsulate_packet(const Frame& inner) const {
    Frame outer = build_packet(outer_key_, kTunnelHeaderSize + inner.size());
    outer.resize(20 + 8);
    return concatenate_frames(
        {outer, {8, 0, 0, 0, 0, 0, 1, 0}, build_ethernet_header(ETH_P_IP), inner});
  }

  // `has_fragments` states that later fragments of the outer packets are expected too.
  void expect_tunnel_peer(bool has_fragments = false) const {
    TranslatedPrefixes expected;
    const auto add_ports = [&](uint16_t remote_port, uint16_t local_port) {
      FlowKey key = outer_key_;
      key.src_port = remote_port;
      key.dst_port = local_port;
      expected.add_tunnel_peer(key);
    };
    add_ports(0, 4789);
    add_ports(4789, 0);
    if (has_fragments) add_ports(0, 0);
    EXPECT_EQ(*source_->get_translated_prefixes(), expected);
  }

  bool is_outer_key(const FlowKey& key) const {
    return source_->get_translated_prefixes()->matches_tunnel_key(key);
  }

  static FileDescriptor open_server_socket(int type, uint16_t port) {
    FileDescriptor server(socket(AF_INET, type | SOCK_CLOEXEC, 0));
    const sockaddr_in address{AF_INET, htons(port)};
    EXPECT_EQ(bind(server.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
    return server;
  }

  // The kernel delivers it, because its UDP header has the right length and no checksum.
  static Frame build_udp_datagram(const FlowKey& key, size_t ip_size) {
    Frame packet = build_packet(key, ip_size);
    store_big_endian_16(packet, 24, ip_size - 20);
    store_big_endian_16(packet, 26, 0);
    return packet;
  }

  void add_source_nat() {
    add_chain("source",
              "type nat hook postrouting priority 100; udp dport 2000 snat ip to 192.0.2.9");
  }

  FlowKey outer_key_ = make_key("198.51.100.1", "192.0.2.1");
};

INSTANTIATE_TEST_SUITE_P(, LiveTunnel, testing::Bool(), name_delivery_mode);

TEST_P(LiveTunnel, ReportsTheRemoteEndOfADecapsulatedPacketAndNoOtherSender) {
  create_tunnel();
  open_source();
  send_on_one_cpu({build_packet(make_key("198.51.100.7", "192.0.2.1"), 150),
                   encapsulate_packet(build_packet(key_, 100)),
                   build_packet(make_key("198.51.100.8", "192.0.2.1"), 150)});
  EXPECT_EQ(read_records()[std::pair(key_, pack_hops(kNoRouter, kNeighbor))], Traffic(1, 100));
  expect_tunnel_peer();
}

TEST_P(LiveTunnel, ReportsTheRemoteEndOfAFragmentedOuterPacket) {
  create_tunnel();
  open_source();
  send_on_one_cpu(fragment_packet(encapsulate_packet(build_packet(key_, 1400)), 1, 800));
  read_records();
  expect_tunnel_peer(true);
}

TEST_P(LiveTunnel, ReportsTheRemoteEndOfAnEncapsulatedPacket) {
  create_tunnel();
  run_ip("route replace 198.51.100.1 via 192.0.2.2 mtu 1000");
  for (const size_t size : {100, 1200}) {  // The second outer packet is fragmented.
    open_source();
    send_on_one_cpu({build_packet(make_key("198.51.100.7", "203.0.113.1"), size)});
    read_records();
    expect_tunnel_peer(size > 1000);
    EXPECT_EQ(take_link(kNeighbor).sent.byte_count,
              size + kTunnelHeaderSize + (size > 1000 ? 20 : 0));
  }
}

TEST_P(LiveTunnel, ReportsTheRemoteEndOfATunnelOnlyIfItOrItsBridgeIsCaptured) {
  create_tunnel();
  run_ip("link set in1 down\nlink set in1 name peer1 up");
  open_source();
  send_on_one_cpu({encapsulate_packet(build_packet(key_, 100))});
  read_records();
  EXPECT_TRUE(source_->get_translated_prefixes()->is_empty());
  run_ip("link add in2 address 02:00:00:00:00:01 up type bridge\nlink set peer1 master in2");
  open_source();
  send_on_one_cpu({encapsulate_packet(build_packet(key_, 100))});
  read_records();
  expect_tunnel_peer();
}

// The inner packet comes from a program, on a TAP interface and in a new buffer.
TEST_P(LiveTunnel, ReportsTheRemoteEndOfATunnelThatAProgramHandles) {
  use_ipv4();
  outer_key_.dst_port = 1194;
  const FileDescriptor server = open_server_socket(SOCK_DGRAM, 1194);
  FlowKey reply_key = outer_key_;
  reply_key.dst_port = 40000;
  FlowKey closed_key = outer_key_;
  closed_key.dst_port = 1195;
  open_source();
  {
    const FileDescriptor client = open_server_socket(SOCK_DGRAM, reply_key.dst_port);
    send_on_one_cpu({build_udp_datagram(outer_key_, 150), build_udp_datagram(reply_key, 150),
                     build_udp_datagram(closed_key, 150), build_packet(key_, 100)});
  }
  EXPECT_EQ(read_records().size(), 4);
  EXPECT_TRUE(is_outer_key(outer_key_));
  EXPECT_TRUE(is_outer_key(reverse_flow_key(outer_key_)));
  for (const FlowKey& key : {reply_key, closed_key, key_}) EXPECT_FALSE(is_outer_key(key));
}

TEST_P(LiveTunnel, ReportsTheRemoteEndOfAProgramBehindARedirectOrALocalRoute) {
  use_ipv4();
  run_ip("route add local 203.0.113.0/28 dev lo\nlink set lo up");
  add_chain("redirection",
            "type nat hook prerouting priority 0; udp dport 443 dnat ip to 192.0.2.1:1194");
  const FileDescriptor server = open_server_socket(SOCK_DGRAM, 1194);
  FlowKey redirected_key = outer_key_;
  redirected_key.dst_port = 443;
  FlowKey routed_key = make_key("198.51.100.1", "203.0.113.5");
  routed_key.dst_port = 1194;
  FlowKey proxied_key = make_key("198.51.100.1", "203.0.113.99");
  proxied_key.dst_port = 443;
  open_source();
  for (const FlowKey& key : {redirected_key, routed_key, proxied_key})
    send_on_one_cpu({build_udp_datagram(key, 150)});
  EXPECT_EQ(read_records().size(), 3);
  EXPECT_TRUE(is_outer_key(redirected_key));
  EXPECT_TRUE(is_outer_key(routed_key));
  EXPECT_FALSE(is_outer_key(proxied_key));
}

// Each reply has the router's address, and waits for the link address of the client.
TEST_P(LiveTunnel, TakesNoDelayedReplyToAMasqueradedClientForAnOuterPacket) {
  use_ipv4();
  run_ip(
      "address add 198.51.100.9/24 dev in0\nntable change name arp_cache dev out0 retrans 60000");
  add_chain("masquerading", "type nat hook postrouting priority 100; snat ip to 198.51.100.9");
  run_ip("route add 192.0.2.7 dev in0\nneighbor add 198.51.100.1 lladdr 02:00:00:00:00:09 dev in0");
  const FileDescriptor server = open_server_socket(SOCK_DGRAM, 4500);
  std::vector<FlowKey> reply_keys;
  for (const uint8_t protocol : {IPPROTO_ESP, IPPROTO_UDP}) {
    FlowKey request_key = make_key("192.0.2.7", "198.51.100.1", protocol);
    FlowKey& reply_key =
        reply_keys.emplace_back(make_key("198.51.100.1", "198.51.100.9", protocol));
    request_key.src_port = request_key.dst_port = protocol == IPPROTO_UDP ? 4500 : 0;
    reply_key.src_port = reply_key.dst_port = request_key.src_port;
    send_on_one_cpu({build_udp_datagram(request_key, 150)});
  }
  run_ip("route del 192.0.2.7");
  open_source();
  for (const FlowKey& key : reply_keys) {
    send_on_one_cpu({build_udp_datagram(key, 150)});
    EXPECT_EQ(read_records()[std::pair(key, pack_hops(kNoRouter, kDiscardHop))], Traffic(1, 150));
    EXPECT_FALSE(is_outer_key(key)) << int{key.protocol};
  }
}

TEST_P(LiveTunnel, ListsBothEndsOfAConnectionUntilItIsClosed) {
  run_ip("link set lo up");
  FileDescriptor server = open_server_socket(SOCK_STREAM, 443);
  ASSERT_EQ(listen(server.get(), 1), 0);
  FileDescriptor client = open_server_socket(SOCK_STREAM, 40000);
  const sockaddr_in address{AF_INET, htons(443), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  FileDescriptor connection(accept4(server.get(), nullptr, nullptr, SOCK_CLOEXEC));
  server = FileDescriptor(-1);
  const FlowKey key{.src_port = 443, .dst_port = 40000, .protocol = IPPROTO_TCP};
  EXPECT_TRUE(LocalSockets().has_connection(key));
  EXPECT_TRUE(LocalSockets().has_connection(reverse_flow_key(key)));
  client = FileDescriptor(-1);
  connection = FileDescriptor(-1);
  EXPECT_FALSE(LocalSockets().has_connection(key));
}

TEST_P(LiveTunnel, ReportsOnlyTheConnectionOfATcpClientAndUntilAnEpochAfterItsEnd) {
  use_ipv4();
  FileDescriptor client = open_server_socket(SOCK_STREAM | SOCK_NONBLOCK, 40000);
  open_source();
  const sockaddr_in peer{AF_INET, htons(2000), {htonl(0xC0000202)}};  // 192.0.2.2
  ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)), -1);
  ASSERT_EQ(errno, EINPROGRESS);
  read_records();
  FlowKey key = make_key("192.0.2.1", "192.0.2.2", IPPROTO_TCP);
  key.src_port = 40001;  // A masqueraded client of the same server.
  EXPECT_FALSE(is_outer_key(key));
  key.src_port = 40000;
  for (Epoch epoch = 0; epoch < 5; ++epoch) {
    if (epoch == 3) client = FileDescriptor(-1);
    source_->take_uncertain_discards(epoch);
    EXPECT_EQ(is_outer_key(key), epoch < 4) << epoch;
    EXPECT_EQ(is_outer_key(reverse_flow_key(key)), epoch < 4) << epoch;
  }
}

TEST_P(LiveTunnel, ReportsATunnelOnWhichAProgramOnlySends) {
  use_ipv4();
  FileDescriptor server = open_server_socket(SOCK_DGRAM, 1194);
  open_source();
  const sockaddr_in peer{AF_INET, htons(2000), {htonl(0xC0000202)}};  // 192.0.2.2
  ASSERT_EQ(sendto(server.get(), "a", 1, 0, reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)),
            1);
  read_records();
  FlowKey key = make_key("192.0.2.1", "192.0.2.2");
  EXPECT_FALSE(is_outer_key(key));
  key.src_port = 1194;
  for (const Epoch epoch : {0, 1}) source_->take_uncertain_discards(epoch);
  EXPECT_TRUE(is_outer_key(key));
  server = FileDescriptor(-1);
  for (const Epoch epoch : {2, 3}) source_->take_uncertain_discards(epoch);
  EXPECT_TRUE(source_->get_translated_prefixes()->is_empty());
}

// A known issue: the socket looks like that of a single request.
TEST_P(LiveTunnel, MissesATunnelWhoseSocketClosesBeforeTheCheck) {
  use_ipv4();
  open_source();
  const sockaddr_in peer{AF_INET, htons(2000), {htonl(0xC0000202)}};  // 192.0.2.2
  ASSERT_EQ(sendto(open_server_socket(SOCK_DGRAM, 1194).get(), "a", 1, 0,
                   reinterpret_cast<const sockaddr*>(&peer), sizeof(peer)),
            1);
  read_records();
  FlowKey key = make_key("192.0.2.1", "192.0.2.2");
  key.src_port = 1194;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_outer_key(key)), "is_outer_key");
}

TEST_P(LiveTunnel, ListsListeningTcpPortsForTheTunnelsThatProgramsHandle) {
  const FileDescriptor server = open_server_socket(SOCK_STREAM, 443);
  const FileDescriptor client = open_server_socket(SOCK_STREAM, 40000);
  ASSERT_EQ(listen(server.get(), 1), 0);
  EXPECT_TRUE(LocalSockets().has_server({.dst_port = 443, .protocol = IPPROTO_TCP}));
  EXPECT_FALSE(LocalSockets().has_server({.dst_port = 443, .protocol = IPPROTO_UDP}));
  EXPECT_FALSE(LocalSockets().has_server({.dst_port = 40000, .protocol = IPPROTO_TCP}));
}

TEST_P(LiveTunnel, ReportsTheRemoteEndOfIpsecOnlyIfTheRouterConsumesItsPackets) {
  use_ipv4();
  // Takes the place of a security association, for which a kernel may lack the module.
  const FileDescriptor receiver(socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ESP));
  FlowKey local_key = make_key("198.51.100.1", "192.0.2.1", IPPROTO_ESP);
  local_key.src_port = local_key.dst_port = 0;
  FlowKey transit_key = local_key;
  transit_key.dst_addr = key_.dst_addr;
  run_ip("ntable change name arp_cache dev out0 retrans 60000\nneighbor del 192.0.2.2 dev out0");
  open_source();
  send_on_one_cpu({build_packet(local_key, 150), build_packet(transit_key, 150)});
  EXPECT_EQ(read_records().size(), 2);
  EXPECT_TRUE(is_outer_key(local_key));
  EXPECT_FALSE(is_outer_key(transit_key));
}

// The kernel reuses the buffer of a packet that has left on another port of the bridge.
TEST_P(LiveTunnel, TakesNoOtherUdpForTheOuterPacketOfATunnelOnABridge) {
  create_tunnel();
  run_ip("link add in2 up type bridge\nlink set in1 master in2");
  const CaptureProgram program({});
  const InterfaceMonitor monitor(
      {{{"in2", {InterfaceRole::Kind::kCaptured}}, {"*", {InterfaceRole::Kind::kIgnored}}}},
      program, false);
  const TunnelEndpoints endpoints;
  for (const uint16_t port : {53, 4789}) {
    TranslatedPrefixes prefixes;
    TunnelTracker tracker(monitor, endpoints, prefixes);
    FlowKey sent_key = reverse_flow_key(outer_key_);
    sent_key.dst_port = port;
    tracker.add_inner_departure(make_captured_packet(build_packet(key_, 60)),
                                static_cast<int>(if_nametoindex("in2")));
    EXPECT_EQ(tracker.add_outer_departure(make_captured_packet(build_packet(sent_key, 110))),
              port == 4789);
    EXPECT_EQ(prefixes.matches_tunnel_key(sent_key), port == 4789);
  }
}

TEST_P(LiveTunnel, ForgetsARemovedTunnelInterfaceOnceItsPacketsAreRead) {
  create_tunnel();
  run_ip("tuntap add session0 mode tun\nlink set session0 up");
  const CaptureProgram program({});
  InterfaceMonitor monitor(
      {{{"session0", {InterfaceRole::Kind::kCaptured}}, {"*", {InterfaceRole::Kind::kIgnored}}}},
      program, false);
  run_ip("link del session0\nlink del in1");
  for (const int64_t time_s : {1, 5, 20}) {
    run_ip(fmt::format("link set out0 alias {}", time_s));  // A notification causes a scan at once.
    monitor.maintain_filters(time_s * kSecondUs);
    EXPECT_EQ(monitor.has_program_tunnel(), time_s < 20) << time_s;
    EXPECT_EQ(monitor.is_tunnel_port(4789), time_s < 20) << time_s;
  }
}

TEST_P(LiveTunnel, NatKeepsTheReceivedKeyOnlyIfThePacketComesFromAnotherRouter) {
  create_tunnel();
  add_source_nat();
  next_ = kNoRouter;
  open_source();
  const uint32_t hops = pack_hops(kNoRouter, kNoRouter);
  const std::pair outer_record(std::pair(outer_key_, pack_hops(kNoRouter, kDiscardHop)),
                               Traffic(1, 100 + kTunnelHeaderSize));
  send_on_one_cpu({encapsulate_packet(build_packet(key_, 100))});
  EXPECT_EQ(read_records(),
            (RecordTraffic{outer_record, {{make_key("192.0.2.9", "192.0.2.2"), hops}, {1, 100}}}));
  declare_remote_end_a_router();
  send_on_one_cpu({encapsulate_packet(build_packet(key_, 100))});
  EXPECT_EQ(read_records(), (RecordTraffic{outer_record, {{key_, hops}, {1, 100}}}));
}

TEST_P(LiveTunnel, NatBeforeTheTunnelSavesATranslationRecord) {
  create_tunnel();
  add_source_nat();
  input_pattern_ = "in1";
  run_ip("link set in0 down\nlink set in0 name out1 up\nroute add 198.51.100.1 dev out1");
  key_ = make_key("198.51.100.1", "203.0.113.1");
  open_source();
  send_on_one_cpu({build_packet(key_, 100)});
  EXPECT_EQ(read_records(),
            (RecordTraffic{{{key_, pack_hops(kNeighbor, kNoRouter)}, {1, 100}},
                           {{make_key("192.0.2.9", "203.0.113.1"), kTranslationHops}, {1, 100}}}));
}

TEST_P(LiveTunnel, LaterFragmentsCountOnlyIfTheyDoNotComeFromAnotherRouter) {
  create_tunnel();
  open_source();
  std::vector<Frame> packets;
  for (const uint8_t protocol : {IPPROTO_UDP, IPPROTO_GRE}) {
    key_.protocol = protocol;
    for (const Frame& fragment : fragment_packet(build_packet(key_, 1500), 1, 800))
      packets.push_back(encapsulate_packet(fragment));
  }
  const auto count_inner_bytes = [&] {
    send_on_one_cpu(packets);
    std::map<uint8_t, uint64_t> byte_counts;
    for (const auto& [record, traffic] : read_records()) {
      if (record.first != outer_key_) byte_counts[record.first.protocol] += traffic.second;
    }
    return std::pair(byte_counts[IPPROTO_UDP], byte_counts[IPPROTO_GRE]);
  };
  EXPECT_EQ(count_inner_bytes(), (std::pair<uint64_t, uint64_t>{1520, 1520}));
  declare_remote_end_a_router();
  EXPECT_EQ(count_inner_bytes(), (std::pair<uint64_t, uint64_t>{820, 1500}));
}

TEST_P(LiveTunnel, LinksCountTheOuterPacketsThatTheRouterSendsForwardsAndReceives) {
  create_tunnel();
  previous_ = kUpstream;
  open_source();
  source_->set_tunnel_endpoints({get_address_bytes("192.0.2.1"), get_address_bytes("192.0.2.2"),
                                 get_address_bytes("198.51.100.1")});
  send_on_one_cpu({build_packet(make_key("198.51.100.1", "192.0.2.2"), 300)});
  EXPECT_TRUE(read_records().empty());
  const std::vector<LinkReading> links = source_->take_link_readings().value();
  ASSERT_EQ(links.size(), 2);
  EXPECT_EQ(std::pair(links[0].received.byte_count, links[1].sent.byte_count), Traffic(300, 300));

  run_ip("route replace 198.51.100.1 via 192.0.2.2");
  send_on_one_cpu({build_packet(make_key("198.51.100.7", "203.0.113.1"), 100)});
  read_records();
  EXPECT_EQ(take_link(kNeighbor).sent.byte_count, 100 + kTunnelHeaderSize);
}

}  // namespace
}  // namespace flowstitch::router
