// The kernel's port counters, and the comparison with the interfaces' own counters.
#include "router/live/port_counters.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>

#include "tests/router/live/live_fixture.h"

namespace flowstitch::router {
namespace {

using ByteCounts = std::pair<uint64_t, uint64_t>;

class LivePorts : public LiveSource {
 protected:
  LivePorts() {
    has_ports_ = true;
    next_ = kNoRouter;
  }

  // The time in which the port "input" was not counted, in all epochs.
  int64_t measure_gap_us() {
    int64_t gap_us = 0;
    for (Epoch epoch = ports_->get_first_unsaved_epoch();
         epoch <= timing_.get_epoch(read_clock_us()); ++epoch) {
      const PortReading reading = ports_->read_epoch(epoch).at(0);
      gap_us += reading.end_us - reading.begin_us - reading.counted_us;
    }
    return gap_us;
  }

  // The delay counts from the first sample's end, which waits for the kernel's global netlink lock.
  void wait_for_second_sample() {
    read_totals();
    read_totals(read_clock_us() + 3 * kMaxSoftwareCounterDelayUs);
  }
};

INSTANTIATE_TEST_SUITE_P(, LivePorts, testing::Bool(), name_delivery_mode);

TEST_P(LivePorts, CountWhileTheRingIsFullAndWithoutAProcess) {
  for (const bool uses_classic_tc : {false, true}) {
    uses_classic_tc_ = uses_classic_tc;
    open_source(4);
    const int64_t initial_gap_us = measure_gap_us();
    for (int index = 0; index < 1000; ++index) send_packet(100);
    EXPECT_TRUE(read_totals().has_drop);
    close_source();
    send_packet(300);
    input_->wait_until_idle();
    open_source();
    EXPECT_EQ(read_port_bytes(), ByteCounts(100'300, 100'300));
    EXPECT_EQ(measure_gap_us(), initial_gap_us);
    close_source();
    remove_port_counters(kPinDirectory);
    EXPECT_FALSE(try_shell("tc filter show dev in0 ingress | (read line)"));
  }
}

TEST_P(LivePorts, DateThePacketsOfAnOutage) {
  timing_.epoch_us = 400 * kMillisecondUs;
  open_source();
  source_.reset();
  std::map<Epoch, uint64_t> expected_counts;
  for (size_t size = 100; size < 400; size += 100) {
    std::this_thread::sleep_for(std::chrono::microseconds(timing_.epoch_us + kMillisecondUs -
                                                          read_clock_us() % timing_.epoch_us));
    const Epoch epoch = timing_.get_epoch(read_clock_us());
    send_packet(size);
    input_->wait_until_idle();
    if (epoch == timing_.get_epoch(read_clock_us())) expected_counts[epoch] = size;
  }
  ASSERT_FALSE(expected_counts.empty());
  for (const auto& [epoch, byte_count] : expected_counts) {
    const PortReading reading = ports_->read_epoch(epoch).at(0);
    EXPECT_EQ(reading.received.byte_count, byte_count);
    EXPECT_EQ(reading.counted_us, reading.end_us - timing_.get_start_us(epoch));
  }
  EXPECT_EQ(ports_->read_epoch(expected_counts.begin()->first - kPortEpochCount)
                .at(0)
                .received.byte_count,
            0);
}

TEST_P(LivePorts, AFilterThatIsRemovedDuringAnOutageIsAGap) {
  uses_classic_tc_ = true;
  open_source();
  const int64_t initial_gap_us = measure_gap_us();
  close_source();
  const int64_t closed_us = read_clock_us();
  run_shell("tc qdisc del dev in0 clsact");
  const int64_t outage_us = read_clock_us() - closed_us;
  open_source();
  EXPECT_GE(measure_gap_us(), initial_gap_us + outage_us);
  send_packet(100);
  EXPECT_EQ(read_port_bytes(), ByteCounts(100, 100));
}

TEST_P(LivePorts, APacketThatTheDriverRefusesIsNotTransmitted) {
  std::ofstream("/proc/sys/net/ipv6/conf/all/disable_ipv6") << 1;
  run_ip("link del out0");
  const TapInterface output("out0", false);
  run_ip("link set out0 txqueuelen 5 up");
  use_ipv4();
  open_source();
  for (int index = 0; index < 20; ++index) send_packet(100);
  EXPECT_EQ(read_port_bytes(), ByteCounts(2000, 500));
}

// Some kernels skip the tracepoint program for a few of these frames (journal/batched-capture.md).
TEST_P(LivePorts, FramesThatAShapersTimerSendsAreCountedOrAGap) {
  constexpr uint64_t kPacketCount = 300;
  constexpr uint64_t kToleratedPacketCount = 4;  // By CounterComparison.
  std::ofstream("/proc/sys/net/ipv6/conf/all/disable_ipv6") << 1;
  use_ipv4();
  run_shell("tc qdisc add dev out0 root tbf rate 1mbit burst 2000 limit 1000000");
  open_source();
  source_.reset();
  const Epoch first_epoch = timing_.get_epoch(read_clock_us());
  const auto check_and_measure_gap_us = [&] {
    std::this_thread::sleep_for(std::chrono::microseconds(2 * kMaxSoftwareCounterDelayUs));
    const int64_t listed_us = read_clock_us();
    ports_->check_counters(list_kernel_interfaces(), listed_us, false);
    int64_t gap_us = 0;
    for (Epoch epoch = first_epoch; epoch <= timing_.get_epoch(read_clock_us()); ++epoch) {
      const PortReading reading = ports_->read_epoch(epoch).at(1);
      gap_us += reading.end_us - reading.begin_us - reading.counted_us;
    }
    return gap_us;
  };
  const auto read_sent_count = [] {
    return list_kernel_interfaces().at(static_cast<int>(if_nametoindex("out0"))).transmitted_count;
  };
  const int64_t initial_gap_us = check_and_measure_gap_us();
  const uint64_t expected_count = read_sent_count() + kPacketCount;
  for (uint64_t index = 0; index < kPacketCount; ++index) send_packet(500);
  for (int attempt = 0; attempt < 3000 && read_sent_count() < expected_count; ++attempt)
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  ASSERT_EQ(read_sent_count(), expected_count);
  const bool has_gap = check_and_measure_gap_us() > initial_gap_us;
  const uint64_t counted_count = read_port_bytes().second / 500;
  EXPECT_LE(counted_count, kPacketCount);
  EXPECT_TRUE(has_gap || counted_count + kToleratedPacketCount >= kPacketCount) << counted_count;
}

TEST_P(LivePorts, FramesThatXdpTakesAreAGap) {
  run_ip("link add in1 up type veth peer name peer1\nlink set peer1 up");
  run_ip("route add 2001::5 dev peer1\nneighbor add 2001::5 lladdr 02:00:00:00:00:09 dev peer1");
  run_ip("link set in0 down\nlink set in0 name peer2 up");
  open_source();
  wait_for_second_sample();
  const int64_t initial_gap_us = measure_gap_us();
  const std::array<bpf_insn, 2> instructions = {
      {{.code = BPF_ALU64 | BPF_MOV, .imm = XDP_DROP}, {.code = BPF_JMP | BPF_EXIT}}};
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, nullptr, "", instructions.data(),
                                             instructions.size(), nullptr));
  ASSERT_EQ(bpf_xdp_attach(if_nametoindex("in1"), program.get(), 0, nullptr), 0);
  key_ = make_key("2001::1", "2001::5");
  for (int index = 0; index < 100; ++index) send_packet(100);
  EXPECT_NEAR(read_totals().dropped_packet_count, 100, 10);  // The link has IPv6 control traffic.
  EXPECT_GT(measure_gap_us(), initial_gap_us);
}

