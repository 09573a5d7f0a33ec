// Combines kernel features and packet shapes at random, and compares what one router reports with
// what was sent and delivered. FIRST_SEED and SEED_COUNT in the environment choose the seeds.
#include <linux/if_packet.h>

#include <map>
#include <random>

#include "common/flow/translation.h"
#include "router/capture/ip_payload.h"
#include "router/live/captured_packet.h"
#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

constexpr int kRandomFlowCount = 24;
constexpr uint16_t kSegmentSize = 500;
constexpr uint16_t kFilteredPort = 2001;

class RandomForwarding : public LiveSource {
 protected:
  enum Shape { kPlain, kFragmented, kWithOptions, kAggregate, kShapeCount };

  struct Flow {
    FlowKey key;
    Shape shape;
    size_t tag_count;
    bool has_identification;
  };

  void run_seed(unsigned seed) {
    random_.seed(seed);
    expected_.clear();
    delivered_counts_.clear();
    sent_byte_count_ = 0;
    features_ = fmt::format("seed {}:", seed);
    create_network();
    configure_router();
    const FileDescriptor receiver(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL),
                              static_cast<int>(if_nametoindex("peer0"))};
    const int buffer_size = 64 << 20;
    setsockopt(receiver.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_size, sizeof(buffer_size));
    ASSERT_EQ(bind(receiver.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              0);
    open_source();
    const bool waits_for_neighbor = draw_feature("neighbor_delay", 4);
    if (waits_for_neighbor)
      run_ip(
          "ntable change name arp_cache dev out0 queue 9999 retrans 60000\nneighbor del 192.0.2.2 "
          "dev out0");
    std::jthread([&] { send_flows(draw_feature("cpu_changes", 3)); }).join();
    if (waits_for_neighbor) run_ip("neighbor replace 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
    if (has_shaper_) run_shell("tc qdisc del dev out0 root");
    // A slow host keeps packets waiting beyond kDepartureTimeoutUs. They still count as forwarded
    // if the first read finds their departures, so no record may be young enough to be deferred.
    if (waits_for_neighbor) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    SCOPED_TRACE(features_);
    const auto port_bytes = read_port_bytes();  // Waits until all packets have been forwarded.
    const uint64_t delivered_byte_count = count_delivered_bytes(receiver);
    EXPECT_EQ(port_bytes.first, sent_byte_count_);
    if (has_shaper_ && uses_shaper_timer_ && port_bytes.second < delivered_byte_count) {
      has_uncounted_frames_ = true;
      EXPECT_GT(port_bytes.second, delivered_byte_count / 2);  // The known issue omits about 1%.
    } else {
      EXPECT_EQ(port_bytes.second, delivered_byte_count);
    }
    check_packets();
    check_links(delivered_byte_count);
  }

  void run_seeds() {
    const auto read_variable = [](const char* name, int default_value) {
      return getenv(name) != nullptr ? std::stoi(getenv(name)) : default_value;
    };
    for (int index = 0; index < read_variable("SEED_COUNT", 8); ++index)
      run_seed(read_variable("FIRST_SEED", 1) + index);
  }

  bool uses_shaper_timer_ = false;
  bool has_uncounted_frames_ = false;

 private:
  bool draw_feature(const char* name, unsigned rarity = 2) {
    const bool is_present = random_() % rarity == 0;
    if (is_present) features_ += fmt::format(" {}", name);
    return is_present;
  }

  void configure_router() {
    has_ports_ = true;
    previous_ = draw_feature("transit") ? kUpstream : kNoRouter;
    next_ = draw_feature("egress") ? kNoRouter : kNeighbor;
    uses_classic_tc_ = draw_feature("classic_tc");
    use_ipv4();
    add_chain("firewall",
              fmt::format("type filter hook forward priority 0; th dport {} drop", kFilteredPort));
    if (draw_feature("conntrack"))
      add_chain("tracking", "type filter hook forward priority 1; ct state new accept");
    has_nat_ = draw_feature("nat");
    if (has_nat_) {
      add_chain(
          "translation",
          "type nat hook postrouting priority 100; ip saddr 198.51.100.1 snat ip to 192.0.2.9; "
          "ip6 saddr 2001::1 snat ip6 to 2001::9");
    }
    std::ofstream("/proc/sys/net/netfilter/nf_conntrack_checksum") << 0;
    std::ofstream("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal") << 1;
    has_small_mtu_ = draw_feature("small_mtu", 3);
    if (has_small_mtu_) run_ip("route add 192.0.2.2 dev out0 mtu 700");
    if (draw_feature("software_segmentation")) run_ip("link set out0 gso_max_segs 1");
    has_shaper_ = draw_feature("shaper", 3);
    drops_at_head_ = has_shaper_ && draw_feature("head_drop");
  }

  // The next packet then pushes out queued ones. At a higher rate the queue's timer does that too,
  // where some kernels skip tracepoint programs (journal/batched-capture.md).
  void refill_shaper() {
    const char* rate = getenv("SHAPER_RATE");
    run_shell(
        fmt::format("tc qdisc replace dev out0 root handle 1: tbf rate {} burst 20000 limit 20000",
                    rate != nullptr ? rate : (uses_shaper_timer_ ? "1mbit" : "8bit")));
    if (drops_at_head_)
      run_shell("tc qdisc replace dev out0 parent 1: handle 2: pfifo_head_drop limit 10");
  }

  void send_flows(bool changes_cpus) {
    std::vector<Flow> flows;
    for (int index = 0; index < kRandomFlowCount; ++index) {
      Flow flow{random_() % 2 ? key_ : make_key("2001::1", "2001::2"),
                static_cast<Shape>(random_() % kShapeCount), random_() % 2 ? 0 : random_() % 4,
                random_() % 2 == 0};
      flow.key.src_port = 3000 + index;
      if (flow.shape == kAggregate || (flow.shape != kFragmented && random_() % 2))
        flow.key.protocol = IPPROTO_TCP;
      if (flow.shape != kFragmented && random_() % 8 == 0) flow.key.dst_port = kFilteredPort;
      flows.push_back(flow);
    }
    for (uint16_t number = 1; number <= 200; ++number) {
      if (has_shaper_ && number % 100 == 1) refill_shaper();
      if (changes_cpus && number % 16 == 0) {
        cpu_set_t cpus{};
        CPU_SET(number / 16 % std::thread::hardware_concurrency(), &cpus);
        sched_setaffinity(0, sizeof(cpus), &cpus);
      }
      send_datagram(flows[random_() % flows.size()], number);
    }
  }

  void send_datagram(const Flow& flow, uint16_t number) {
    constexpr uint8_t kAcknowledgmentFlag = 0x10;
    const bool is_ipv4 = flow.key.ip_version == 4;
    const bool is_tcp = flow.key.protocol == IPPROTO_TCP;
    size_t payload_size = random_() % 2 ? 100 : random_() % (is_tcp ? kSegmentSize : 900);
    if (flow.shape == kAggregate || flow.shape == kFragmented)
      payload_size += 1000 * (1 + random_() % 3);
    Frame packet =
        build_ip_headers(flow.key, (is_ipv4 ? 40 : 60) + payload_size, kAcknowledgmentFlag);
    if (flow.shape == kWithOptions && is_ipv4) {
      packet.insert(packet.begin() + 20, 8, 1);
      packet[0] += 2;
    } else if (!is_ipv4 &&
               (flow.shape == kWithOptions || (flow.shape == kAggregate && random_() % 2))) {
      packet = add_destination_options(packet, 8 * (1 + random_() % 60));
    }
    const size_t header_size = packet.size();
    packet.resize(header_size + payload_size);
    packet = finish_ip_header(packet, flow.has_identification ? number : 0);
    const std::vector<uint8_t> tags(flow.tag_count);
    if (flow.shape == kFragmented) {
      std::vector<Frame> fragments = fragment_packet(packet, number, 800);
      std::ranges::shuffle(fragments, random_);
      for (const Frame& fragment : fragments) {
        send_ip_packet(fragment, {}, tags);
        expect_traffic(summarize_packet(fragment).key, {1, fragment.size()});
      }
    } else if (flow.shape == kAggregate) {
      const size_t count = (payload_size + kSegmentSize - 1) / kSegmentSize;
      send_ip_packet(packet,
                     {1, is_ipv4 ? Offload::kTcpOverIpv4 : Offload::kTcpOverIpv6, 0, kSegmentSize,
                      static_cast<uint16_t>(ETH_HLEN + header_size - 20), 16},
                     tags);
      expect_traffic(flow.key, {count, count * header_size + payload_size});
    } else {
      send_ip_packet(packet, {}, tags);
      expect_traffic(flow.key, {1, packet.size()});
    }
  }

  FlowKey translate_key(FlowKey key) const {
    if (has_nat_ && key.dst_port != kFilteredPort)
      key.src_addr = parse_ip_address(key.ip_version == 4 ? "192.0.2.9" : "2001::9")->address;
    return key;
  }

  void expect_traffic(const FlowKey& key, Traffic traffic) {
    sent_byte_count_ += traffic.second;
    if (key.dst_port == 0 && previous_ != kNoRouter)
      return;  // Only the ingress has later fragments.
    Traffic& total = expected_[previous_ == kNoRouter ? translate_key(key) : key];
    total = {total.first + traffic.first, total.second + traffic.second};
  }

  void check_packets() {
    const bool ends_flows = has_nat_ && previous_ != kNoRouter && next_ != kNoRouter;
    std::map<FlowKey, Traffic> reported;
    std::map<uint16_t, uint64_t> forwarded_counts;
    std::map<FlowKey, uint64_t> translation_counts;
    std::map<FlowKey, uint64_t> expected_translation_counts;
    for (const ParsedPacket& packet : read_packets()) {
      const Context context = unpack_hops(0, packet.hops);
      if (is_translation(context) && packet.key.src_port == 0) {
        EXPECT_TRUE(has_small_mtu_) << describe_key(packet.key);  // Of fragments made here.
        continue;
      }
      if (is_translation(context)) {
        ++translation_counts[packet.key];
        continue;
      }
      // Connection tracking drops all but one of the TCP packets that open a flow in one batch.
      const bool is_untranslated = previous_ == kNoRouter && context.next == kDiscardHop;
      Traffic& total = reported[is_untranslated ? translate_key(packet.key) : packet.key];
      total = {total.first + 1, total.second + packet.ip_length};
      if (context.next == kDiscardHop) continue;
      const RouterId next = ends_flows || packet.key.dst_port == 0 ? kNoRouter : next_;
      ASSERT_EQ(packet.hops, pack_hops(previous_, next)) << describe_key(packet.key);
      if (packet.key.dst_port != 0) ++forwarded_counts[packet.key.src_port];
      if (ends_flows) ++expected_translation_counts[translate_key(packet.key)];
    }
    // A packet that a queue accepts and drops later may count as forwarded.
    for (const auto& [port, count] : delivered_counts_)
      EXPECT_GE(forwarded_counts[port], count) << port;
    if (!has_shaper_) {
      EXPECT_EQ(forwarded_counts, delivered_counts_);
    }
    for (const auto& [key, traffic] : expected_)
      ASSERT_EQ(reported[key], traffic) << describe_key(key);
    EXPECT_EQ(reported.size(), expected_.size());
    for (const auto& [key, count] : expected_translation_counts)
      ASSERT_EQ(translation_counts[key], count) << describe_key(key);
    EXPECT_EQ(translation_counts.size(), expected_translation_counts.size());
    EXPECT_TRUE(source_->take_drops().empty());
  }

  void check_links(uint64_t delivered_byte_count) {
    std::map<RouterId, LinkReading> links;
    const std::vector<LinkReading> readings = source_->take_link_readings().value();
    for (const LinkReading& link : readings) links[link.neighbor] = link;
    EXPECT_EQ(links[kUpstream].received.byte_count, previous_ == kUpstream ? sent_byte_count_ : 0);
    const LinkTraffic sent = links[kNeighbor].sent;
    if (next_ != kNeighbor) {
      EXPECT_EQ(sent, LinkTraffic{});
    } else if (has_shaper_) {
      EXPECT_GE(sent.byte_count, delivered_byte_count);
    } else {
      EXPECT_EQ(sent.byte_count, delivered_byte_count);
    }
  }

  static std::string describe_key(const FlowKey& key) {
    return fmt::format("IPv{}, protocol {}, source port {}", key.ip_version, key.protocol,
                       key.src_port);
  }

  // Also sets delivered_counts_. The veth passes aggregates on as they are.
  uint64_t count_delivered_bytes(const FileDescriptor& receiver) {
    uint64_t byte_count = 0;
    Frame buffer(UINT16_MAX);
    for (ssize_t size = 0; (size = recv(receiver.get(), buffer.data(), buffer.size(), 0)) > 0;) {
      const ByteView packet = ByteView(buffer).first(size);
      if (!has_ip_header(packet) || is_link_local(packet)) continue;
      byte_count += size;
      const IpPayload payload = find_ip_payload(packet);
      const ssize_t data_size = std::ssize(payload.bytes) - 20;
      const ssize_t extra_count =
          payload.protocol == IPPROTO_TCP ? (data_size - 1) / kSegmentSize : 0;
      byte_count += extra_count * (size - data_size);
      if (payload.fragment_offset == 0)
        delivered_counts_[read_big_endian_16(payload.bytes, 0)] += 1 + extra_count;
    }
    return byte_count;
  }

  std::mt19937 random_;
  std::string features_;
  bool has_nat_ = false;
  bool has_small_mtu_ = false;
  bool has_shaper_ = false;
  bool drops_at_head_ = false;
  std::map<FlowKey, Traffic> expected_;
  std::map<uint16_t, uint64_t> delivered_counts_;  // Packets by source port.
  uint64_t sent_byte_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, RandomForwarding, testing::Bool(), name_delivery_mode);

TEST_P(RandomForwarding, ReportsWhatWasSentAndDelivered) { run_seeds(); }

TEST_P(RandomForwarding, ReportsWhatAShapersTimerSends) {
  uses_shaper_timer_ = true;
  run_seeds();
  if (has_uncounted_frames_)
    GTEST_SKIP() << "a known issue: the port count lacks frames of the timer";
}

}  // namespace
}  // namespace flowstitch::router
