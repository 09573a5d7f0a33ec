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
#include "tests/router/live/xdp_program.h"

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

TEST_P(PortAttribution, ARenameThatIsUndoneDuringAnOutageIsAGapInBothPorts) {
  const std::vector<std::pair<std::string, std::string>> rows = {
      {"in0", "input"}, {"out0", "former"}, {"out1", "next"}, {"out2", "next"}};
  run_ip("link add out2 up type veth peer name peer2");
  open_ports(rows);
  const auto initial_totals = read_ports();
  run_ip("link set out0 down\nlink set out0 name out1");
  route_to_output("out1");
  send_packet(100);
  run_ip("link set out1 down\nlink set out1 name out0");
  route_to_output("out0");
  open_ports(rows);
  EXPECT_EQ(read_ports().at("former").transmitted_bytes, 0);
  for (const char* name : {"former", "next"})
    EXPECT_GT(read_ports().at(name).gap_us, initial_totals.at(name).gap_us) << name;
  EXPECT_EQ(read_ports().at("input").received_bytes, 100);
  EXPECT_EQ(read_ports().at("input").gap_us, initial_totals.at("input").gap_us);
  send_packet(200);
  open_ports(rows);
  EXPECT_EQ(read_ports().at("former").transmitted_bytes, 200);
}

TEST_P(PortAttribution, AnUndoneRenameOfAnInterfaceThatOnlyReceivesIsAGap) {
  std::ofstream("/proc/sys/net/ipv6/conf/in0/disable_ipv6") << 1;
  open_ports({{"in0", "input"}});
  const int64_t initial_gap_us = read_ports().at("input").gap_us;
  run_ip("link set in0 down\nlink set in0 name other0 up");
  send_packet(100);
  run_ip("link set other0 down\nlink set other0 name in0 up");
  open_ports({{"in0", "input"}});
  EXPECT_EQ(read_ports().at("input").received_bytes, 0);
  EXPECT_GT(read_ports().at("input").gap_us, initial_gap_us);
}

TEST_P(PortAttribution, ARenameWithinOnePortThatIsUndoneDuringAnOutageChangesNothing) {
  open_ports({{"out*", "output"}});
  const int64_t initial_gap_us = read_ports().at("output").gap_us;
  run_ip("link set out0 down\nlink set out0 name out1");
  route_to_output("out1");
  send_packet(100);
  run_ip("link set out1 down\nlink set out1 name out0 up");
  open_ports({{"out*", "output"}});
  EXPECT_EQ(read_ports().at("output").transmitted_bytes, 100);
  EXPECT_EQ(read_ports().at("output").gap_us, initial_gap_us);
}

// An interface that comes from another namespace keeps its index.
TEST_P(PortAttribution, AnInterfaceWithALowIndexThatExistsOnlyDuringAnOutageIsAGap) {
  run_ip("link add other0 index 900 type bridge");
  open_ports({{"out*", "output"}});
  const int64_t initial_gap_us = read_ports().at("output").gap_us;
  run_ip("link add out1 index 800 type veth peer name peer1\nlink set peer1 up");
  route_to_output("out1");
  send_packet(100);
  run_ip("link del out1");
  open_ports({{"out*", "output"}});
  EXPECT_GT(read_ports().at("output").gap_us, initial_gap_us);
}

// Expected to fail: no program runs for the temporary interface.
TEST_P(PortAttribution, MissesAnInterfaceThatOnlyReceivesAndExistsOnlyDuringAnOutage) {
  std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6") << 1;
  open_ports({{"in*", "input"}});
  const int64_t initial_gap_us = read_ports().at("input").gap_us;
  {
    TapInterface temporary("in1", false);
    run_ip("link set in1 address 02:00:00:00:00:01 up");
    temporary.write_frame(concatenate_frames(
        {Frame(sizeof(Offload)), build_ethernet_header(ETH_P_IPV6), build_packet(key_, 100)}));
  }
  open_ports({{"in*", "input"}});
  const PortTotals totals = read_ports().at("input");
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(totals.received_bytes == 100 || totals.gap_us > initial_gap_us),
      "received_bytes");
}

// Expected to fail: neither the port's filter nor the driver's counter sees the frame.
TEST_P(PortAttribution, MissesABypassThatExistsOnlyDuringAnOutage) {
  open_ports({{"in0", "input"}});
  const int64_t initial_gap_us = read_ports().at("input").gap_us;
  attach_dropping_xdp_program("in0");
  send_packet(100);
  detach_xdp_program("in0");
  open_ports({{"in0", "input"}});
  const PortTotals totals = read_ports().at("input");
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(totals.received_bytes == 100 || totals.gap_us > initial_gap_us),
      "received_bytes");
}

