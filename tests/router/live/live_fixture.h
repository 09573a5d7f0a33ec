// Each test has a new network namespace, whose kernel forwards what is written to a TAP interface.
#pragma once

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
#include "common/flow/address.h"
#include "router/capture/packet_parser.h"
#include "router/live/live_source.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {

inline constexpr RouterId kUpstream = 6;
inline constexpr RouterId kNeighbor = 7;

struct Totals {
  uint64_t packet_count = 0;  // Forwarded.
  uint64_t byte_count = 0;
  uint64_t discarded_packet_count = 0;
  uint64_t dropped_packet_count = 0;
  bool has_drop = false;

  bool operator==(const Totals&) const = default;
};

// struct virtio_net_hdr, whose header file is not valid C++.
struct Offload {
  static constexpr uint8_t kUdpFragments = 3;
  static constexpr uint8_t kTcpOverIpv6 = 4;

  uint8_t needs_checksum = 0;
  uint8_t type = 0;
  uint16_t header_size = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

inline void run_shell(const std::string& command) {
  ASSERT_EQ(system(command.c_str()), 0) << command;
}

inline FlowKey make_key(const char* source, const char* destination,
                        uint8_t protocol = IPPROTO_UDP) {
  const ParsedIpAddress address = parse_ip_address(source).value();
  return {address.address,   parse_ip_address(destination).value().address, 1000, 2000, protocol,
          address.ip_version};
}

class LiveSource : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need root";
    set_log_level(LogLevel::kOff);
    std::ofstream("/proc/sys/net/ipv6/conf/all/forwarding") << 1;
    std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1;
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
    run_ip(
        fmt::format("link set peer0 up\nlink set {0} up\nroute replace 2001::2 dev {0}\n"
                    "neighbor add 2001::2 lladdr 02:00:00:00:00:09 dev {0}",
                    name));
  }

  // Each line holds the arguments of one ip command.
  static void run_ip(const std::string& lines) {
    run_shell("ip -batch - <<END\n" + lines + "\nEND");
  }

  void use_ipv4(uint8_t protocol = IPPROTO_UDP) {
    key_ = make_key("198.51.100.1", "192.0.2.2", protocol);
    run_ip(
        "address add 192.0.2.1/24 dev out0\nroute add 198.51.100.1 dev in0\n"
        "neighbor add 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
  }

  void open_source(std::optional<uint32_t> buffer_kib = {}) {
    using enum InterfaceRole::Kind;
    const InterfaceMap map{
        {{"in*", {kCaptured, previous_}}, {"out*", {kCaptured, kNeighbor}}, {"peer*", {kIgnored}}}};
    source_ = open_live_source(
        {map, buffer_kib, [this](int64_t delay_us) { delay_us_ = delay_us; }, uses_classic_tc_});
  }

  void send_frame(const Frame& frame, const Offload& offload = {}) {
    const auto* header = reinterpret_cast<const uint8_t*>(&offload);
    const Frame bytes = concatenate_frames({Frame(header, header + sizeof(offload)), frame});
    ASSERT_EQ(write(input_.get(), bytes.data(), bytes.size()), bytes.size());
  }

  void send_ip_packet(const Frame& packet, const Offload& offload = {}) {
    const Frame link_header = build_ethernet_header(packet[0] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6);
    send_frame(concatenate_frames({link_header, packet}), offload);
  }

  void send_packet(size_t ip_size) { send_ip_packet(build_packet(key_, ip_size)); }

  // Reads until the watermark passes the time of the call, or `limit_us`.
  std::vector<ParsedPacket> read_packets(int64_t limit_us = read_clock_us() + kMillisecondUs) {
    std::vector<ParsedPacket> parsed;
    std::array<Packet, 16> packets;
    while (source_->get_watermark_us() < limit_us) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      while (const size_t count = source_->read_packets(packets, limit_us)) {
        for (const Packet& packet : std::span(packets).first(count)) {
          EXPECT_EQ(parse_packet(packet, parsed.emplace_back()), ParseStatus::kParsed);
        }
      }
    }
    return parsed;
  }

  // The same, for packets that must all have key_.
  Totals read_totals(int64_t limit_us = read_clock_us() + kMillisecondUs) {
    Totals totals;
    for (const ParsedPacket& packet : read_packets(limit_us)) {
      EXPECT_EQ(packet.key, key_);
      if (packet.hops == pack_hops(previous_, kDiscardHop)) {
        ++totals.discarded_packet_count;
        continue;
      }
      EXPECT_EQ(packet.hops, pack_hops(previous_, kNeighbor));
      ++totals.packet_count;
      totals.byte_count += packet.ip_length;
    }
    for (const CaptureDrop& drop : source_->take_drops()) {
      totals.dropped_packet_count += drop.packet_count;
      totals.has_drop = true;
    }
    return totals;
  }

  void expect_working_capture() {
    send_packet(100);
    EXPECT_EQ(read_totals(), (Totals{1, 100}));
  }

  FlowKey key_ = make_key("2001::1", "2001::2");
  RouterId previous_ = kNoRouter;  // Behind in0.
  int64_t delay_us_ = 0;           // Of the latest late departure.
  bool uses_classic_tc_ = false;
  FileDescriptor input_;
  std::unique_ptr<PacketSource> source_;
};

}  // namespace flowstitch::router
