// What the live source states about discards, TTLs and bypasses, on which merge and reports rely.
#include <gtest/gtest-spi.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>
#include <set>
#include <vector>

#include "common/flow/discard_bucket.h"
#include "common/protocol/translated_prefixes.h"
#include "router/live/departure_matcher.h"
#include "tests/router/live/live_fixture.h"
#include "tests/router/live/xdp_program.h"

namespace flowstitch::router {
namespace {

class LiveEvidence : public LiveSource {
 protected:
  // The shaper segments each TCP aggregate, in the buffers of UDP packets that have left, and drops
  // most segments. With an `options_size`, the aggregate has that many bytes of IPv6 options.
  void expect_no_mark_from_dropped_segments(size_t options_size = 0) {
    constexpr uint16_t kPayloadSize = 500;
    constexpr uint64_t kRoundCount = 20;
    run_shell(
        "tc qdisc add dev out0 root handle 1: tbf rate 10gbit burst 20000 limit 20000 && "
        "tc qdisc add dev out0 parent 1: pfifo limit 10");
    open_source();
    FlowKey aggregate_key = key_;
    aggregate_key.protocol = IPPROTO_TCP;
    const bool is_ipv4 = key_.ip_version == 4;
    const size_t header_size = (is_ipv4 ? 20 : 40) + 20;
    Frame aggregate = build_packet(aggregate_key, header_size + 60 * kPayloadSize);
    if (options_size != 0) aggregate = add_destination_options(aggregate, options_size);
    const auto tcp_offset = static_cast<uint16_t>(ETH_HLEN + header_size + options_size - 20);
    const uint8_t type = is_ipv4 ? Offload::kTcpOverIpv4 : Offload::kTcpOverIpv6;
    for (uint64_t round = 0; round < kRoundCount; ++round) {
      for (int index = 0; index < 8; ++index)
        send_packet(header_size + options_size + kPayloadSize);
      send_ip_packet(aggregate, {1, type, 0, kPayloadSize, tcp_offset, 16});
      input_->wait_until_idle();
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    const uint64_t forwarded_count = read_records()[{key_, pack_hops(kNoRouter, kNeighbor)}].first;
    EXPECT_EQ(forwarded_count, 8 * kRoundCount);
  }

  // Sends batches of equal packets. The output delivers them, so their copies reuse their buffers.
  void expect_no_mark_from_dropped_copies() {
    constexpr uint64_t kPacketCount = 200;
    open_source();
    for (uint64_t index = 1; index <= kPacketCount; ++index) {
      send_packet(100);
      if (index % 10 == 0 || index % 7 == 0) input_->wait_until_idle();
    }
    EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kNeighbor)},
                                              {kPacketCount, 100 * kPacketCount}}}));
  }

  // The queue of the ignored interface peer1 drops every packet.
  void add_congested_monitor() {
    run_ip("link add peer1 up type veth peer name peer2\nlink set peer2 up");
    run_shell("tc qdisc add dev peer1 root pfifo limit 0");
  }

  // Returns false if the kernel has no MPLS.
  bool route_with_labels() {
    use_ipv4();
    key_ = make_key("198.51.100.1", "203.0.113.1");
    return try_shell("ip route add 203.0.113.1 encap mpls 20/30 via 192.0.2.2");
  }
};

INSTANTIATE_TEST_SUITE_P(, LiveEvidence, testing::Bool(), name_delivery_mode);

TEST_P(LiveEvidence, OnlyADiscardThatTheKernelHasNotDroppedIsUncertain) {
  use_ipv4();
  capture_timing_.epoch_us = 2 * read_clock_us();
  run_shell("tc qdisc add dev out0 root pfifo limit 0");
  open_source();
  send_on_one_cpu({build_packet(key_, 100)});
  const RecordTraffic discard{{{key_, pack_hops(kNoRouter, kDiscardHop)}, {1, 100}}};
  EXPECT_EQ(read_records(), discard);
  EXPECT_TRUE(source_->take_uncertain_discards(0).empty());

  run_ip("ntable change name arp_cache dev out0 retrans 60000\nneighbor del 192.0.2.2 dev out0");
  send_on_one_cpu({build_packet(key_, 100)});
  EXPECT_EQ(read_records(), discard);
  for (const Epoch epoch : {0, 1})
    EXPECT_EQ(source_->take_uncertain_discards(epoch), std::vector{compute_discard_bucket(key_)});
  EXPECT_TRUE(source_->take_uncertain_discards(2).empty());
}

