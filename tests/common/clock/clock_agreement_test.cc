#include "common/clock/clock_agreement.h"

#include <gtest/gtest.h>

#include <set>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/clock/clock_record.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch {
namespace {

constexpr Timing kTiming{4 * kSecondUs, 10 * kMillisecondUs, 0};
constexpr int64_t kTickUs = 10 * kMillisecondUs;
constexpr int64_t kHourUs = 3600 * kSecondUs;
constexpr int64_t kStepUs = 20 * 24 * kHourUs;
constexpr NodeId kRouter{Role::kRouter, 0};

NodeId get_collector(uint16_t index) { return {Role::kCollector, index}; }

// A host with at most one process, whose disk writes and messages take no time.
struct TestHost final : Transport, TaskExecutor {
  void send_message(NodeId destination, Message message) override {
    outbox.emplace_back(destination, std::move(message));
  }
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
  std::optional<Release> get_peer_release(NodeId peer) const override {
    return old_peers.contains(peer) ? Release::kVersion6 : kCurrentRelease;
  }
  void submit_task(std::function<void()> task, std::function<void(int64_t)> completion) override {
    task();
    completion(0);
  }

  int64_t boot_us = 0;
  int64_t step_us = 0;
  int64_t last_time_us = 0;
  pb::ClockRecord record;
  std::set<NodeId> old_peers;
  std::vector<std::pair<NodeId, Message>> outbox;
  std::optional<AdmittedClock> clock;
  std::optional<ClockAgreement> agreement;
};

// One shard and a router. Every tick checks that no admitted time goes back.
class ClockAgreementTest : public testing::Test {
 protected:
  ClockAgreementTest() {
    set_log_level(LogLevel::kOff);
    for (const NodeId node : {get_collector(0), get_collector(1), get_collector(2), kRouter}) {
      boot_host(node);
    }
    run_for(kSecondUs);
  }

  void start_process(NodeId node) {
    TestHost& host = hosts_[node];
    const HostClocks clocks{std::to_string(host.boot_us),
                            [this, &host] { return true_us_ - host.boot_us; },
                            [&host] { return host.boot_us + host.step_us; }};
    host.clock.emplace(kTiming, clocks, host.record);
    const auto save_record = [&host](const pb::ClockRecord& record) { host.record = record; };
    host.agreement.emplace(ClockAgreementOptions{node, kTiming, kReplicaCount, save_record},
                           *host.clock, host, host);
  }

  void boot_host(NodeId node, int64_t step_us = 0) {
    hosts_[node].boot_us = true_us_;
    hosts_[node].step_us = step_us;
    start_process(node);
  }

  void stop_process(NodeId node) { hosts_[node].agreement.reset(); }

  void step_all_clocks(int64_t step_us) {
    for (auto& [node, host] : hosts_) host.step_us = step_us;
  }

  void run_for(int64_t duration_us) {
    for (const int64_t end_us = true_us_ + duration_us; true_us_ < end_us; true_us_ += kTickUs) {
      for (auto& [node, host] : hosts_) {
        if (!host.agreement) continue;
        host.agreement->handle_tick(0);
        for (const auto& [destination, message] : std::exchange(host.outbox, {})) {
          auto& receiver = hosts_[destination].agreement;
          if (receiver) receiver->handle_message(0, node, message);
        }
        if (!host.clock->is_admitted()) continue;
        const int64_t time_us = host.clock->get_time_us();
        ASSERT_GE(time_us, std::exchange(host.last_time_us, time_us));
      }
    }
  }

  AdmittedClock& get_clock(NodeId node) { return *hosts_[node].clock; }
  int64_t get_offset_us(NodeId node) { return get_clock(node).get_time_us() - true_us_; }

  void expect_offsets(int64_t offset_us, bool is_in_holdover) {
    for (auto& [node, host] : hosts_) {
      EXPECT_TRUE(host.clock->is_admitted());
      EXPECT_EQ(get_offset_us(node), offset_us);
      EXPECT_EQ(host.clock->is_in_holdover(), is_in_holdover);
    }
  }

