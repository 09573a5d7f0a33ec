// Each test has a new network namespace, whose kernel forwards what is written to a TAP interface.
// It runs twice: with one packet at a time, and with batches like those of a network card.
#pragma once

#include <gtest/gtest.h>
#include <linux/if_ether.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>
#include <map>
#include <thread>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"
#include "common/base/log.h"
#include "common/base/time.h"
#include "common/flow/address.h"
#include "common/flow/translation.h"
#include "router/capture/ip_payload.h"
#include "router/capture/packet_parser.h"
#include "router/live/captured_packet.h"
#include "router/live/live_source.h"
#include "router/live/port_counters.h"
#include "tests/router/live/tap_interface.h"
#include "tests/support/frame_builder.h"

namespace flowstitch::router {

inline constexpr RouterId kUpstream = 6;
inline constexpr RouterId kNeighbor = 7;
inline constexpr uint16_t kMoreFragments = 0x2000;
inline constexpr const char* kPinDirectory = "/sys/fs/bpf/a";

using Traffic = std::pair<uint64_t, uint64_t>;                          // Packets and bytes.
using RecordTraffic = std::map<std::pair<FlowKey, uint32_t>, Traffic>;  // By key and hops.

inline const uint32_t kTranslationHops = pack_hops(kTranslationHop, kNoRouter);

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
  static constexpr uint8_t kTcpOverIpv4 = 1;
  static constexpr uint8_t kUdpFragments = 3;
  static constexpr uint8_t kTcpOverIpv6 = 4;
  static constexpr uint8_t kUdpSegments = 5;

