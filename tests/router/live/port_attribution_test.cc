// Which port and which epoch a frame counts for, when interfaces, names and the clock change.
#include <bpf/bpf.h>
#include <gtest/gtest-spi.h>

#include <filesystem>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "router/live/bpf_objects.h"
#include "router/live/port_counters.h"
#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

class PortAttribution : public LiveSource {
 protected:
  static constexpr uint64_t kRouterKey = 7;

  struct PortTotals {
    uint64_t received_bytes = 0;
    uint64_t transmitted_bytes = 0;
    int64_t gap_us = 0;
  };

  PortAttribution() { timing_.epoch_us = 1'000'000 * kSecondUs; }

  // Starts a process. Each row has an interface pattern and a port name.
  void open_ports(const std::vector<std::pair<std::string, std::string>>& rows,
                  const std::string& directory = kPinDirectory) {
    input_->wait_until_idle();
    ports_.reset();
    InterfaceMap map = base_map_;
    for (const auto& [pattern, name] : rows) {
      if (name != map.port_names.back()) map.port_names.push_back(name);
      const auto port = static_cast<PortIndex>(map.port_names.size() - 1);
      map.rules.push_back({pattern, {InterfaceRole::Kind::kCaptured, kNoRouter, port}});
    }
    ports_ = std::make_shared<PortCounters>(
        PortCounterOptions{directory, map, timing_, uses_classic_tc_, kRouterKey});
  }

  // Has no entry for a port without a reading.
  std::map<std::string, PortTotals> read_ports(Epoch epoch_offset = 0) {
    input_->wait_until_idle();
    std::map<std::string, PortTotals> totals;
    for (const PortReading& reading :
         ports_->read_epoch(timing_.get_epoch(read_clock_us()) + epoch_offset)) {
      totals[reading.name] = {reading.received.byte_count, reading.transmitted.byte_count,
                              reading.end_us - reading.begin_us - reading.counted_us};
    }
    return totals;
  }

  // Adds a macvlan on each side, and routes the packets through the output's.
  void add_macvlans() {
    run_ip(
        "link add virtual0 up link in0 address 00:00:5e:00:01:01 type macvlan mode bridge\n"
        "link add virtual1 up link out0 type macvlan mode bridge\n"
        "route add 2001::3 dev virtual1\nneighbor add 2001::3 lladdr 02:00:00:00:00:09 dev "
        "virtual1");
  }

  // Sends 100 bytes between the parents, 1000 between the macvlans, and 300 to another host.
  void send_macvlan_packets() {
    send_packet(100);
    for (const auto& [last_byte, size] : {std::pair<uint8_t, size_t>{1, 1000}, {2, 300}}) {
      Frame header = build_ethernet_header(ETH_P_IPV6);
      std::ranges::copy(Frame{0, 0, 0x5E, 0, 1, last_byte}, header.begin());
      send_frame(concatenate_frames({header, build_packet(make_key("2001::1", "2001::3"), size)}));
    }
  }

  static std::shared_ptr<PortCounterState> map_state() {
    const FileDescriptor state(bpf_obj_get((std::string(kPinDirectory) + "/state").c_str()));
    return std::reinterpret_pointer_cast<PortCounterState>(
        map_bpf_array(state.get(), 0, sizeof(PortCounterState)));
  }

  InterfaceMap base_map_;  // The rules without a port.
};

INSTANTIATE_TEST_SUITE_P(, PortAttribution, testing::Values(false), name_delivery_mode);

TEST_P(PortAttribution, AMacvlanWithoutAPortCountsForItsParent) {
  using enum InterfaceRole::Kind;
  add_macvlans();
  for (const InterfaceRole::Kind kind : {kCaptured, kIgnored, kUnlisted}) {
    base_map_.rules = {{"virtual*", {kind}}};
    open_ports({{"in0", "input"}, {"out0", "output"}});
    send_macvlan_packets();
    EXPECT_EQ(read_ports().at("input").received_bytes, 1100);
    EXPECT_EQ(read_ports().at("output").transmitted_bytes, 1100);
    ports_.reset();
    remove_port_counters(kPinDirectory);
  }
}

