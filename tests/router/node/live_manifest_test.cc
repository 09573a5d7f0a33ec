// The fields that only the manifests of live capture have.
#include <string>
#include <vector>

#include "tests/router/node/router_fixture.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {
namespace {

class LiveManifestTest : public RouterTest {
 protected:
  using Addresses = std::vector<std::string>;

  LiveManifestTest() {
    source_.is_live = true;
    send_versions(100, {{1, kLowerHalf}});
  }

  void send_endpoints(int64_t time_ms, const Addresses& addresses) {
    pb::Assignment assignment;
    assignment.set_router_incarnation(kIncarnation);
    pb::TunnelEndpointList& list = *assignment.mutable_tunnel_endpoints();
    list.set_is_complete(true);
    list.mutable_addresses()->Add(addresses.begin(), addresses.end());
    router_->handle_message(time_ms * kMillisecondUs, {Role::kController, 0},
                            make_message(Channel::kControl, assignment));
  }

  // One local and one remote endpoint exist from 1,000 to 2,000 ms.
  void add_and_remove_endpoints() {
    source_.endpoints = {"aaaa"};
    run_tick(1000);
    send_endpoints(1000, {"cccc"});
    source_.endpoints = {};
    run_tick(2000);
    send_endpoints(2000, {});
  }