  uint8_t needs_checksum = 0;
  uint8_t type = 0;
  uint16_t header_size = 0;
  uint16_t segment_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

inline FlowKey make_key(const char* source, const char* destination,
                        uint8_t protocol = IPPROTO_UDP) {
  const ParsedIpAddress address = parse_ip_address(source).value();
  return {address.address,   parse_ip_address(destination).value().address, 1000, 2000, protocol,
          address.ip_version};
}

// Adds a header with `size` bytes of padding options to an IPv6 packet.
inline Frame add_destination_options(Frame packet, size_t size) {
  Frame options(size);
  options[0] = std::exchange(packet[6], IPPROTO_DSTOPTS);
  options[1] = size / 8 - 1;
  // Linux 7.3 reads a forwarded aggregate's TCP header length here, and drops it if that is
  // below 20.
  const Frame experimental_option{0x1E, 6, 0, 0, 0x50};
  if (size >= 16) std::ranges::copy(experimental_option, &options[8]);
  packet.insert(packet.begin() + 40, options.begin(), options.end());
  store_big_endian_16(packet, 4, packet.size() - 40);
  return packet;
}

inline Frame finish_ip_header(Frame packet, uint16_t identification, uint16_t fragment_field = 0) {
  if (packet[0] >> 4 == 6) {
    store_big_endian_16(packet, 4, packet.size() - 40);
    return packet;
  }
  store_big_endian_16(packet, 2, packet.size());
  store_big_endian_16(packet, 4, identification);
  store_big_endian_16(packet, 6, fragment_field);
  store_big_endian_16(packet, 10, 0);
  uint32_t sum = 0;
  for (int offset = 0; offset < packet[0] % 16 * 4; offset += 2)
    sum += read_big_endian_16(packet, offset);
  store_big_endian_16(packet, 10, 0xFFFF - sum % 0xFFFF);
  return packet;
}

// `packet` has neither options nor extension headers.
inline std::vector<Frame> fragment_packet(const Frame& packet, uint16_t identification,
                                          size_t payload_size) {
  const bool is_ipv4 = packet[0] >> 4 == 4;
  const ByteView payload = find_ip_payload(packet).bytes;
  std::vector<Frame> fragments;
  for (size_t offset = 0; offset < payload.size(); offset += payload_size) {
    const bool has_more = offset + payload_size < payload.size();
    Frame fragment(packet.begin(), packet.end() - std::ssize(payload));
    if (!is_ipv4) {
      fragment.resize(48);
      fragment[40] = std::exchange(fragment[6], IPPROTO_FRAGMENT);
      store_big_endian_16(fragment, 42, offset | has_more);
      store_big_endian_16(fragment, 46, identification);
    }
    const ByteView part = payload.subspan(offset, std::min(payload_size, payload.size() - offset));
    fragment.insert(fragment.end(), part.begin(), part.end());
    fragments.push_back(
        finish_ip_header(fragment, identification, offset / 8 | has_more * kMoreFragments));
  }
  return fragments;
}

// `packet` has at most kMaxCapturedBytes.
inline CapturedPacket make_captured_packet(const Frame& packet, int64_t time_us = 0) {
  CapturedPacket captured{.time_us = time_us,
                          .buffer_tag = 1,
                          .size = static_cast<uint16_t>(kLabelSize + packet.size())};
  captured.set_outer_ttl(0);
  std::ranges::copy(packet, captured.get_ip_bytes().begin());
  return captured;
}

inline std::string get_address_bytes(const char* text) {
  const auto [address, ip_version] = parse_ip_address(text).value();
  return {address.begin(), address.begin() + (ip_version == 4 ? 4 : 16)};
}

inline std::string name_delivery_mode(const testing::TestParamInfo<bool>& mode) {
  return mode.param ? "Batched" : "Unbatched";
}

class LiveSource : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "namespaces need root";
    ASSERT_EQ(mount("none", "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    set_log_level(LogLevel::kOff);
    create_network();
  }

  void create_network() {
    close_source();
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    umount2("/sys", MNT_DETACH);
    ASSERT_EQ(mount("sysfs", "/sys", "sysfs", 0, nullptr), 0);
    std::ofstream("/proc/sys/net/ipv6/conf/all/forwarding") << 1;
    std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1;
    input_.emplace("in0", GetParam());
    run_shell("ip link set in0 address 02:00:00:00:00:01 up");
    add_output("out0");
  }

  bool try_shell(const std::string& command) {
    input_->wait_until_idle();
    return system(("exec 2>/dev/null; " + command).c_str()) == 0;
  }

  void run_shell(const std::string& command) {
    input_->wait_until_idle();
    ASSERT_EQ(system(command.c_str()), 0) << command;
  }

  // `chain` is the body of an nftables chain.
  void add_chain(const std::string& name, const std::string& chain) {
    run_shell(fmt::format("nft 'add table inet t; add chain inet t {} {{ {}; }}'", name, chain));
  }

  // The peer discards what it receives, because the frames have another destination address.
  void add_output(const std::string& name) {
    run_shell("ip link add " + name + " type veth peer name peer0");
    route_to_output(name);
  }

  void route_to_output(const std::string& name) {
    std::ofstream("/proc/sys/net/ipv6/conf/peer0/disable_ipv6") << 1;
    run_ip(
        fmt::format("link set peer0 up\nlink set {0} up\nroute replace 2001::2 dev {0}\n"
                    "neighbor add 2001::2 lladdr 02:00:00:00:00:09 dev {0}",
                    name));
  }

  // Each line holds the arguments of one ip command.
  void run_ip(const std::string& lines) { run_shell("ip -batch - <<END\n" + lines + "\nEND"); }

  void use_ipv4(uint8_t protocol = IPPROTO_UDP) {
    key_ = make_key("198.51.100.1", "192.0.2.2", protocol);
    run_ip(
        "address add 192.0.2.1/24 dev out0\nroute add 198.51.100.1 dev in0\n"
        "neighbor add 192.0.2.2 lladdr 02:00:00:00:00:09 dev out0");
  }

  void open_source(std::optional<uint32_t> buffer_kib = {}) {
    using enum InterfaceRole::Kind;
    InterfaceMap map{{{input_pattern_, {kCaptured, previous_}},
                      {"out*", {kCaptured, next_}},
                      {"peer*", {kIgnored}}}};
    map.rules[0].role.is_scrubber = is_input_scrubber_;
    if (has_ports_) {
      map.port_names = {"", "input", "output"};
      map.rules[0].role.port = 1;
      map.rules[1].role.port = 2;
      ports_ = std::make_shared<PortCounters>(
          PortCounterOptions{kPinDirectory, map, timing_, uses_classic_tc_});
    }
    open_source_with_map(map, buffer_kib);
  }

  void open_source_with_map(const InterfaceMap& map, std::optional<uint32_t> buffer_kib = {}) {
    const auto take_update = [this] { return std::exchange(next_map_, std::nullopt); };
    source_ =
        open_live_source({map, buffer_kib, ports_, uses_classic_tc_, take_update, capture_timing_});
  }

  void close_source() {
    source_.reset();
    ports_.reset();
  }

  void send_frame(const Frame& frame, const Offload& offload = {}) {
    const auto* header = reinterpret_cast<const uint8_t*>(&offload);
    input_->write_frame(concatenate_frames({Frame(header, header + sizeof(offload)), frame}));
  }

  // `offload` describes the frame without its tags.
  void send_ip_packet(const Frame& packet, Offload offload = {},
                      const std::vector<uint8_t>& vlan_ids = {}) {
    Frame link_header = build_ethernet_header(packet[0] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6);
    for (const uint8_t id : vlan_ids) link_header.insert(link_header.end() - 2, {0x81, 0, 0, id});
    offload.checksum_start += 4 * vlan_ids.size();
    send_frame(concatenate_frames({link_header, packet}), offload);
  }

  void send_packet(size_t ip_size) { send_ip_packet(build_packet(key_, ip_size)); }

  // Reads until the watermark passes the time of the call, or `limit_us`.
  std::vector<ParsedPacket> read_packets(int64_t limit_us = 0) {
    input_->wait_until_idle();
    if (limit_us == 0) limit_us = read_clock_us() + kMillisecondUs;
    std::vector<ParsedPacket> parsed;
    std::array<Packet, 16> packets;
    while (source_->get_watermark_us() < limit_us) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      while (const size_t count = source_->read_packets(packets, limit_us)) {
        for (const Packet& packet : std::span(packets).first(count)) {
          EXPECT_EQ(parse_packet(packet, parsed.emplace_back()), ParseStatus::kParsed);
          reentering_count_ += packet.is_reentering;
        }
      }
    }
    return parsed;
  }