TEST_P(LiveEvidence, APacketThatTheCapturedPortOfACapturedBridgeDropsIsADiscard) {
  run_ip("link add in1 address 02:00:00:00:00:01 up type bridge\nlink set in0 master in1");
  run_shell(
      "nft 'add table netdev t; add chain netdev t c { type filter hook ingress device in0 "
      "priority 0; policy drop; }'");
  open_source();
  // Only the first packet has a compact record.
  send_on_one_cpu({build_packet(key_, 100), add_destination_options(build_packet(key_, 100), 8)});
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kDiscardHop)}, {2, 208}}}));
}

TEST_P(LiveEvidence, ADroppedSegmentMarksNoOtherPacketOfItsSize) {
  use_ipv4();
  expect_no_mark_from_dropped_segments();
}

TEST_P(LiveEvidence, ADroppedSegmentWithExtensionHeadersMarksNoOtherPacketOfItsSize) {
  expect_no_mark_from_dropped_segments(16);
}

TEST_P(LiveEvidence, ADroppedSegmentWithLabelsMarksNoOtherPacketOfItsSize) {
  if (!route_with_labels()) GTEST_SKIP();
  expect_no_mark_from_dropped_segments();
}

TEST_P(LiveEvidence, ACopyThatAFullPacketSocketDropsMarksNoPacket) {
  const FileDescriptor monitor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, htons(ETH_P_ALL)));
  const int buffer_size = 0;
  ASSERT_EQ(setsockopt(monitor.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof(buffer_size)), 0);
  expect_no_mark_from_dropped_copies();
}

// The shaper's timer sends the packets, so the copies reuse the buffers of any earlier ones.
TEST_P(LiveEvidence, ACopyThatAFullPacketSocketDropsBehindAShaperMarksNoPacket) {
  const FileDescriptor monitor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, htons(ETH_P_ALL)));
  const int buffer_size = 0;
  ASSERT_EQ(setsockopt(monitor.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof(buffer_size)), 0);
  run_shell("tc qdisc add dev out0 root tbf rate 16mbit burst 200 limit 1000000");
  expect_no_mark_from_dropped_copies();
}

TEST_P(LiveEvidence, ACopyThatAMirrorPortDropsMarksNoPacket) {
  add_congested_monitor();
  run_ip("link add peer3 link peer1 type macvlan");
  run_shell(
      "tc qdisc add dev in0 clsact && tc filter add dev in0 ingress prio 5 u32 match u32 0 0 "
      "action mirred egress mirror dev peer1");
  expect_no_mark_from_dropped_copies();
}

TEST_P(LiveEvidence, ACopyThatTheFirewallMakesForACongestedPortMarksNoPacket) {
  add_congested_monitor();
  run_ip("route add 2001::7 dev peer1\nneighbor add 2001::7 lladdr 02:00:00:00:00:07 dev peer1");
  if (!try_shell("nft 'add table ip6 t; add chain ip6 t c { type filter hook forward priority 0; "
                 "dup to 2001::7 device peer1; }'")) {
    GTEST_SKIP() << "the kernel has no dup statement";
  }
  expect_no_mark_from_dropped_copies();
}

// The bridge floods each packet. It gives the buffer itself to one port, and copies to the others.
TEST_P(LiveEvidence, APacketThatOnePortOfAFloodingBridgeDropsIsNoCertainDiscard) {
  capture_timing_.epoch_us = 2 * read_clock_us();
  add_congested_monitor();
  run_ip(
      "link del out0\nlink add out0 type bridge\nlink set peer1 master out0\n"
      "link add peer3 up master out0 type veth peer name peer0");
  route_to_output("out0");
  open_source();
  send_on_one_cpu(std::vector(200, build_packet(key_, 100)));
  RecordTraffic records = read_records();
  const uint64_t discard_count = records[{key_, pack_hops(kNoRouter, kDiscardHop)}].first;
  const uint64_t forwarded_count = records[{key_, pack_hops(kNoRouter, kNeighbor)}].first;
  EXPECT_EQ(discard_count + forwarded_count, 200);
  EXPECT_EQ(source_->take_uncertain_discards(0).size(), discard_count == 0 ? 0 : 1);
}