TEST(CounterComparison, ToleratesDelayedHardwareCountersAndFindsABypass) {
  CounterComparison comparison;
  uint64_t seen_count = 0;
  DriverCounts driver{.frame_count = 777, .is_from_hardware = true};
  const auto add_sample = [&](int64_t second) {
    comparison.add_sample({second * kSecondUs, second * kSecondUs}, seen_count, driver);
    return comparison.count_unseen_frames(seen_count);
  };
  for (int64_t second = 1; second < 100; ++second) {
    if (second % 20 < 10) seen_count += 1'000'000;
    if (second % 2 == 0) driver.frame_count = 777 + seen_count + second;  // With LACP frames.
    ASSERT_EQ(add_sample(second), 0) << second;
  }
  driver.frame_count += 5000;
  EXPECT_NEAR(add_sample(100), 5000, 100);
  EXPECT_EQ(comparison.accept_loss(seen_count), 96 * kSecondUs);
  EXPECT_EQ(add_sample(101), 0);
}

// Minimal kernels lack the features of the following tests. scripts/test-debian-kernel runs them.

TEST_P(LivePorts, AFlowtableOnAVlanIsAGapInTheFlowsButNotInThePorts) {
  if (!try_shell("ip link add in1 up link in0 type vlan id 5")) GTEST_SKIP();
  use_ipv4();
  run_ip(
      "route replace 198.51.100.1 dev in1\nneighbor add 198.51.100.1 lladdr 02:00:00:00:00:02 dev "
      "in1");
  run_shell(
      "nft 'add table inet t; add flowtable inet t f { hook ingress priority 0; devices = { in0, "
      "out0 }; }'");
  add_chain("forward", "type filter hook forward priority 0; flow add @f");
  for (const char* pattern : {"in1", "in*"}) {
    input_pattern_ = pattern;
    open_source();
    for (int index = 0; index < 50; ++index) {
      send_ip_packet(build_packet(key_, 100), {}, {5});
      input_->wait_until_idle();
    }
    const Totals totals = read_totals();
    EXPECT_GT(totals.dropped_packet_count, 40);
    EXPECT_EQ(totals.packet_count + totals.dropped_packet_count, 50);
    EXPECT_EQ(read_port_bytes(), ByteCounts(5000, 5000));
    close_source();
    remove_port_counters(kPinDirectory);
  }
}