TEST_P(PortAttribution, AMacvlanWithThePortOfItsParentCountsOnce) {
  add_macvlans();
  open_ports({{"in0", "input"}, {"virtual0", "input"}, {"out0", "output"}, {"virtual1", "output"}});
  send_macvlan_packets();
  EXPECT_EQ(read_ports().at("input").received_bytes, 1100);
  EXPECT_EQ(read_ports().at("output").transmitted_bytes, 1100);
}

TEST_P(PortAttribution, AMacvlanWithAnotherPortOrANeighborDoesNotCountForItsParent) {
  add_macvlans();
  open_ports({{"in0", "input"}, {"out0", "output"}, {"virtual*", "tenant"}});
  send_macvlan_packets();
  EXPECT_EQ(read_ports().at("tenant").received_bytes, 1000);
  EXPECT_EQ(read_ports().at("tenant").transmitted_bytes, 1000);
  base_map_.rules = {{"virtual*", {InterfaceRole::Kind::kCaptured, kNeighbor}}};
  open_ports({{"in0", "input"}, {"out0", "output"}});
  send_macvlan_packets();
  EXPECT_EQ(read_ports().at("input").received_bytes, 200);
  EXPECT_EQ(read_ports().at("output").transmitted_bytes, 200);
}

TEST_P(PortAttribution, AMacvlanThatIsAddedDuringAnOutageIsAGap) {
  open_ports({{"in0", "input"}, {"out0", "output"}, {"virtual1", "tenant"}});
  const auto initial_totals = read_ports();
  add_macvlans();
  send_macvlan_packets();
  open_ports({{"in0", "input"}, {"out0", "output"}, {"virtual1", "tenant"}});
  for (const auto& [name, totals] : read_ports())
    EXPECT_GT(totals.gap_us, initial_totals.at(name).gap_us) << name;
  EXPECT_LE(read_ports().at("output").transmitted_bytes, 100);
}

TEST_P(PortAttribution, OnlyNeighborDiscoveryForTheRouterIsExempt) {
  constexpr uint8_t kNeighborSolicitation = 135;
  run_ip("address add 2001::9 dev in0 nodad");
  open_ports({{"in0", "input"}});
  for (const auto& [destination, size] : {std::pair{"2001::2", 1000}, {"2001::9", 100}}) {
    Frame packet = build_packet(make_key("2001::1", destination, IPPROTO_ICMPV6), size);
    packet[7] = 255;
    packet[40] = kNeighborSolicitation;
    send_ip_packet(packet);
  }
  EXPECT_EQ(read_ports().at("input").received_bytes, 1000);
}

TEST_P(PortAttribution, AnInterfaceThatExistsOnlyDuringAnOutageIsAGap) {
  const std::vector<std::pair<std::string, std::string>> rows = {
      {"in0", "input"}, {"out*", "output"}, {"absent0", "absent"}};
  open_ports(rows);
  const auto initial_totals = read_ports();
  run_ip(
      "link add out1 up type veth peer name peer1\nlink set peer1 up\n"
      "route replace 2001::2 dev out1\nneighbor add 2001::2 lladdr 02:00:00:00:00:09 dev out1");
  send_packet(100);
  run_ip("link del out1");
  open_ports(rows);
  EXPECT_EQ(read_ports().at("input").gap_us, initial_totals.at("input").gap_us);
  EXPECT_GT(read_ports().at("output").gap_us, initial_totals.at("output").gap_us);
  EXPECT_GT(read_ports().at("absent").gap_us, initial_totals.at("absent").gap_us);
}

