// Ports, links and interfaces that change while the source runs.
#include <filesystem>
#include <future>

#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

class ChangingPorts : public LiveSource {
 protected:
  using Names = std::vector<std::string>;

  ChangingPorts() { timing_.epoch_us = 1'000'000 * kSecondUs; }

  // Each row has an interface pattern and a port name, which may be empty.
  InterfaceMap make_map(const std::vector<std::pair<std::string, std::string>>& rows) const {
    using enum InterfaceRole::Kind;
    InterfaceMap map{{{"out0", {kCaptured, next_}}, {"peer*", {kIgnored}}}};
    for (const auto& [pattern, name] : rows) {
      if (!name.empty()) map.port_names.push_back(name);
      const auto port = static_cast<PortIndex>(name.empty() ? 0 : map.port_names.size() - 1);
      map.rules.push_back({pattern, {kCaptured, kNoRouter, port}});
    }
    map.alias_pattern.emplace("^customer: *([^ ]+)");
    return map;
  }

  void start_process(const InterfaceMap& map) {
    ports_ = std::make_shared<PortCounters>(
        PortCounterOptions{kPinDirectory, map, timing_, uses_classic_tc_});
    open_source_with_map(map);
  }

  // The second read follows a complete check of the ports under the new map.
  Totals apply_map(const InterfaceMap& map) {
    next_map_ = map;
    const Totals totals = read_totals();
    EXPECT_EQ(read_totals(), Totals{});
    return totals;
  }

  std::map<std::string, PortReading> read_ports() {
    input_->wait_until_idle();
    std::map<std::string, PortReading> readings;
    for (const PortReading& reading : ports_->read_epoch(timing_.get_epoch(read_clock_us())))
      readings[reading.name] = reading;
    return readings;
  }

  static int64_t get_gap_us(const PortReading& reading) {
    return reading.end_us - reading.begin_us - reading.counted_us;
  }

  std::string send_and_read_input_port() {
    send_packet(100);
    return source_->get_port_names().at(read_packets().at(0).input_port);
  }

  // The interfaces are down, and have the alias of a port.
  void add_ports(int count) {
    std::string lines;
    for (int index = 0; index < count; ++index) {
      lines += fmt::format(
          "link add port{0} type veth peer name peer-{0}\nlink set port{0} alias customer:c{0}\n",
          index);
    }
    run_ip(lines);
  }
};

INSTANTIATE_TEST_SUITE_P(, ChangingPorts, testing::Values(false), name_delivery_mode);