// The packet socket holds a clone of each packet.
TEST_P(LiveEvidence, ACloneThatTheQueueBeneathItsOutputRefusesIsAnUncertainDiscard) {
  capture_timing_.epoch_us = 2 * read_clock_us();
  add_congested_monitor();
  run_ip(
      "link del out0\nlink add out0 up link peer1 type macvlan\nroute add 2001::2 dev out0\n"
      "neighbor add 2001::2 lladdr 02:00:00:00:00:09 dev out0");
  const FileDescriptor monitor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, htons(ETH_P_ALL)));
  open_source();
  // Only the first packet has a compact record.
  send_on_one_cpu({build_packet(key_, 100), add_destination_options(build_packet(key_, 100), 8)});
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kDiscardHop)}, {2, 208}}}));
  EXPECT_EQ(source_->take_uncertain_discards(0), std::vector{compute_discard_bucket(key_)});
}

// The shaper sends at most one packet. The last packet stays in its queue. A collision of two
// buffer tags loses a mark.
TEST_P(LiveEvidence, APacketThatTheQueueDropsFromItsHeadIsAnUncertainDiscard) {
  use_ipv4();
  capture_timing_.epoch_us = 2 * read_clock_us();
  run_shell(
      "tc qdisc add dev out0 root handle 1: tbf rate 8bit burst 200 limit 200 && "
      "tc qdisc add dev out0 parent 1: pfifo_head_drop limit 1");
  open_source();
  send_on_one_cpu(std::vector(10, build_packet(key_, 100)));
  const uint64_t discard_count = read_records()[{key_, pack_hops(kNoRouter, kDiscardHop)}].first;
  EXPECT_GE(discard_count, 1);
  EXPECT_LE(discard_count, 9);
  EXPECT_EQ(source_->take_uncertain_discards(0), std::vector{compute_discard_bucket(key_)});
}

// A copy may have left on another port, and no field of the buffer excludes that.
TEST_P(LiveEvidence, APacketThatTheQueueBeneathItsOutputRefusesIsADiscard) {
  capture_timing_.epoch_us = 2 * read_clock_us();
  add_congested_monitor();
  run_ip(
      "link del out0\nlink add out0 up link peer1 type macvlan\nroute add 2001::2 dev out0\n"
      "neighbor add 2001::2 lladdr 02:00:00:00:00:09 dev out0");
  open_source();
  send_on_one_cpu({build_packet(key_, 100)});
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kDiscardHop)}, {1, 100}}}));
  EXPECT_EQ(source_->take_uncertain_discards(0), std::vector{compute_discard_bucket(key_)});
}

// Expected to fail: the redirection gives the ifb another buffer, which has passed no filter.
TEST_P(LiveEvidence, APacketThatTheQueueOfAnEgressIfbRefusesIsADiscard) {
  if (!try_shell("ip link add peer1 up type ifb")) GTEST_SKIP() << "the kernel has no ifb";
  run_shell(
      "tc qdisc add dev peer1 root pfifo limit 0 && tc qdisc add dev out0 clsact && "
      "tc filter add dev out0 egress prio 5 u32 match u32 0 0 action mirred egress redirect dev "
      "peer1");
  open_source();
  send_on_one_cpu({build_packet(key_, 100)});
  RecordTraffic records = read_records();
  const uint64_t discard_count = records[{key_, pack_hops(kNoRouter, kDiscardHop)}].first;
  const uint64_t forwarded_count = records[{key_, pack_hops(kNoRouter, kNeighbor)}].first;
  EXPECT_EQ(discard_count + forwarded_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(discard_count, 1), "discard_count");
}

// TCP keeps each segment that it sends, so the queue drops a clone.
TEST_P(LiveEvidence, AnOwnSegmentThatTheQueueBeneathItsOutputRefusesIsNotOnTheLink) {
  add_congested_monitor();
  run_ip("link del out0\nlink add out0 up link peer1 type macvlan");
  std::ofstream("/proc/sys/net/ipv6/conf/out0/disable_ipv6") << 1;
  use_ipv4();
  open_source();
  const FileDescriptor client(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in server{AF_INET, htons(179), {htonl(0xC0000202)}};  // 192.0.2.2
  ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&server), sizeof(server)), -1);
  ASSERT_EQ(errno, EINPROGRESS);
  shutdown(client.get(), SHUT_RDWR);
  read_records();
  EXPECT_EQ(take_link(kNeighbor).sent.compared_packet_count, 0);
}