TEST_P(PortAttribution, APortLosesTheCountsOfAnInterfaceThatIsRenamedDuringAnOutage) {
  const std::vector<std::pair<std::string, std::string>> rows = {
      {"in0", "input"}, {"out0", "former"}, {"out1", "next"}};
  open_ports(rows);
  const auto initial_totals = read_ports();
  run_ip("link set out0 down\nlink set out0 name out1");
  route_to_output("out1");
  send_packet(100);
  open_ports(rows);
  EXPECT_EQ(read_ports().at("input").received_bytes, 100);
  EXPECT_EQ(read_ports().at("former").transmitted_bytes, 0);
  for (const char* name : {"former", "next"})
    EXPECT_GT(read_ports().at(name).gap_us, initial_totals.at(name).gap_us) << name;
  send_packet(200);
  EXPECT_EQ(read_ports().at("next").transmitted_bytes, 200);
}

// Expected to fail: the next process finds the interface with its former name and index.
TEST_P(PortAttribution, MissesARenameThatIsUndoneDuringAnOutage) {
  const std::vector<std::pair<std::string, std::string>> rows = {{"out0", "former"},
                                                                 {"out1", "next"}};
  open_ports(rows);
  run_ip("link set out0 down\nlink set out0 name out1");
  route_to_output("out1");
  send_packet(100);
  run_ip("link set out1 down\nlink set out1 name out0 up");
  open_ports(rows);
  const uint64_t former_bytes = read_ports().at("former").transmitted_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(former_bytes, 0), "former_bytes");
}

// Expected to fail: the router does not list the macvlan, whose frames count in one direction only.
TEST_P(PortAttribution, OmitsWhatAMacvlanInAnotherNamespaceReceives) {
  run_ip("link add virtual0 link in0 address 00:00:5e:00:01:01 type macvlan mode bridge");
  const FileDescriptor own_namespace(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  const FileDescriptor tenant_namespace(open("/proc/thread-self/ns/net", O_RDONLY));
  ASSERT_EQ(setns(own_namespace.get(), CLONE_NEWNET), 0);
  const std::string path = fmt::format("/proc/self/fd/{}", tenant_namespace.get());
  run_shell("ip link set virtual0 netns " + path);
  run_shell(fmt::format("nsenter --net={} ip link set virtual0 up", path));
  open_ports({{"in0", "input"}});
  Frame header = build_ethernet_header(ETH_P_IPV6);
  std::ranges::copy(Frame{0, 0, 0x5E, 0, 1, 1}, header.begin());
  send_frame(concatenate_frames({header, build_packet(key_, 100)}));
  const uint64_t received_bytes = read_ports().at("input").received_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(received_bytes, 100), "received_bytes");
}

TEST_P(PortAttribution, AnInterfaceThatIsRenamedBetweenTwoChecksIsAGapForItsFormerPort) {
  open_ports({{"out0", "former"}, {"out1", "next"}});
  const int64_t initial_gap_us = read_ports().at("former").gap_us;
  run_ip("link set out0 down\nlink set out0 name out1 up");
  const int64_t listed_us = read_clock_us();
  ports_->start_check(list_kernel_interfaces(), listed_us, true);
  EXPECT_GT(read_ports().at("former").gap_us, initial_gap_us);
}

TEST_P(PortAttribution, ARenamedPortKeepsItsCountsUntilTheyAreSaved) {
  open_ports({{"in0", "former"}});
  const int64_t initial_gap_us = read_ports().at("former").gap_us;
  send_packet(100);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    open_ports({{"in0", "next"}});
    send_packet(200);
  }
  EXPECT_EQ(read_ports().at("former").received_bytes, 100);
  EXPECT_EQ(read_ports().at("former").gap_us, initial_gap_us);
  EXPECT_EQ(read_ports().at("next").received_bytes, 400);
  EXPECT_FALSE(read_ports(1).contains("former"));
  open_ports({});
  EXPECT_TRUE(ports_->has_ports());
  ports_->mark_epoch_saved(timing_.get_epoch(read_clock_us()));
  open_ports({});
  EXPECT_FALSE(ports_->has_ports());
}

