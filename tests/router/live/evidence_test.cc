// What the live source states about discards, TTLs and bypasses, on which merge and reports rely.
#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include <array>
#include <set>
#include <vector>

#include "common/flow/discard_bucket.h"
#include "common/protocol/translated_prefixes.h"
#include "router/live/departure_matcher.h"
#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

class LiveEvidence : public LiveSource {};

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

// The shaper segments each aggregate, in the buffers of packets that have left, and drops most
// segments.
TEST_P(LiveEvidence, ADroppedSegmentMarksNoOtherPacketOfItsSize) {
  constexpr uint16_t kPayloadSize = 500;
  constexpr uint64_t kRoundCount = 20;
  use_ipv4();
  run_shell(
      "tc qdisc add dev out0 root handle 1: tbf rate 10gbit burst 20000 limit 20000 && "
      "tc qdisc add dev out0 parent 1: pfifo limit 10");
  open_source();
  FlowKey aggregate_key = key_;
  aggregate_key.protocol = IPPROTO_TCP;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    for (int index = 0; index < 8; ++index) send_packet(40 + kPayloadSize);
    send_ip_packet(build_packet(aggregate_key, 40 + 60 * kPayloadSize),
                   {1, Offload::kTcpOverIpv4, 0, kPayloadSize, ETH_HLEN + 20, 16});
    input_->wait_until_idle();
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  const uint64_t forwarded_count = read_records()[{key_, pack_hops(kNoRouter, kNeighbor)}].first;
  EXPECT_EQ(forwarded_count, 8 * kRoundCount);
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
  const std::array<bpf_insn, 2> instructions = {
      {{.code = BPF_ALU64 | BPF_MOV, .imm = XDP_DROP}, {.code = BPF_JMP | BPF_EXIT}}};
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, nullptr, "", instructions.data(),
                                             instructions.size(), nullptr));
  const int index = static_cast<int>(if_nametoindex("in0"));
  ASSERT_EQ(bpf_xdp_attach(index, program.get(), 0, nullptr), 0);
  send_packet(100);
  EXPECT_EQ(read_totals(), Totals{.has_drop = true});
  EXPECT_GT(measure_gaps_us().at(0), initial_gaps_us.at(0));
  EXPECT_EQ(measure_gaps_us().at(1), initial_gaps_us.at(1));
  ASSERT_EQ(bpf_xdp_detach(index, 0, nullptr), 0);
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
    return compute_port_layout(map, interfaces);
  };
  const std::set parent_port{compute_port_id("first")};
  EXPECT_EQ(compute_layout({kCaptured, kNoRouter, 2}).uncounted_port_ids, parent_port);
  EXPECT_EQ(compute_layout({kCaptured, kNeighbor}).uncounted_port_ids, parent_port);
  for (const PortIndex port : {kNoPort, PortIndex{1}}) {
    const PortLayout layout = compute_layout({kCaptured, kNoRouter, port});
    EXPECT_TRUE(layout.uncounted_port_ids.empty()) << port;
    EXPECT_EQ(layout.bindings.size(), 2) << port;  // One for each direction of the parent.
  }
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