TEST_P(LiveEvidence, APacketWithLabelsThatTheOutputQueueRefusesIsADiscard) {
  if (!route_with_labels()) GTEST_SKIP();
  run_shell("tc qdisc add dev out0 root pfifo limit 0");
  open_source();
  send_on_one_cpu({build_packet(key_, 100)});
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kDiscardHop)}, {1, 100}}}));
}

TEST_P(LiveEvidence, APacketWithExtensionHeadersThatTheOutputQueueRefusesIsADiscard) {
  run_shell("tc qdisc add dev out0 root pfifo limit 0");
  open_source();
  send_on_one_cpu({add_destination_options(build_packet(key_, 100), 16)});
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kDiscardHop)}, {1, 116}}}));
}

TEST_P(LiveEvidence, ARouterReportsThatItRaisesTtlsOnlyInTransit) {
  use_ipv4();
  add_chain("raising", "type filter hook postrouting priority 0; ip ttl set 200");
  for (const RouterId previous : {kNoRouter, kUpstream}) {
    previous_ = previous;
    open_source();
    send_on_one_cpu({build_packet(key_, 100)});
    EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(previous, kNeighbor)}, {1, 100}}}));
    EXPECT_EQ(source_->get_translated_prefixes()->raises_ttls(), previous == kUpstream);
  }
}

TEST_P(LiveEvidence, ARouterStopsReportingRaisedTtlsAfterAnEpochWithoutThem) {
  use_ipv4();
  add_chain("raising", "type filter hook postrouting priority 0; ip ttl set 200");
  capture_timing_.epoch_us = 2 * read_clock_us();
  previous_ = kUpstream;
  open_source();
  send_on_one_cpu({build_packet(key_, 100)});
  read_records();
  for (const Epoch epoch : {0, 1}) {
    source_->take_uncertain_discards(epoch);
    EXPECT_EQ(source_->get_translated_prefixes()->raises_ttls(), epoch == 0);
  }
}

// A TAP interface does not count the frames that XDP takes.
TEST_P(LiveEvidence, AnXdpProgramInADriverIsAGapInTheFlowsAndThePort) {
  has_ports_ = true;
  timing_.epoch_us = 1'000'000 * kSecondUs;
  open_source();
  read_totals();
  const auto measure_gaps_us = [&] {
    std::vector<int64_t> gaps_us;
    for (const PortReading& reading : ports_->read_epoch(timing_.get_epoch(read_clock_us())))
      gaps_us.push_back(reading.end_us - reading.begin_us - reading.counted_us);
    return gaps_us;
  };
  const std::vector<int64_t> initial_gaps_us = measure_gaps_us();
  attach_dropping_xdp_program("in0");
  send_packet(100);
  EXPECT_EQ(read_totals(), Totals{.has_drop = true});
  EXPECT_GT(measure_gaps_us().at(0), initial_gaps_us.at(0));
  EXPECT_EQ(measure_gaps_us().at(1), initial_gaps_us.at(1));
  detach_xdp_program("in0");
  read_totals();
  expect_working_capture();
}

TEST(PortLayoutTest, ThePortOfAParentIsUncountedIfTheMapCountsItsIpvlanElsewhere) {
  using enum InterfaceRole::Kind;
  const KernelInterfaces interfaces = {
      {1, {.name = "parent", .is_up = true}},
      {2, {.name = "child", .kind = "ipvlan", .ipvlan_parent_index = 1, .is_up = true}}};
  const auto compute_layout = [&](const InterfaceRole& child) {
    InterfaceMap map{{{"parent", {kCaptured, kNoRouter, 1}}, {"child", child}}};
    map.port_names = {"", "first", "second"};
    return compute_port_layout(map, interfaces, find_flowtable_interfaces);
  };
  const std::set parent_port{compute_port_id("first")};
  EXPECT_EQ(compute_layout({kCaptured, kNoRouter, 2}).uncounted_port_ids, parent_port);
  EXPECT_EQ(compute_layout({kCaptured, kNeighbor}).uncounted_port_ids, parent_port);
  for (const InterfaceRole& child :
       {InterfaceRole{kCaptured, kNoRouter, 2}, {kCaptured, kNeighbor}}) {
    for (const auto& [key, binding] : compute_layout(child).bindings)
      EXPECT_EQ(binding.value.port_id, compute_port_id("second"));
  }
  for (const PortIndex port : {kNoPort, PortIndex{1}}) {
    const PortLayout layout = compute_layout({kCaptured, kNoRouter, port});
    EXPECT_TRUE(layout.uncounted_port_ids.empty()) << port;
    EXPECT_EQ(layout.bindings.size(), 2) << port;  // One for each direction of the parent.
  }
}