  Addresses get_endpoints(size_t index) const {
    const pb::KeyChanges changes = get_manifest(index).key_changes();
    return {changes.tunnel_endpoints().begin(), changes.tunnel_endpoints().end()};
  }
};

TEST_F(LiveManifestTest, ListsRemovedEndpointsUntilTheEpochEnds) {
  add_and_remove_endpoints();
  run_tick(4000);
  run_tick(8000);
  EXPECT_EQ(get_endpoints(0), (Addresses{"aaaa", "cccc"}));
  EXPECT_EQ(get_endpoints(1), Addresses{});
}

TEST_F(LiveManifestTest, ListsOnlyASampleOfTheEndpointsThatConcernNeitherItNorItsRecords) {
  send_versions(200, {{2, get_all_hashes()}});
  FlowKey key = make_flow_key(1);
  key.ip_version = 4;
  key.protocol = IPPROTO_GRE;
  key.src_addr = {'s', 'r', 'c', '0'};
  key.dst_addr = {'d', 's', 't', '0'};
  source_.traffic.add_packet(kSecondUs, 1);
  const Frame frame = build_ip_headers(key, 100);
  source_.traffic.packets.back().data = frame.data();
  source_.traffic.packets.back().size = static_cast<uint16_t>(frame.size());
  Addresses addresses = {"src0", "dst0"};
  for (int number = 0; number < 9000; ++number) addresses.push_back(fmt::format("{:04}", number));
  send_endpoints(500, addresses);
  add_and_remove_endpoints();
  run_tick(4000);
  const Addresses listed = get_endpoints(0);
  EXPECT_GE(listed.size(), 256);
  EXPECT_LE(listed.size(), 259);
  for (const char* address : {"aaaa", "src0", "dst0"})
    EXPECT_EQ(std::ranges::count(listed, address), 1) << address;
}

// A restarted controller has no entry for a router that reports no translator.
TEST_F(LiveManifestTest, KeepsRaisedTtlsUntilACompleteListLacksThem) {
  const auto send_list = [&](int64_t time_ms, bool is_complete, bool raises_ttls) {
    pb::Assignment assignment;
    assignment.set_router_incarnation(kIncarnation);
    pb::TunnelEndpointList& list = *assignment.mutable_tunnel_endpoints();
    list.set_is_complete(is_complete);
    if (raises_ttls) {
      list.add_translators()->set_router(7);
      list.mutable_translators(0)->set_raises_ttls(true);
    }
    router_->handle_message(time_ms * kMillisecondUs, {Role::kController, 0},
                            make_message(Channel::kControl, assignment));
  };
  source_.endpoints = {"aaaa"};
  send_list(500, true, true);
  send_list(600, false, false);
  run_tick(1000);
  send_list(1000, true, false);
  run_tick(4000);
  run_tick(8000);
  ASSERT_EQ(get_manifest(0).key_changes().translators_size(), 1);
  EXPECT_TRUE(get_manifest(0).key_changes().translators(0).raises_ttls());
  EXPECT_EQ(get_manifest(1).key_changes().translators_size(), 0);
}

TEST_F(LiveManifestTest, AResumedEpochKeepsItsEndpoints) {
  add_and_remove_endpoints();
  start_router(2500, {});
  start_router(3000, {});
  run_tick(4000);
  EXPECT_EQ(get_endpoints(0), (Addresses{"aaaa", "cccc"}));
}

TEST_F(LiveManifestTest, ARecoveredEpochKeepsItsEndpointsAndTranslators) {
  add_and_remove_endpoints();
  FlowKey translated = make_flow_key(1);
  translated.src_addr[0] ^= 1;
  source_.prefixes.add_translation(make_flow_key(1), translated);
  run_tick(2005);
  start_router(5000, {});
  run_tick(5000);
  EXPECT_EQ(get_endpoints(0), (Addresses{"aaaa", "cccc"}));
  ASSERT_EQ(get_manifest(0).key_changes().translators_size(), 1);
  TranslatedPrefixes prefixes;
  prefixes.add_prefixes(get_manifest(0).key_changes().translators(0));
  EXPECT_TRUE(prefixes.matches_key(translated));
}

TEST_F(LiveManifestTest, ARecoveredEpochReplacesTheCapturedEgressOfAPort) {
  add_packets({500, 600});
  for (Packet& packet : source_.traffic.packets) packet.input_port = packet.output_port = 1;
  run_tick(1000);
  start_router(5000, {});
  run_tick(5000);
  const pb::Manifest manifest = get_manifest(0);
  EXPECT_EQ(manifest.measurement().ports(0).egress_packet_count(), 2);
  ASSERT_EQ(manifest.port_readings_size(), 1);
  const pb::PortReading& reading = manifest.port_readings(0);
  EXPECT_EQ(reading.counts().name(), "east");
  EXPECT_EQ(reading.counts().ingress_packet_count(), 2);
  EXPECT_EQ(reading.counts().egress_packet_count(), 0);
  EXPECT_EQ(reading.counts().egress_byte_count(), 0);
  EXPECT_EQ(reading.counted_us(), 0);
}

TEST_F(LiveManifestTest, HasLinkReadingsExceptInAResumedEpoch) {
  source_.links = std::vector<LinkReading>{{7, {3, 300, 1}, {4, 400, 2}}};
  run_tick(1000);
  start_router(2000, {});
  run_tick(4000);
  run_tick(8000);
  EXPECT_FALSE(get_manifest(0).has_link_readings());
  ASSERT_EQ(get_manifest(1).link_readings().links_size(), 1);
  const pb::LinkReading link = get_manifest(1).link_readings().links(0);
  EXPECT_EQ(
      (std::vector<uint64_t>{link.neighbor(), link.sent_packet_count(), link.sent_byte_count(),
                             link.sent_compared_count(), link.received_packet_count(),
                             link.received_byte_count(), link.received_compared_count()}),
      (std::vector<uint64_t>{7, 3, 300, 1, 4, 400, 2}));
}

TEST_F(LiveManifestTest, StatesNoDiscardsOfAResumedEpoch) {
  run_tick(1000);
  start_router(2000, {});
  for (const int64_t time_ms : {4000, 8000, 12000}) run_tick(time_ms);
  EXPECT_FALSE(get_manifest(0).has_discards());
  ASSERT_TRUE(get_manifest(1).has_discards());
  EXPECT_FALSE(get_manifest(1).discards().includes_previous_epoch());
  EXPECT_TRUE(get_manifest(2).discards().includes_previous_epoch());
}

TEST_F(LiveManifestTest, StatesThePacketsThatItsRecordsLack) {
  uint32_t flow = 0;
  while (flow % 5 == 4 || !is_in_ranges(flow, kLowerHalf)) ++flow;  // An owned IPv4 flow.
  constexpr uint64_t kPacketCount = 100;
  std::vector<Frame> frames(kPacketCount, build_ip_headers(make_flow_key(flow), 100));
  for (size_t index = 0; index < kPacketCount; ++index) {
    frames[index][8] = 2 * index + 1;  // The TTL.
    source_.traffic.add_packet(500 * kMillisecondUs, flow);
    Packet& packet = source_.traffic.packets.back();
    packet.data = frames[index].data();
    packet.size = frames[index].size();
    packet.link_type = kLinkTypeRawIp;
  }
  run_tick(4000);
  run_tick(8000);
  const uint64_t recorded_count = get_records(0).at(0).sum_parts().packets;
  ASSERT_LT(recorded_count, kPacketCount);
  EXPECT_EQ(get_manifest(0).uncounted_packet_count(), kPacketCount - recorded_count);
  EXPECT_EQ(get_manifest(1).uncounted_packet_count(), 0);
}

}  // namespace
}  // namespace flowstitch::router