TEST_P(PortAttribution, ARenamedRouterContinuesItsCounters) {
  const std::string prefix = fmt::format("/sys/fs/bpf/{}", kPinDirectoryPrefix);
  open_ports({{"in0", "input"}}, prefix + "former");
  ports_.reset();
  send_packet(100);
  adopt_renamed_port_counters(prefix + "other", kRouterKey + 1);
  EXPECT_FALSE(std::filesystem::exists(prefix + "other"));
  adopt_renamed_port_counters(prefix + "next", kRouterKey);
  EXPECT_FALSE(std::filesystem::exists(prefix + "former"));
  open_ports({{"in0", "input"}}, prefix + "next");
  EXPECT_EQ(read_ports().at("input").received_bytes, 100);
}

// A known issue: nothing shows to which router such counters belong.
TEST_P(PortAttribution, ARenamedRouterContinuesItsCountersOfFormatVersion1) {
  open_ports({{"in0", "input"}});
  ports_.reset();
  map_state()->format_version = 1;
  map_state()->router_key = 0;
  const std::string directory = fmt::format("/sys/fs/bpf/{}", kPinDirectoryPrefix);
  std::filesystem::rename(kPinDirectory, directory + "former");
  adopt_renamed_port_counters(directory + "next", kRouterKey);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::filesystem::exists(directory + "next")), "next");
  for (const char* name : {"former", "next"}) remove_port_counters(directory + name);
}

TEST_P(PortAttribution, ACorrectedClockLeavesNoCountsInLaterEpochs) {
  open_ports({{"in0", "input"}});
  map_state()->boot_us += 3 * timing_.epoch_us;
  ports_->mark_epoch_saved(timing_.get_epoch(read_clock_us()) + 2);
  send_packet(100);
  ASSERT_EQ(read_ports(3).at("input").received_bytes, 100);
  open_ports({{"in0", "input"}});
  EXPECT_EQ(read_ports(3).at("input").received_bytes, 0);
  EXPECT_EQ(ports_->get_first_unsaved_epoch(), timing_.get_epoch(read_clock_us()));
  send_packet(200);
  EXPECT_EQ(read_ports().at("input").received_bytes, 200);
}

TEST_P(PortAttribution, TimeThatTheClockRepeatsCountsOnce) {
  open_ports({{"in0", "input"}});
  map_state()->boot_us += 100 * kSecondUs;
  send_packet(100);
  open_ports({{"in0", "input"}});
  const int64_t initial_gap_us = read_ports().at("input").gap_us;
  send_packet(200);
  EXPECT_EQ(read_ports().at("input").received_bytes, 100);
  EXPECT_GT(read_ports().at("input").gap_us, initial_gap_us);
}

TEST_P(PortAttribution, CountersOfFormatVersion1ContinueWithNewPrograms) {
  for (const bool uses_classic_tc : {false, true}) {
    uses_classic_tc_ = uses_classic_tc;
    open_ports({{"in0", "input"}, {"out0", "output"}});
    const int64_t initial_gap_us = read_ports().at("input").gap_us;
    ports_.reset();
    const std::shared_ptr<PortCounterState> old_state = map_state();
    old_state->format_version = 1;
    for (const char* name : {"macvlan_addresses", "local_addresses", "new_interfaces",
                             "bound_interfaces", "port_names"})
      std::filesystem::remove(std::filesystem::path(kPinDirectory) / name);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      send_packet(100);
      open_ports({{"in0", "input"}, {"out0", "output"}});
    }
    old_state->resume_us = INT64_MAX;  // A remaining old program would miss the next packet.
    send_packet(100);
    EXPECT_EQ(map_state()->format_version, kPortFormatVersion);
    EXPECT_EQ(read_ports().at("input").received_bytes, 300);
    EXPECT_EQ(read_ports().at("output").transmitted_bytes, 300);
    EXPECT_EQ(read_ports().at("input").gap_us, initial_gap_us);
    ports_.reset();
    remove_port_counters(kPinDirectory);
  }
}

}  // namespace
}  // namespace flowstitch::router