TEST(PortLayoutTest, APortIsUncountedIfAFlowtableTakesItsPacketsFromAnInterfaceBeneathIt) {
  const KernelInterfaces interfaces = {
      {1, {.name = "card", .is_ethernet = true}},
      {2, {.name = "member", .vlan_parent_index = 1, .vlan_id = 5, .master_index = 3}},
      {3, {.name = "bridge", .kind = "bridge"}},
      {4, {.name = "vlan", .vlan_parent_index = 3, .vlan_id = 6}},
      {5, {.name = "session", .kind = "ppp"}}};
  InterfaceMap map{.port_names = {""}};
  for (const auto& [index, interface] : interfaces) {
    map.rules.push_back(
        {interface.name,
         {InterfaceRole::Kind::kCaptured, kNoRouter, static_cast<PortIndex>(index)}});
    map.port_names.push_back(interface.name);
  }
  const auto list_uncounted_ports = [&](std::set<int> flowtable_indexes) {
    return compute_port_layout(map, interfaces, [&](const auto&) { return flowtable_indexes; })
        .uncounted_port_ids;
  };
  EXPECT_TRUE(list_uncounted_ports({}).empty());
  EXPECT_TRUE(list_uncounted_ports({3, 4, 5}).empty());
  EXPECT_EQ(list_uncounted_ports({2}),
            (std::set{compute_port_id("bridge"), compute_port_id("vlan")}));
  EXPECT_EQ(list_uncounted_ports({1}), (std::set{compute_port_id("bridge"), compute_port_id("vlan"),
                                                 compute_port_id("session")}));
}

// IPsec and SRv6 keep only the buffer, and the outer packet may wait for its neighbor.
TEST(DepartureMatcherTest, MatchesAnEncapsulatedPacketThatLeavesAfterSeveralTimerTicks) {
  for (const int64_t delay_us : {int64_t{0}, 15 * kMillisecondUs, 80 * kMillisecondUs}) {
    int forwarded_count = 0;
    DepartureMatcher matcher({[&](const auto&, const auto&) { ++forwarded_count; },
                              [](const auto&) {}, [](const auto&, const auto&) {}});
    matcher.add_arrival(make_captured_packet(build_packet(make_key("2001::1", "2001::5"), 100)));
    matcher.add_departure(make_captured_packet(
        build_packet(make_key("2001::7", "2001::2", IPPROTO_ESP), 160), delay_us));
    matcher.expire_packets(1);
    EXPECT_EQ(forwarded_count, 1) << delay_us;
  }
}

// The kernel gives a reassembled IPv6 packet a new identification, so two of them look alike.
TEST(DepartureMatcherTest, MatchesEqualDatagramsWhoseRecordsAreInDifferentRings) {
  for (const char* sent_source : {"2001::1", "2001::9"}) {
    int forwarded_count = 0;
    DepartureMatcher matcher({[&](const auto&, const auto&) { ++forwarded_count; },
                              [](const auto&) {}, [](const auto&, const auto&) {}});
    uint16_t record_count = 0;
    const auto add_first_fragment = [&](bool is_departure, uint32_t cpu, int64_t time_ms) {
      Frame packet = build_packet(make_key(is_departure ? sent_source : "2001::1", "2001::2"), 300);
      packet[7] -= is_departure;  // The hop limit.
      CapturedPacket fragment = make_captured_packet(
          fragment_packet(packet, ++record_count, 160).front(), time_ms * kMillisecondUs);
      fragment.cpu = cpu;
      fragment.buffer_tag = record_count;
      is_departure ? matcher.add_departure(fragment) : matcher.add_arrival(fragment);
    };
    add_first_fragment(false, 0, 0);
    add_first_fragment(true, 0, 50);
    add_first_fragment(true, 1, 0);
    add_first_fragment(false, 1, 50);
    matcher.expire_packets(kSecondUs);
    EXPECT_EQ(forwarded_count, 2) << sent_source;
  }
}

}  // namespace
}  // namespace flowstitch::router
