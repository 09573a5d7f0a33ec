#include <map>
#include <set>

#include "tests/router/node/router_fixture.h"

namespace flowstitch::router {
namespace {

TEST_F(RouterTest, OrderlyRestartsExportTheOpenEpochAndShareItsBudget) {
  for (const int64_t start_ms : {0, 1000, 2000}) {
    send_versions(start_ms, {{1, get_all_hashes()}});
    add_packets({start_ms + 100}, 70);
    router_->stop_recording((start_ms + 500) * kMillisecondUs);
    start_router(start_ms + 1000, stop_record_);
  }
  send_versions(3000, {{1, get_all_hashes()}});
  add_packets({5000}, 100);
  run_tick(8000);
  Numbers record_counts;
  for (size_t index = 0; index < epochs_.size(); ++index) {
    record_counts.push_back(std::ssize(get_records(index)));
  }
  EXPECT_EQ(record_counts, (Numbers{70, 30, 0, 0, 100}));
  EXPECT_EQ(get_periods(1), (std::vector<Numbers>{{1, 1000, 1500}}));
  EXPECT_EQ(get_manifest(2).retained_share(), 0);
}

TEST_F(RouterTest, RestartWithAClockThatIsKnownToBeBehindExportsNoEpochTwice) {
  send_versions(0, {{1, get_all_hashes()}});
  add_packets({100}, record_budget_);
  run_tick(4000);
  router_->stop_recording(4100 * kMillisecondUs);
  ASSERT_EQ(get_records(0).size(), record_budget_);
  epochs_.clear();
  source_ = {};
  clock_error_us_ = 2 * kSecondUs;
  start_router(3000, stop_record_);
  send_versions(3000, {{1, get_all_hashes()}});
  add_packets({3500}, record_budget_);
  run_tick(7000);
  ASSERT_EQ(epochs_.at(0).back().object.id.epoch, 0);
  EXPECT_TRUE(get_records(0).empty());
}

TEST_F(RouterTest, ContinuesTheRecordsOfACrashedProcessWithItsVersionsAndHashKey) {
  send_versions(0, {{1, get_all_hashes()}});
  add_packets({100}, 100);
  run_tick(1000);
  start_router(1500, {});
  add_packets({2000}, 100);
  run_tick(3000);
  EXPECT_EQ(version_request_count_, kReplicaCount);
  start_router(3500, {});
  key_schedule_.set_key_id(2);
  send_versions(3600, {{2, get_all_hashes()}});
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 1000}, {1, 1500, 3000}, {1, 3500, 4000}}));
  EXPECT_EQ(get_manifest(0).hash_key_id(), 1);
  EXPECT_EQ(get_manifest(0).measurement().contexts().at(0).packet_count(), 200);
  ASSERT_EQ(get_records(0).size(), 100);
  for (const FlowRecord& record : get_records(0)) EXPECT_EQ(record.sum_parts().packets, 2);
}

// Each process gains a quarter of the hash space, evicts from it after its last version, and
// crashes.
TEST_F(RouterTest, TwoCrashesKeepTheEvictionsOfEachProcessApart) {
  const auto make_quarters = [](uint64_t count) {
    return HashRanges{{0, count * kHashSpaceSize / 4}};
  };
  std::map<uint32_t, int64_t> times_ms;  // Of each flow's only packet.
  const auto add_flows = [&](int64_t time_ms, const HashRanges& ranges, int count) {
    for (uint32_t flow = 0; count > 0; ++flow) {
      if (!is_in_ranges(flow, ranges) || !times_ms.try_emplace(flow, time_ms).second) continue;
      source_.traffic.add_packet(time_ms * kMillisecondUs, flow);
      --count;
    }
  };
  record_budget_ = 1000;
  start_router(0, {});
  send_versions(0, {{1, make_quarters(1)}});
  send_versions(200, {{2, make_quarters(2), 200}});
  add_flows(300, subtract_ranges(make_quarters(2), make_quarters(1)), 400);
  add_flows(400, make_quarters(1), 601);
  run_tick(1000);
  start_router(1500, {});
  send_versions(1700, {{3, make_quarters(3), 1700}});
  add_flows(1800, subtract_ranges(make_quarters(3), make_quarters(2)), 200);
  run_tick(2500);
  start_router(3000, {});
  run_tick(4000);

  std::set<int64_t> eviction_ends_ms;
  std::set<FlowKey> keys;
  for (const FlowRecord& record : get_records(0)) keys.insert(record.key);
  for (const Claim& claim : decode_claims(get_manifest(0))) {
    if (claim.retained_share == 0) {
      eviction_ends_ms.insert(claim.end_us / kMillisecondUs);
      EXPECT_EQ(claim.range.begin < kHashSpaceSize / 2, claim.end_us <= kSecondUs);
    }
    for (const auto& [flow, time_ms] : times_ms) {
      const FlowHash hash = FlowHasher(kTestHashKey).hash_key(make_flow_key(flow));
      const int64_t time_us = time_ms * kMillisecondUs;
      const bool is_claimed = contains_hash({claim.range}, hash.position) &&
                              claim.begin_us <= time_us && time_us < claim.end_us &&
                              hash.priority < claim.retained_share * kHashSpaceSize;
      EXPECT_TRUE(!is_claimed || keys.contains(make_flow_key(flow))) << flow;
    }
  }
  EXPECT_EQ(eviction_ends_ms, (std::set<int64_t>{1000, 2500}));
}

