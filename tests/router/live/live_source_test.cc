// Each test has a new network namespace, whose kernel forwards what is written to a TAP interface.
#include "router/live/live_source.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <fstream>
#include <thread>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"
#include "common/base/log.h"
#include "common/base/time.h"
#include "router/capture/packet_parser.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {
namespace {

constexpr RouterId kNeighbor = 7;

struct Totals {
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
  uint64_t dropped_packet_count = 0;
  bool has_drop = false;

  bool operator==(const Totals&) const = default;
};

void run_shell(const std::string& command) { ASSERT_EQ(system(command.c_str()), 0) << command; }

class LiveSource : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need root";
    set_log_level(LogLevel::kOff);
    std::ofstream("/proc/sys/net/ipv6/conf/all/forwarding") << 1;
    input_ = FileDescriptor(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    ifreq request{.ifr_ifrn = {"in0"}};
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    ASSERT_EQ(ioctl(input_.get(), TUNSETIFF, &request), 0);
    run_shell("ip link set in0 address 02:00:00:00:00:01 up");
    add_output("out0");
  }

  // The peer discards what it receives, because the frames have another destination address.
  static void add_output(const std::string& name) {
    run_shell("ip link add " + name + " type veth peer name peer0");
    route_to_output(name);
  }

  static void route_to_output(const std::string& name) {
    std::ofstream("/proc/sys/net/ipv6/conf/peer0/disable_ipv6") << 1;
    run_shell(
        fmt::format("ip link set peer0 up && ip link set {0} up && ip route add 2001::2 dev {0} && "
                    "ip neighbor add 2001::2 lladdr 02:00:00:00:00:09 dev {0}",
                    name));
  }

  void open_source(uint32_t buffer_kib = kDefaultCaptureBufferKib) {
    using enum InterfaceRole::Kind;
    const InterfaceMap map{
        {{"in0", {kCaptured}}, {"out*", {kCaptured, kNeighbor}}, {"peer*", {kIgnored}}}};
    source_ = open_live_source({map, buffer_kib});
  }

  // A `segment_size` above 0 makes it a GSO packet.
  void send_packet(uint8_t protocol, size_t ip_size, uint8_t segment_size = 0,
                   const Frame& link_header = build_ethernet_header(ETH_P_IPV6)) {
    FlowKey key{{0x20, 0x01}, {0x20, 0x01}, 1000, 2000, protocol, 6};
    key.src_addr.back() = 1;
    key.dst_addr.back() = 2;
    Frame packet = build_ip_headers(key, ip_size);
    packet.resize(ip_size);
    // struct virtio_net_hdr for TCP over IPv6. Its header file is not valid C++.
    const Frame offload = {1, 4, 0, 0, segment_size, 0, 54, 0, 16, 0};
    const Frame frame = concatenate_frames(
        {segment_size > 0 ? offload : Frame(offload.size()), link_header, packet});
    ASSERT_EQ(write(input_.get(), frame.data(), frame.size()), frame.size());
  }

  // Reads until the watermark passes the time of the call, or `limit_us`.
  Totals read_totals(int64_t limit_us = read_clock_us() + kMillisecondUs) {
    Totals totals;
    std::array<Packet, 16> packets;
    while (source_->get_watermark_us() < limit_us) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      while (const size_t count = source_->read_packets(packets, limit_us)) {
        for (const Packet& packet : std::span(packets).first(count)) {
          ParsedPacket parsed;
          EXPECT_EQ(parse_packet(packet, parsed), ParseStatus::kParsed);
          EXPECT_EQ(parsed.key.dst_port, 2000);
          EXPECT_EQ(pack_hops(packet.previous, packet.next), pack_hops(kNoRouter, kNeighbor));
          ++totals.packet_count;
          totals.byte_count += parsed.ip_length;
        }
      }
    }
    for (const CaptureDrop& drop : source_->take_drops()) {
      totals.dropped_packet_count += drop.packet_count;
      totals.has_drop = true;
    }
    return totals;
  }

  void expect_working_capture() {
    send_packet(IPPROTO_UDP, 100);
    EXPECT_EQ(read_totals(), (Totals{1, 100}));
  }

  FileDescriptor input_;
  std::unique_ptr<PacketSource> source_;
};

TEST_F(LiveSource, CountsTheSegmentsOfAGsoPacket) {
  open_source();
  send_packet(IPPROTO_TCP, 60 + 40 * 200 + 1, 200);
  EXPECT_EQ(read_totals(), (Totals{41, 41 * 60 + 40 * 200 + 1}));
}