TEST_P(LivePorts, AVlanIsCountedAfterTheQueueOfItsNetworkCard) {
  const char* card = getenv(GetParam() ? "BATCHED_TEST_CARD" : "UNBATCHED_TEST_CARD");
  if (card == nullptr) GTEST_SKIP() << "needs an emulated network card";
  run_shell(fmt::format("nsenter --net=/proc/1/ns/net ip link set {} name peer1 netns {}", card,
                        getpid()));
  std::ofstream("/proc/sys/net/ipv6/conf/all/disable_ipv6") << 1;
  run_ip("link del out0\nlink set peer1 up\nlink add out0 up link peer1 type vlan id 7");
  run_shell(
      "tc qdisc add dev peer1 root handle 1: tbf rate 1mbit burst 2000 limit 1 && "
      "tc qdisc add dev peer1 parent 1: fq_codel limit 20");
  run_shell(
      "until read state </sys/class/net/out0/operstate && [ $state = up ]; do sleep 0.1; done");
  use_ipv4();
  open_source();
  for (int index = 0; index < 500; ++index) send_packet(1000);
  EXPECT_FALSE(read_totals(read_clock_us() + 7 * kSecondUs).has_drop);
  const uint64_t frame_count =
      list_kernel_interfaces().at(if_nametoindex("peer1")).transmitted_count;
  EXPECT_GT(frame_count, 0);
  EXPECT_LT(frame_count, 500);
  EXPECT_EQ(read_port_bytes(), ByteCounts(500'000, frame_count * 1000));
}

}  // namespace
}  // namespace flowstitch::router