TEST_F(RouterTest, AfterAResetOfTheClockTheFutureEpochOfACrashedProcessIsNotExported) {
  start_router(8000, {});
  send_versions(8000, {{1, get_all_hashes()}});
  add_packets({8100}, 70);
  run_tick(9000);
  source_ = {};
  start_router(1000, {});
  send_versions(1000, {{1, get_all_hashes()}});
  for (const int64_t time_ms : {4100, 8100, 12'100}) run_tick(time_ms);
  ASSERT_EQ(epochs_.size(), 3);
  for (size_t index = 0; index < epochs_.size(); ++index) EXPECT_TRUE(get_records(index).empty());
}

TEST_F(RouterTest, ExportsACrashedTableWithAnotherBudgetAndGetsOnlyTheRest) {
  send_versions(0, {{1, get_all_hashes()}});
  add_packets({100}, 70);
  run_tick(1000);
  record_budget_ = 90;
  start_router(1500, {});
  send_versions(1600, {{1, get_all_hashes()}});
  add_packets({2000}, 70);
  run_tick(4000);
  EXPECT_EQ(get_records(0).size(), 70);
  EXPECT_EQ(get_records(1).size(), 20);
}

TEST_F(RouterTest, KeepsThePortCountersOfACrashedProcessUnderTheirNames) {
  const auto add_port_packets = [&](int64_t time_ms, uint32_t count) {
    add_packets({time_ms}, count);
    for (Packet& packet : source_.traffic.packets) packet.input_port = 1;
    run_tick(time_ms + 100);
  };
  send_versions(0, {{1, kLowerHalf}});
  add_port_packets(100, 1);
  start_router(500, {});
  add_port_packets(600, 20);
  source_.port_names[1] = "west";
  start_router(1000, {});
  add_port_packets(1100, 300);
  start_router(4500, {});
  run_tick(4600);
  std::map<std::string, Numbers> ports;
  for (size_t index = 0; index < epochs_.size(); ++index) {
    const pb::Measurement measurement = get_manifest(index).measurement();
    ports[measurement.ports().at(0).name()] = {
        measurement.begin_us(), measurement.end_us(),
        static_cast<int64_t>(measurement.ports(0).ingress_packet_count())};
  }
  EXPECT_EQ(ports["east"], (Numbers{0, 700'000, 21}));
  EXPECT_EQ(ports["west"], (Numbers{1'000'000, 1'200'000, 300}));
}

TEST_F(RouterTest, CountsEachEpochUnderThePortsOfItsStartAlsoAfterACrash) {
  send_versions(0, {{1, kLowerHalf}});
  source_.port_names = {"", "north", "west"};
  add_packets({100}, 5);
  add_packets({4100}, 7);
  for (Packet& packet : source_.traffic.packets)
    packet.input_port = packet.time_us < kTiming.epoch_us ? 1 : 2;
  run_tick(4200);
  start_router(8500, {});
  run_tick(8600);
  ASSERT_EQ(epochs_.size(), 2);
  std::map<std::string, uint64_t> counts;
  for (size_t index = 0; index < epochs_.size(); ++index) {
    const pb::Measurement measurement = get_manifest(index).measurement();
    for (const pb::PortMeasurement& port : measurement.ports())
      counts[fmt::format("{} {}", index, port.name())] = port.ingress_packet_count();
  }
  EXPECT_EQ(counts, (decltype(counts){{"0 east", 5}, {"1 north", 0}, {"1 west", 7}}));
}

TEST_F(RouterTest, AThreadContinuesTheEncodingOfCrashedProcesses) {
  record_budget_ = 2 * kMaxBatchRecordCount + 1000;  // Two ranges of slots, with two shards each.
  uses_encoder_thread_ = true;
  start_router(0, {});
  send_versions(0, {{1, get_all_hashes()}});
  add_packets({100}, record_budget_);
  run_tick(3900);
  router_.reset();
  for (const int batch_count : {1, 3}) {
    EpochEncoder encoder({0, kTiming, 0, kShardCount},
                         std::move(recover_epochs(kTiming, recovery_directory_.get_path()).at(0)));
    for (int index = 0; index < batch_count; ++index) encoder.encode_next_batch();
    ASSERT_FALSE(encoder.is_complete());
  }
  start_router(4500, {});
  send_versions(4500, {{1, get_all_hashes()}});
  add_packets({4550}, record_budget_);
  while (epochs_.empty()) {
    run_tick(4600);
    std::this_thread::yield();
  }
  router_->stop_recording(5 * kSecondUs);
  for (const size_t index : {0, 1}) EXPECT_EQ(get_records(index).size(), record_budget_);
}

}  // namespace
}  // namespace flowstitch::router