TEST_P(PortAttribution, AMacvlanInAnotherNamespaceCountsForItsParent) {
  constexpr uint8_t kMacvlanCount = 40;
  const FileDescriptor own_namespace(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  const FileDescriptor tenant_namespace(open("/proc/thread-self/ns/net", O_RDONLY));
  ASSERT_EQ(setns(own_namespace.get(), CLONE_NEWNET), 0);
  open_ports({{"in0", "input"}});
  const int64_t initial_gap_us = read_ports().at("input").gap_us;
  const std::string path = fmt::format("/proc/self/fd/{}", tenant_namespace.get());
  std::string creations;
  std::string activations;
  for (int number = 0; number < kMacvlanCount; ++number) {
    creations += fmt::format(
        "link add virtual{} link in0 address 00:{:02x}:5e:00:01:{:02x} netns {} type macvlan\n",
        number, number % 3, 2 * number, path);
    activations += fmt::format("link set virtual{} up\n", number);
  }
  run_ip(creations);
  run_shell(fmt::format("nsenter --net={} ip -batch - <<END\n{}END", path, activations));
  // Every second frame is for another host.
  for (uint8_t last_byte = 0; last_byte < 2 * kMacvlanCount; ++last_byte) {
    Frame header = build_ethernet_header(ETH_P_IPV6);
    const auto second_byte = static_cast<uint8_t>(last_byte / 2 % 3);
    std::ranges::copy(Frame{0, second_byte, 0x5E, 0, 1, last_byte}, header.begin());
    send_frame(concatenate_frames({header, build_packet(key_, last_byte % 2 == 0 ? 100 : 1001)}));
  }
  open_ports({{"in0", "input"}});
  EXPECT_EQ(read_ports().at("input").received_bytes, 100 * kMacvlanCount);
  EXPECT_EQ(read_ports().at("input").gap_us, initial_gap_us);
}

// The flowtable forwards between the bridge's member and the output.
TEST_P(PortAttribution, APortOnABridgeIsUncountedWhileAFlowtableHasOneOfItsMembers) {
  run_ip("link add in1 address 02:00:00:00:00:01 up type bridge\nlink set in0 master in1");
  const auto set_flowtable = [&](const char* input) {
    return try_shell(fmt::format(
        "nft 'flush ruleset; add table inet t; add flowtable inet t f {{ hook ingress priority 0; "
        "devices = {{ out0, {} }}; }}'",
        input));
  };
  if (!set_flowtable("in1")) GTEST_SKIP() << "the kernel has no flowtables";
  const std::vector<std::pair<std::string, std::string>> rows = {{"in1", "input"},
                                                                 {"out0", "output"}};
  open_ports(rows);
  const auto initial_totals = read_ports();
  open_ports(rows);
  EXPECT_EQ(read_ports().at("input").gap_us, initial_totals.at("input").gap_us);

  ASSERT_TRUE(set_flowtable("in0"));
  add_chain("forward", "type filter hook forward priority 0; flow add @f");
  use_ipv4();
  run_ip(
      "route replace 198.51.100.1 dev in1\n"
      "neighbor add 198.51.100.1 lladdr 02:00:00:00:00:02 dev in1");
  for (int index = 0; index < 50; ++index) send_packet(100);
  open_ports(rows);
  EXPECT_LT(read_ports().at("input").received_bytes, 5000);
  EXPECT_GT(read_ports().at("input").gap_us, initial_totals.at("input").gap_us);
  EXPECT_EQ(read_ports().at("output").transmitted_bytes, 5000);
  EXPECT_EQ(read_ports().at("output").gap_us, initial_totals.at("output").gap_us);
}

TEST_P(PortAttribution, AnInterfaceThatIsRenamedBetweenTwoChecksIsAGapForItsFormerPort) {
  open_ports({{"out0", "former"}, {"out1", "next"}});
  const int64_t initial_gap_us = read_ports().at("former").gap_us;
  run_ip("link set out0 down\nlink set out0 name out1 up");
  const int64_t listed_us = read_clock_us();
  ports_->check_counters(list_kernel_interfaces(), listed_us, true);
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
    for (const char* name : {"macvlan_addresses", "local_addresses", "interface_names",
                             "unlisted_interfaces", "bound_interfaces", "port_names"})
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