  int64_t true_us_ = 1'800'000'000 * kSecondUs;
  std::map<NodeId, TestHost> hosts_;
};

TEST_F(ClockAgreementTest, StepsOfAllClocksMoveNoTimeEvenAcrossRestarts) {
  for (const int64_t step_us : {kStepUs, int64_t{0}, -kStepUs, int64_t{0}}) {
    step_all_clocks(step_us);
    run_for(10 * kSecondUs);
    expect_offsets(0, step_us != 0);
    for (const auto& [node, host] : hosts_) start_process(node);
    expect_offsets(0, step_us != 0);
  }
}

// A collector that answers fewer requests than all routers send would soon answer too late.
TEST_F(ClockAgreementTest, AWaitingRouterSlowsItsRequestsToOnePerSecond) {
  const Timing timing{60 * kSecondUs, kTiming.clock_error_us, 0};
  TestHost host;
  const HostClocks clocks{"boot", [&] { return host.boot_us; }, [&] { return true_us_; }};
  AdmittedClock clock(timing, clocks, {});
  ClockAgreement agreement({kRouter, timing, kReplicaCount, {}}, clock, host, host);
  const auto count_requests = [&](int64_t end_us) {
    for (; host.boot_us < end_us; host.boot_us += kTickUs) agreement.handle_tick(0);
    return std::exchange(host.outbox, {}).size() / kReplicaCount;
  };
  EXPECT_EQ(count_requests(kSecondUs), 4);
  EXPECT_EQ(count_requests(11 * kSecondUs), 10);
}

TEST_F(ClockAgreementTest, AStepWhileTheProcessIsDownMovesNoTime) {
  for (const uint16_t index : {0, 1, 2}) stop_process(get_collector(index));
  hosts_[kRouter].step_us = -kHourUs;
  start_process(kRouter);
  EXPECT_TRUE(get_clock(kRouter).is_admitted());
  EXPECT_EQ(get_offset_us(kRouter), 0);
}

TEST_F(ClockAgreementTest, HoldoverAddsDriftToTheKnownErrorUntilCollectorsGiveABetterTime) {
  for (const uint16_t index : {0, 1, 2}) stop_process(get_collector(index));
  get_clock(kRouter).set_system_error_us(300 * kMillisecondUs);
  hosts_[kRouter].step_us = kHourUs;
  run_for(100 * kSecondUs);
  start_process(kRouter);
  EXPECT_NEAR(get_clock(kRouter).get_error_us(), 300 * kMillisecondUs + 1500, 30);
  for (const uint16_t index : {0, 1, 2}) start_process(get_collector(index));
  run_for(3 * kSecondUs);
  EXPECT_LE(std::abs(get_offset_us(kRouter)), get_clock(kRouter).get_error_us());
  EXPECT_LT(get_clock(kRouter).get_error_us(), 2 * kTickUs);
}

TEST_F(ClockAgreementTest, SmallStepsAreFollowedWithoutVotesAndABackwardOneIsSlewed) {
  for (const uint16_t index : {0, 1, 2}) stop_process(get_collector(index));
  hosts_[kRouter].step_us = 600 * kMillisecondUs;
  run_for(kTickUs);
  EXPECT_EQ(get_offset_us(kRouter), 600 * kMillisecondUs);
  hosts_[kRouter].step_us = 0;
  run_for(6 * kSecondUs);
  EXPECT_EQ(get_offset_us(kRouter), 100 * kMillisecondUs);
  EXPECT_EQ(get_clock(kRouter).get_error_us(), 100 * kMillisecondUs);
  run_for(2 * kSecondUs);
  EXPECT_EQ(get_offset_us(kRouter), 0);
}

TEST_F(ClockAgreementTest, AStepOfAllClocksIsAdmittedOnceItHasLastedForItsSize) {
  step_all_clocks(30 * kSecondUs);
  run_for(29 * kSecondUs);
  expect_offsets(0, true);
  run_for(4 * kSecondUs);
  expect_offsets(30 * kSecondUs, false);
  step_all_clocks(0);
  run_for(60 * kSecondUs);
  hosts_[get_collector(0)].record = {};  // A new disk during the slewing repeats no time.
  boot_host(get_collector(0));
  run_for(12 * 30 * kSecondUs);
  expect_offsets(0, false);
}

TEST_F(ClockAgreementTest, OneCollectorsLastingStepMovesNoNode) {
  hosts_[get_collector(0)].step_us = hosts_[kRouter].step_us = 5 * kSecondUs;
  run_for(60 * kSecondUs);
  for (const auto& [node, host] : hosts_) EXPECT_LT(std::abs(get_offset_us(node)), kTickUs);
  const std::map<NodeId, int64_t> offsets_us =
      hosts_[get_collector(1)].agreement->list_system_offsets_us();
  ASSERT_EQ(offsets_us.size(), 2);
  EXPECT_NEAR(offsets_us.at(kRouter), 5 * kSecondUs, kTickUs);
  EXPECT_NEAR(offsets_us.at(get_collector(0)), 5 * kSecondUs, kTickUs);
}

TEST_F(ClockAgreementTest, AHostThatWasSuspendedFollowsItsCorrectedClockAtOnce) {
  hosts_[kRouter].boot_us += kHourUs;  // CLOCK_BOOTTIME has missed that time.
  hosts_[kRouter].last_time_us = 0;
  true_us_ += kHourUs;
  run_for(kSecondUs / 10);
  expect_offsets(0, false);
}

TEST_F(ClockAgreementTest, ABootWithAWrongClockTakesTheTimeOfTwoCollectors) {
  for (const NodeId node : {kRouter, get_collector(0)}) {
    for (const int64_t step_us : {kStepUs, -kStepUs, int64_t{0}}) {
      boot_host(node, step_us);
      EXPECT_FALSE(get_clock(node).is_admitted());
      run_for(kSecondUs);
      EXPECT_TRUE(get_clock(node).is_admitted());
      EXPECT_LE(std::abs(get_offset_us(node)), get_clock(node).get_error_us());
      EXPECT_LT(get_clock(node).get_error_us(), 2 * kTickUs);
    }
  }
}

TEST_F(ClockAgreementTest, ABootWaitsForTwoCollectors) {
  for (const uint16_t index : {1, 2}) stop_process(get_collector(index));
  boot_host(kRouter);
  run_for(10 * kSecondUs);
  EXPECT_FALSE(get_clock(kRouter).is_admitted());
  boot_host(get_collector(1));
  run_for(kSecondUs);
  EXPECT_TRUE(get_clock(kRouter).is_admitted());
}

TEST_F(ClockAgreementTest, HostsThatAllBootBelowTheirFloorsWait) {
  for (const auto& [node, host] : hosts_) boot_host(node, -kHourUs);
  run_for(10 * kSecondUs);
  for (auto& [node, host] : hosts_) EXPECT_FALSE(host.clock->is_admitted());
  step_all_clocks(0);
  run_for(kSecondUs);
  expect_offsets(0, false);
}

TEST_F(ClockAgreementTest, TheFirstUpgradedCollectorNeedsOnlyAPeerOfTheFormerRelease) {
  for (const uint16_t index : {1, 2}) stop_process(get_collector(index));
  TestHost& host = hosts_[get_collector(0)];
  host.old_peers = {get_collector(1)};
  host.record = {};
  start_process(get_collector(0));
  run_for(kSecondUs);
  EXPECT_TRUE(host.clock->is_admitted());
  host.old_peers.insert(get_collector(2));
  host.step_us = kStepUs;
  run_for(10 * kSecondUs);
  EXPECT_EQ(get_offset_us(get_collector(0)), 0);
}

TEST_F(ClockAgreementTest, RefusesVotesOfOtherRolesAndValuesOutOfRange) {
  boot_host(kRouter);
  pb::ClockMessage header;
  header.mutable_vote()->set_target_us(true_us_);
  ClockAgreement& agreement = *hosts_[kRouter].agreement;
  EXPECT_THROW(agreement.handle_message(0, {Role::kFeed}, make_message(Channel::kClock, header)),
               InputError);
  header.mutable_vote()->set_target_us(INT64_MAX);
  EXPECT_THROW(agreement.handle_message(0, get_collector(0), make_message(Channel::kClock, header)),
               InputError);
}

TEST_F(ClockAgreementTest, ADamagedRecordIsIgnoredAndAnotherVersionIsRefused) {
  const TemporaryDirectory directory;
  pb::ClockRecord record = hosts_[kRouter].record;
  write_clock_record(directory.get_path(), record);
  EXPECT_EQ(read_clock_record(directory.get_path()).time_us(), record.time_us());
  const std::string path = get_clock_record_path(directory.get_path());
  std::string content = read_file(path);
  content.back() ^= 1;
  write_file(path, content);
  EXPECT_EQ(read_clock_record(directory.get_path()).time_us(), 0);
  record.set_format_version(kClockRecordFormatVersion + 1);
  write_clock_record(directory.get_path(), record);
  EXPECT_THROW(read_clock_record(directory.get_path()), InputError);
}

}  // namespace
}  // namespace flowstitch