  // The same, for packets that must all have key_.
  Totals read_totals(int64_t limit_us = 0) {
    Totals totals;
    for (const ParsedPacket& packet : read_packets(limit_us)) {
      EXPECT_EQ(packet.key, key_);
      if (packet.hops == pack_hops(previous_, kDiscardHop)) {
        ++totals.discarded_packet_count;
        continue;
      }
      EXPECT_EQ(packet.hops, pack_hops(previous_, next_));
      ++totals.packet_count;
      totals.byte_count += packet.ip_length;
    }
    for (const CaptureDrop& drop : source_->take_drops()) {
      totals.dropped_packet_count += drop.packet_count;
      totals.has_drop = true;
    }
    return totals;
  }

  // Starts to read after the kernel has published all records, so no timeout separates two packets.
  RecordTraffic read_records() {
    input_->wait_until_idle();
    const int64_t limit_us = read_clock_us() + kMillisecondUs;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    RecordTraffic records;
    for (const ParsedPacket& packet : read_packets(limit_us)) {
      Traffic& traffic = records[{packet.key, packet.hops}];
      traffic = {traffic.first + 1, traffic.second + packet.ip_length};
    }
    return records;
  }

  LinkReading take_link(RouterId neighbor) {
    const std::vector<LinkReading> links = source_->take_link_readings().value();
    for (const LinkReading& link : links) {
      if (link.neighbor == neighbor) return link;
    }
    return {};
  }

  // A network card gives all packets between two addresses to one CPU.
  void send_on_one_cpu(const std::vector<Frame>& packets) {
    std::jthread([&] {
      cpu_set_t cpus{};
      CPU_SET(sched_getcpu(), &cpus);
      sched_setaffinity(0, sizeof(cpus), &cpus);
      for (const Frame& packet : packets) send_ip_packet(packet);
      input_->wait_until_idle();
    }).join();
  }

  // The bytes that the port "input" has received and "output" has transmitted, in all epochs.
  std::pair<uint64_t, uint64_t> read_port_bytes() {
    input_->wait_until_idle();
    std::pair<uint64_t, uint64_t> byte_counts;
    for (Epoch epoch = ports_->get_first_unsaved_epoch();
         epoch <= timing_.get_epoch(read_clock_us()); ++epoch) {
      const std::vector<PortReading> readings = ports_->read_epoch(epoch);
      byte_counts.first += readings.at(0).received.byte_count;
      byte_counts.second += readings.at(1).transmitted.byte_count;
    }
    return byte_counts;
  }

  void expect_working_capture() {
    send_packet(100);
    EXPECT_EQ(read_totals(), (Totals{1, 100}));
  }

  FlowKey key_ = make_key("2001::1", "2001::2");
  RouterId previous_ = kNoRouter;  // Behind in0.
  RouterId next_ = kNeighbor;      // Behind out0.
  std::string input_pattern_ = "in*";
  bool is_input_scrubber_ = false;
  size_t reentering_count_ = 0;  // Of the packets that read_packets has returned.
  bool has_ports_ = false;
  Timing timing_;
  // No packet is near the end of an epoch, and each that waits for a read leaves in a later one.
  Timing capture_timing_{.epoch_us = kMillisecondUs, .clock_error_us = 0, .path_delay_us = 0};
  bool uses_classic_tc_ = false;
  std::optional<InterfaceMap> next_map_;  // The source takes it at its next read.
  std::optional<TapInterface> input_;
  std::shared_ptr<PortCounters> ports_;
  std::unique_ptr<PacketSource> source_;
};

}  // namespace flowstitch::router