TEST_F(LiveSource, KeepsPacketsFromTheLimitOnQueued) {
  open_source();
  send_packet(IPPROTO_UDP, 100);
  const int64_t limit_us = read_clock_us() + kMillisecondUs;
  std::this_thread::sleep_for(std::chrono::milliseconds(2));
  send_packet(IPPROTO_UDP, 200);
  EXPECT_EQ(read_totals(limit_us), (Totals{1, 100}));
  EXPECT_EQ(read_totals(), (Totals{1, 200}));
}

TEST_F(LiveSource, CountsEveryPacketThatOverflowsTheBuffer) {
  open_source(64);
  for (int index = 0; index < 1000; ++index) send_packet(IPPROTO_UDP, 100);
  const Totals totals = read_totals();
  EXPECT_GT(totals.dropped_packet_count, 0);
  EXPECT_EQ(totals.packet_count + totals.dropped_packet_count, 1000);
  expect_working_capture();
}

TEST_F(LiveSource, ReportsAndRestoresARemovedFilter) {
  open_source();
  for (const char* command : {"tc qdisc del dev out0 clsact", "tc filter del dev out0 egress"}) {
    run_shell(command);
    send_packet(IPPROTO_UDP, 100);
    EXPECT_EQ(read_totals(), (Totals{.has_drop = true})) << command;
    expect_working_capture();
  }
}

TEST_F(LiveSource, ReportsARemovedFilterAfterItsInterfaceIsDeleted) {
  open_source();
  run_shell("tc filter del dev out0 egress");
  send_packet(IPPROTO_UDP, 100);
  run_shell("ip link del out0");
  EXPECT_EQ(read_totals(), (Totals{.has_drop = true}));
}

TEST_F(LiveSource, ReportsAnInterfaceThatWasUsedBeforeItHadTheFilter) {
  open_source();
  run_shell("ip link del out0");
  add_output("out0");
  send_packet(IPPROTO_UDP, 100);
  run_shell("ip link del out0");
  EXPECT_EQ(read_totals(), (Totals{.has_drop = true}));
  add_output("out0");
  send_packet(IPPROTO_UDP, 100);
  EXPECT_EQ(read_totals(), (Totals{.has_drop = true}));
  expect_working_capture();
}

TEST_F(LiveSource, LosesNothingIfARecreatedInterfaceGetsTheFilterWhileDown) {
  open_source();
  send_packet(IPPROTO_UDP, 100);
  run_shell("ip link del out0 && ip link add out0 type veth peer name peer0");
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
  route_to_output("out0");
  expect_working_capture();
}

TEST_F(LiveSource, CountsPacketsOfAnUnlistedInterfaceAsDrops) {
  run_shell("ip link del out0");
  add_output("other0");
  open_source();
  send_packet(IPPROTO_UDP, 100);
  EXPECT_EQ(read_totals(), (Totals{.dropped_packet_count = 1, .has_drop = true}));
}

TEST_F(LiveSource, CapturesOnAnInterfaceWithoutALinkHeader) {
  const FileDescriptor output(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{.ifr_ifrn = {"out1"}};
  request.ifr_flags = IFF_TUN;
  ASSERT_EQ(ioctl(output.get(), TUNSETIFF, &request), 0);
  run_shell("ip link set out1 up && ip route replace 2001::2 dev out1");
  open_source();
  expect_working_capture();
}

TEST_F(LiveSource, SkipsMplsLabels) {
  run_shell(
      "ip link add peer1 up type bridge && ip link set out0 master peer1 && "
      "ip link set in0 address 02:00:00:00:00:03 master peer1");
  open_source();
  const Frame labels = {0, 1, 0, 64, 0, 2, 1, 64};
  send_packet(IPPROTO_UDP, 100, 0,
              concatenate_frames({build_ethernet_header(ETH_P_MPLS_UC), labels}));
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
}

TEST_F(LiveSource, ReplacesTheFilterOfAnEarlierProcess) {
  open_source();
  const auto earlier_source = std::move(source_);
  open_source();
  expect_working_capture();
}

TEST_F(LiveSource, RefusesToStartIfAnInterfaceHasTheIngressQdisc) {
  run_shell("tc qdisc add dev out0 ingress");
  EXPECT_THROW(open_source(), Error);
}

}  // namespace
}  // namespace flowstitch::router
