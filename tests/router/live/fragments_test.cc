// What the live source reports for fragments that are reordered, looping, translated or resized.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <vector>

#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

class LiveFragments : public LiveSource {
 protected:
  void open_transit_source_without_ports() {
    use_ipv4(IPPROTO_GRE);
    key_.src_port = key_.dst_port = 0;
    previous_ = kUpstream;
    open_source();
  }

  // The fragments of a datagram of 2,020 bytes.
  std::vector<Frame> build_fragments(uint16_t identification, uint8_t ttl = 64) const {
    Frame packet = build_packet(key_, 20 + 2000);
    packet[8] = ttl;
    return fragment_packet(packet, identification, 800);
  }

  static FlowKey remove_ports(FlowKey key) {
    key.src_port = key.dst_port = 0;
    return key;
  }
};

INSTANTIATE_TEST_SUITE_P(, LiveFragments, testing::Bool(), name_delivery_mode);

TEST_P(LiveFragments, ADatagramWithoutPortsIsCompleteAlthoughItsFragmentsAreInSeparateReads) {
  constexpr uint64_t kDatagramCount = 300;  // More than one read returns.
  open_transit_source_without_ports();
  std::vector<Frame> packets;
  for (const size_t index : {0, 1, 2}) {
    for (uint16_t identification = 1; identification <= kDatagramCount; ++identification)
      packets.push_back(build_fragments(identification)[index]);
  }
  send_on_one_cpu(packets);
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kUpstream, kNeighbor)},
                                            {kDatagramCount, kDatagramCount * 2020}}}));
}

TEST_P(LiveFragments, ADatagramWithoutPortsCountsTheFragmentsThatArriveInAnyOrder) {
  open_transit_source_without_ports();
  const std::vector<Frame> reversed = build_fragments(1);
  const std::vector<Frame> without_last = build_fragments(2);
  const std::vector<Frame> without_first = build_fragments(3);
  send_on_one_cpu({reversed[2], reversed[1], without_last[0], reversed[0], without_last[1],
                   without_first[1], without_first[2]});
  EXPECT_EQ(read_records(),
            (RecordTraffic{{{key_, pack_hops(kUpstream, kNeighbor)}, {2, 2020 + 1620}}}));
}

TEST_P(LiveFragments, EachPassOfALoopingDatagramHasItsOwnFragments) {
  open_transit_source_without_ports();
  std::vector<Frame> packets;
  for (const size_t index : {0, 1, 2}) {
    for (const uint8_t ttl : {30, 28, 26}) packets.push_back(build_fragments(1, ttl)[index]);
  }
  send_on_one_cpu(packets);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  std::vector<uint32_t> sizes;
  for (const ParsedPacket& packet : read_packets()) sizes.push_back(packet.ip_length);
  EXPECT_EQ(sizes, (std::vector<uint32_t>{2020, 2020, 2020}));
}

// Expected to fail: the previous router has fragmented the packet, and this one owns its flow.
TEST_P(LiveFragments, OmitsTheLaterFragmentsThatAnEarlierRouterHasMade) {
  use_ipv4();
  previous_ = kUpstream;
  open_source();
  send_on_one_cpu(build_fragments(1));
  const uint64_t byte_count = read_totals().byte_count;
  EXPECT_GE(byte_count, 820);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(byte_count, 2020), "byte_count");
}

TEST_P(LiveFragments, FragmentsHaveOneKeyAfterBothAddressesAreTranslatedAtTheIngress) {
  use_ipv4();
  add_chain("destination", "type nat hook prerouting priority 0; dnat ip to 192.0.2.2");
  add_chain("source", "type nat hook postrouting priority 100; snat ip to 192.0.2.9");
  key_ = make_key("198.51.100.1", "203.0.113.1");
  open_source();
  send_on_one_cpu(build_fragments(1));
  const FlowKey sent_key = make_key("192.0.2.9", "192.0.2.2");
  EXPECT_EQ(
      read_records(),
      (RecordTraffic{{{sent_key, pack_hops(kNoRouter, kNeighbor)}, {1, 820}},
                     {{remove_ports(sent_key), pack_hops(kNoRouter, kNoRouter)}, {2, 1240}}}));
  EXPECT_TRUE(source_->take_drops().empty());

  // The first fragment counts as discarded, and cannot be matched when it leaves.
  const std::vector<Frame> delayed = build_fragments(2);
  send_on_one_cpu({delayed[0]});
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, pack_hops(kNoRouter, kDiscardHop)}, {1, 820}}}));
  send_on_one_cpu({delayed[1], delayed[2]});
  EXPECT_EQ(read_records()[std::pair(sent_key, kTranslationHops)], Traffic(1, 820));
  EXPECT_TRUE(std::ranges::any_of(source_->take_drops(), &CaptureDrop::is_address_rewrite));
}

TEST_P(LiveFragments, AFirstFragmentThatReassemblyEnlargesIsNotCountedAgain) {
  use_ipv4();
  run_ip("link set out0 mtu 1400");
  add_chain("forward", "type filter hook forward priority 0; ct state new accept");
  open_source();
  Frame first = build_packet(key_, 20 + 1480);
  first.resize(100);
  send_on_one_cpu({finish_ip_header(first, 1, kMoreFragments),
                   finish_ip_header(build_packet(key_, 1420), 1, 80 / 8)});
  const uint32_t last_hops = pack_hops(kNoRouter, kNoRouter);
  EXPECT_EQ(read_records(), (RecordTraffic{{{key_, last_hops}, {1, 100}},
                                           {{remove_ports(key_), last_hops}, {1, 1420}},
                                           {{key_, kTranslationHops}, {1, 1396}}}));
}

}  // namespace
}  // namespace flowstitch::router