TEST_P(ChangingPorts, ARenameUnderTrafficSplitsTheBytesExactly) {
  start_process(make_map({{"in0", "name0"}}));
  const int64_t initial_gap_us = get_gap_us(read_ports().at("name0"));
  std::atomic<uint64_t> sent_count = 0;
  std::jthread sender([&](const std::stop_token& stop) {
    for (; !stop.stop_requested() && sent_count < 10'000; ++sent_count) {
      send_packet(100);
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  });
  uint64_t read_count = 0;
  for (const char* name : {"name1", "name2", "name3"}) {
    next_map_ = make_map({{"in0", name}});
    read_count += read_packets().size();
    read_count += read_packets().size();
  }
  sender.request_stop();
  sender.join();
  send_packet(100);
  read_count += read_packets().size();
  EXPECT_EQ(read_count, sent_count + 1);
  EXPECT_TRUE(source_->take_drops().empty());
  uint64_t byte_count = 0;
  for (const auto& [name, reading] : read_ports()) {
    byte_count += reading.received.byte_count;
    EXPECT_EQ(get_gap_us(reading), name == "name0" ? initial_gap_us : 0) << name;
  }
  EXPECT_EQ(byte_count, 100 * read_count);
  EXPECT_GT(read_ports().at("name3").received.byte_count, 0);
}

TEST_P(ChangingPorts, PacketsGetTheNewNamesOnlyAfterAnUpdate) {
  start_process(make_map({{"in0", "former"}}));
  apply_map(make_map({{"other0", "other"}, {"in0", "next"}}));
  EXPECT_EQ(source_->get_port_names(), (Names{"", "former"}));
  EXPECT_EQ(send_and_read_input_port(), "former");
  source_->update_port_names();
  EXPECT_EQ(source_->get_port_names(), (Names{"", "other", "next"}));
  EXPECT_EQ(send_and_read_input_port(), "next");
  apply_map(make_map({{"in0", ""}}));
  EXPECT_EQ(send_and_read_input_port(), "");
}

TEST_P(ChangingPorts, TheFirstPortStartsTheCountersAndStatesItsEarlierTrafficAsUncounted) {
  const int64_t start_us = read_clock_us();
  start_process(make_map({{"in0", ""}}));
  EXPECT_FALSE(std::filesystem::exists(kPinDirectory));
  const int64_t opened_us = read_clock_us();
  send_packet(100);
  EXPECT_EQ(read_totals(), (Totals{1, 100}));
  const int64_t unnamed_us = read_clock_us() - opened_us;
  run_ip("link set in0 alias \"customer: acme 10G\"");
  EXPECT_EQ(read_totals(), Totals{});
  EXPECT_EQ(read_totals(), Totals{});
  send_packet(300);
  const PortReading reading = read_ports().at("acme");
  EXPECT_EQ(reading.received.byte_count, 300);
  EXPECT_GE(reading.begin_us, start_us - kMillisecondUs);
  EXPECT_GE(get_gap_us(reading), unnamed_us);
}

TEST_P(ChangingPorts, ARemovedPortStaysUntilItsLastEpochIsSaved) {
  start_process(make_map({{"in0", "former"}}));
  send_packet(100);
  EXPECT_EQ(apply_map(make_map({{"in0", ""}})), (Totals{1, 100}));
  send_packet(200);
  EXPECT_EQ(read_ports().at("former").received.byte_count, 100);
  const Epoch epoch = timing_.get_epoch(read_clock_us());
  EXPECT_TRUE(ports_->read_epoch(epoch + 1).empty());
  ports_->mark_epoch_saved(epoch);
  read_totals();
  read_totals();
  EXPECT_FALSE(ports_->has_ports());
}

TEST_P(ChangingPorts, QueuedPacketsKeepTheNeighborOfTheFormerMap) {
  start_process(make_map({{"in0", ""}}));
  read_totals();
  send_packet(100);
  input_->wait_until_idle();
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  const RouterId former_next = std::exchange(next_, kUpstream);
  next_map_ = make_map({{"in0", ""}});
  EXPECT_EQ(read_packets().at(0).hops, pack_hops(kNoRouter, former_next));
  expect_working_capture();
}

TEST_P(ChangingPorts, AnInterfaceThatTheFormerMapIgnoredIsNoGap) {
  InterfaceMap map = make_map({{"in0", ""}});
  map.rules.front().role = {InterfaceRole::Kind::kIgnored};
  start_process(map);
  EXPECT_EQ(apply_map(make_map({{"in0", ""}})), Totals{});
  expect_working_capture();
}

TEST_P(ChangingPorts, AnInterfaceThatIsUpAtOnceButHasHadNoCarrierIsNoGap) {
  start_process(make_map({{"in0", ""}, {"port0", "idle"}, {"port1", "added"}}));
  run_ip("link add port1 up type veth peer name peer1");
  const int64_t initial_gap_us = get_gap_us(read_ports().at("added"));
  EXPECT_EQ(read_totals(), Totals{});
  EXPECT_EQ(read_totals(), Totals{});
  EXPECT_EQ(get_gap_us(read_ports().at("added")), initial_gap_us);
  run_ip("link add port0 up type veth peer name peer2\nlink set peer2 up\nlink set peer2 down");
  EXPECT_TRUE(read_totals().has_drop);
}

// The kernel first announces that the interface is down, and the scan for that already lacks it.
TEST_P(ChangingPorts, AnInterfaceThatIsDeletedDuringAScanIsNoGap) {
  constexpr int kPortCount = 16;  // With both hooks.
  add_ports(kPortCount);
  for (int index = 0; index < kPortCount; ++index) run_ip(fmt::format("link set port{} up", index));
  start_process(make_map({{"in0", ""}, {"port*", ""}}));
  read_totals();
  for (int index = 0; index < kPortCount; ++index) {
    auto deletion = std::async(std::launch::async, [index] {
      return system(fmt::format("ip link del port{}", index).c_str());
    });
    while (deletion.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      EXPECT_EQ(read_totals(), Totals{}) << index;
    ASSERT_EQ(deletion.get(), 0);
    EXPECT_EQ(read_totals(), Totals{}) << index;
  }
  expect_working_capture();
}

// The notifications overflowed the default socket buffer, and the kernel's reserve of per-CPU
// memory ran out.
TEST_P(ChangingPorts, HundredsOfPortsAreAddedWithoutAGap) {
  constexpr int kPortCount = 300;
  start_process(make_map({{"in0", ""}, {"port*", ""}}));
  add_ports(kPortCount);
  const std::string command =
      fmt::format("tc filter show dev port{} egress | (read line)", kPortCount - 1);
  for (int round = 0; round < kPortCount && !try_shell(command); ++round) expect_working_capture();
  expect_working_capture();
  const std::map<std::string, PortReading> readings = read_ports();
  EXPECT_EQ(readings.size(), kPortCount);
  for (const auto& [name, reading] : readings) EXPECT_EQ(get_gap_us(reading), 0) << name;
  source_->update_port_names();
  EXPECT_EQ(source_->get_port_names().size(), kPortCount + 1);

  run_shell("ip link del out0 && ip link add out0 type veth peer name peer0");
  EXPECT_EQ(read_totals(), Totals{});
  route_to_output("out0");
  expect_working_capture();
}

TEST_P(ChangingPorts, AVlanOnABusyBondIsAddedAndRenamedWithoutAGap) {
  if (!try_shell("ip link add bond0 type bond")) GTEST_SKIP() << "the kernel has no bonds";
  run_ip("link set in0 down\nlink set in0 master bond0\nlink set bond0 up");
  start_process(make_map({{"bond0*", ""}}));
  expect_working_capture();
  run_ip("link add bond0.5 link bond0 type vlan id 5\nlink set bond0.5 alias customer:former");
  EXPECT_EQ(read_totals(), Totals{});
  expect_working_capture();
  run_ip("link set bond0.5 up");
  send_ip_packet(build_packet(key_, 200), {}, {5});
  EXPECT_EQ(read_totals(), (Totals{1, 200}));
  run_ip("link set bond0.5 alias customer:next");
  EXPECT_EQ(read_totals(), Totals{});
  expect_working_capture();
  const Frame tag_and_label = {0, 5, 0x88, 0x47, 0, 1, 1, 64};
  send_frame(concatenate_frames(
      {build_ethernet_header(ETH_P_8021Q), tag_and_label, build_packet(key_, 300)}));
  const std::map<std::string, PortReading> readings = read_ports();
  EXPECT_EQ(readings.at("former").received.byte_count, 200);
  EXPECT_EQ(readings.at("next").received.byte_count, 300);
  for (const auto& [name, reading] : readings) EXPECT_EQ(get_gap_us(reading), 0) << name;
}

TEST_P(ChangingPorts, OnlyTheLinksAndTheBusiestInterfacesUseTcx) {
  add_ports(2 * kMaxTcxInterfaceCount);
  send_packet(100);
  input_->wait_until_idle();
  start_process(make_map({{"in0", ""}, {"port*", ""}}));
  const auto has_classic_filter = [&](const std::string& name) {
    return try_shell("tc filter show dev " + name + " egress | (read line)");
  };
  EXPECT_TRUE(has_classic_filter(fmt::format("port{}", 2 * kMaxTcxInterfaceCount - 1)));
  const bool has_tcx = !has_classic_filter("port0");
  EXPECT_NE(has_classic_filter("in0"), has_tcx);
  EXPECT_NE(has_classic_filter("out0"), has_tcx);
  if (!has_tcx) return;
  close_source();
  remove_port_counters(kPinDirectory);
  run_shell("tc qdisc del dev port20 clsact && tc qdisc add dev port20 ingress");
  EXPECT_NO_THROW(start_process(make_map({{"in0", ""}, {"port*", ""}})));
}

}  // namespace
}  // namespace flowstitch::router
