#include "router/node/router.h"

#include <gtest/gtest.h>

#include <thread>
#include <utility>

#include "common/base/log.h"
#include "common/batch/batch_reader.h"
#include "common/batch/shard.h"
#include "common/protocol/range_table.h"
#include "router/node/epoch_recovery.h"
#include "tests/router/sampling/test_traffic.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {
namespace {

constexpr Timing kTiming{.epoch_us = 4 * kSecondUs, .clock_error_us = 10'000, .path_delay_us = 0};
constexpr uint64_t kIncarnation = 77;
constexpr uint16_t kShardCount = 2;
const HashRanges kLowerHalf = {{0, kHashSpaceSize / 2}};

using Numbers = std::vector<int64_t>;

class QueueSource : public PacketSource {
 public:
  size_t read_packets(std::span<Packet> packets, int64_t limit_us) override {
    EXPECT_GE(limit_us, std::exchange(limit_us_, limit_us));
    size_t count = 0;
    while (count < packets.size() && position_ < traffic.packets.size() &&
           traffic.packets[position_].time_us < get_watermark_us()) {
      packets[count++] = traffic.packets[position_++];
    }
    return count;
  }
  int64_t get_watermark_us() const override { return std::min(limit_us_, stall_us); }
  std::vector<CaptureDrop> take_drops() override { return std::exchange(drops, {}); }
  std::vector<std::string> get_port_names() const override { return port_names; }

  TestTraffic traffic;
  std::vector<std::string> port_names = {"", "east"};
  std::vector<CaptureDrop> drops;
  int64_t stall_us = INT64_MAX;

 private:
  size_t position_ = 0;
  int64_t limit_us_ = 0;
};

// Times in these tests are milliseconds from the start of epoch 0.
class RouterTest : public testing::Test, public Transport {
 protected:
  struct Version {
    uint32_t number;
    HashRanges ranges;
    int64_t cutover_ms = 0;
  };

  RouterTest() {
    set_log_level(LogLevel::kOff);
    start_router(0, {});
  }

  // Ends the previous router as a crash would.
  void start_router(int64_t time_ms, const StopRecord& previous_stop) {
    const RouterOptions options{
        .sampler = {.record_budget = record_budget_, .max_context_count = 2},
        .timing = kTiming,
        .incarnation = kIncarnation,
        .shards = kShardCount,
        .previous_stop = previous_stop,
        .recovery_directory = recovery_directory_.get_path(),
        .uses_encoder_thread = uses_encoder_thread_};
    const RouterEnvironment environment{
        *this,
        source_,
        [this] { return keys_; },
        [this](int64_t /*now_us*/, auto objects) { epochs_.push_back(std::move(objects)); },
        [this] { return clock_error_us_; },
        {},
        [this](const StopRecord& record) { stop_record_ = record; },
        [](const auto& task) { task(); }};
    router_.emplace(options, environment, time_ms * kMillisecondUs);
  }

  void send_message(NodeId destination, Message message) override {
    if (destination.role == Role::kCollector) {
      ++version_request_count_;
    } else {
      reports_.push_back(parse_proto<pb::RouterReport>(message.header.view()));
    }
  }
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }

  void send_versions(int64_t time_ms, const std::vector<Version>& versions,
                     uint64_t incarnation = kIncarnation, Role role = Role::kController) {
    pb::Assignment assignment;
    assignment.set_router_incarnation(incarnation);
    assignment.set_release_us(release_ms_ * kMillisecondUs);
    assignment.mutable_hash_keys()->set_key_id(1);
    assignment.mutable_hash_keys()->MergeFrom(key_schedule_);
    *assignment.mutable_class_tables() = class_schedule_;
    for (const Version& version : versions) {
      pb::VersionRanges& message = *assignment.add_versions();
      message.set_version(version.number);
      message.set_cutover_us(version.cutover_ms * kMillisecondUs);
      *message.mutable_ranges() =
          encode_range_table(std::array{ContextRanges{unpack_hops(0, kTestHops), version.ranges}});
    }
    router_->handle_message(time_ms * kMillisecondUs, {role, 0},
                            make_message(Channel::kControl, assignment));
  }

  // The table gives the IPv4 flows of the tests `address_class`.
  void send_class_table(uint64_t id, AddressClass address_class) {
    ClassTable table;
    table.add_prefix(hash_destination_prefix(make_flow_key(1)), address_class);
    pb::Assignment assignment;
    assignment.mutable_class_table()->set_id(id);
    assignment.mutable_class_table()->set_buckets(table.encode_buckets());
    router_->handle_message(0, {Role::kController, 0}, make_message(Channel::kControl, assignment));
  }

  void schedule_class_table(uint64_t id, Epoch epoch, uint32_t first_version) {
    class_schedule_.set_id(class_schedule_.next_id());
    class_schedule_.set_next_id(id);
    class_schedule_.set_next_epoch(epoch);
    class_schedule_.set_first_version(first_version);
  }

  // At an epoch's end, continues until the router has uploaded the epoch.
  void run_tick(int64_t time_ms) {
    const int64_t time_us = time_ms * kMillisecondUs;
    router_->handle_tick(time_us);
    if (time_us % kTiming.epoch_us == 0) router_->handle_tick(time_us + 2 * kTiming.clock_error_us);
  }

  // Queues a packet of each of `flow_count` flows at each time.
  void add_packets(const Numbers& times_ms, uint32_t flow_count = 1) {
    for (const int64_t time_ms : times_ms) {
      for (uint32_t flow = 0; flow < flow_count; ++flow) {
        source_.traffic.add_packet(time_ms * kMillisecondUs, flow);
      }
    }
  }

  pb::Manifest get_manifest(size_t index) const {
    return parse_proto<pb::Manifest>(epochs_.at(index).back().object.content.view());
  }

  // Version, begin and end of each period.
  std::vector<Numbers> get_periods(size_t index) const {
    std::vector<Numbers> periods;
    const pb::Manifest manifest = get_manifest(index);
    for (const pb::RecordingPeriod& period : manifest.periods()) {
      periods.push_back({period.version(), period.begin_us() / 1000, period.end_us() / 1000});
    }
    return periods;
  }

  std::vector<FlowRecord> get_records(size_t index) const {
    std::vector<FlowRecord> records;
    for (const UploadObject& batch : epochs_.at(index)) {
      if (batch.object.id.kind != ObjectKind::kBatch) continue;
      for (const FlowRecord& record : decode_batch(batch.object.content.view())) {
        EXPECT_EQ(get_flow_shard(record.key, 0, kShardCount), batch.shard);
        records.push_back(record);
      }
    }
    return records;
  }

  bool has_record(size_t index, uint32_t flow) const {
    return std::ranges::count(get_records(index), make_flow_key(flow), &FlowRecord::key) > 0;
  }

  HashRanges get_withdrawn_ranges(size_t index) const {
    const pb::RecordingPeriod period = get_manifest(index).periods().at(0);
    if (period.begin_us() < period.end_us()) return {};
    return decode_range_table(0, period.ranges()).at(0).ranges;
  }

  static bool is_in_ranges(uint32_t flow, const HashRanges& ranges) {
    return contains_hash(ranges, FlowHasher(kTestHashKey).hash_key(make_flow_key(flow)).position);
  }

  static Numbers get_part_packets(const FlowRecord& record) {
    Numbers packets;
    for (const Counters& part : record.parts) {
      packets.push_back(static_cast<int64_t>(part.packets));
    }
    return packets;
  }

  bool is_in_lower_half(const FlowRecord& record, uint32_t key_id = 1) const {
    return contains_hash(kLowerHalf, FlowHasher(keys_.at(key_id)).hash_key(record.key).position);
  }

  TemporaryDirectory recovery_directory_{"/dev/shm"};
  uint32_t record_budget_ = 100;
  bool uses_encoder_thread_ = false;
  QueueSource source_;
  std::map<uint32_t, HashKey> keys_ = {{1, kTestHashKey}, {2, {2}}};
  pb::HashKeySchedule key_schedule_;
  pb::ClassTableSchedule class_schedule_;
  int64_t release_ms_ = 0;
  int64_t clock_error_us_ = kTiming.clock_error_us;
  std::vector<pb::RouterReport> reports_;
  size_t version_request_count_ = 0;
  std::vector<std::vector<UploadObject>> epochs_;
  StopRecord stop_record_;
  std::optional<Router> router_;
};

TEST_F(RouterTest, RecordsNothingUntilAnAssignmentNamesItsIncarnation) {
  add_packets({100, 600, 1100});
  run_tick(200);
  send_versions(500, {{1, get_all_hashes()}}, kIncarnation - 1);
  send_versions(1000, {{1, get_all_hashes()}});
  run_tick(4000);
  EXPECT_EQ(version_request_count_, kReplicaCount);
  EXPECT_EQ(get_part_packets(get_records(0).at(0)), Numbers{1});
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 1000, 4000}}));
  EXPECT_EQ(get_manifest(0).recording_since_us(), kSecondUs);
}

TEST_F(RouterTest, AManifestCountsTheIngressBytesAroundItsEpochUnlessSomeWereDropped) {
  for (const int64_t time_ms : {3989, 3990, 5000, 8000, 8009, 8010}) {
    source_.traffic.add_packet(time_ms * kMillisecondUs, 1, 100, pack_hops(kNoRouter, 2));
  }
  run_tick(8000);
  source_.drops = {{11'990 * kMillisecondUs, 12'010 * kMillisecondUs, 1}};
  run_tick(16'000);
  EXPECT_FALSE(get_manifest(0).measurement().has_preceding_byte_count());
  const pb::Measurement measurement = get_manifest(1).measurement();
  EXPECT_EQ(measurement.preceding_byte_count(), 100);
  EXPECT_EQ(measurement.contexts().at(0).byte_count(), 100);
  EXPECT_EQ(measurement.following_byte_count(), 200);
  EXPECT_FALSE(get_manifest(2).measurement().has_following_byte_count());
  EXPECT_FALSE(get_manifest(3).measurement().has_preceding_byte_count());
}

TEST_F(RouterTest, ExportsAManifestForEveryEmptyEpoch) {
  send_versions(0, {{1, {}}});
  run_tick(12'000);
  ASSERT_EQ(epochs_.size(), 3);
  EXPECT_EQ(epochs_[2].size(), 1);
  EXPECT_EQ(get_periods(2), (std::vector<Numbers>{{1, 8000, 12'000}}));
}

TEST_F(RouterTest, FormerOwnerSplitsMovedRangesAtTheCutoverAndStopsAtTheEpochEnd) {
  add_packets({500, 1500, 2000, 2500, 3000, 4000}, 40);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(1000, {{1, get_all_hashes()}, {2, kLowerHalf, 2000}});
  send_versions(3000, {{2, kLowerHalf, 2000}});
  run_tick(8000);
  ASSERT_EQ(get_records(0).size(), 40);
  for (const FlowRecord& record : get_records(0)) {
    EXPECT_EQ(get_part_packets(record),
              is_in_lower_half(record) ? (Numbers{1, 4}) : (Numbers{1, 1, 3}));
    EXPECT_EQ(record.version, 1);
  }
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 4000}, {2, 1000, 4000}}));
  for (const FlowRecord& record : get_records(1)) EXPECT_TRUE(is_in_lower_half(record));
  EXPECT_EQ(get_periods(1), (std::vector<Numbers>{{2, 4000, 8000}}));
}

TEST_F(RouterTest, AFillingTableErasesWhatReleasedRangesAdmittedSinceTheRelease) {
  add_packets({2099}, 20);
  add_packets({2100}, 90);
  add_packets({3500}, 130);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(1000, {{1, get_all_hashes()}, {2, kLowerHalf, 2000}});
  release_ms_ = 2100;
  send_versions(3000, {{2, kLowerHalf, 2000}});
  run_tick(3400);
  EXPECT_NEAR(reports_.back().load().record_count(), 20 + 70 / 2.0, 15);
  run_tick(4000);
  std::vector<FlowRecord> records = get_records(0);
  const auto is_required = [](const FlowRecord& record) {
    return record.parts[0].first_us < 2100 * kMillisecondUs;
  };
  EXPECT_EQ(std::erase_if(records, is_required), 20);
  EXPECT_GT(records.size(), 40);
  for (const FlowRecord& record : records) EXPECT_TRUE(is_in_lower_half(record));
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 2100}, {2, 1000, 4000}}));
  EXPECT_EQ(get_manifest(0).refused_packet_count(), 0);
}

TEST_F(RouterTest, AnEarlierVersionWithEqualRangesClaimsNoErasedRecord) {
  add_packets({2200}, 90);
  add_packets({3500}, 130);
  send_versions(0, {{1, get_all_hashes()}, {2, get_all_hashes()}, {3, kLowerHalf}});
  release_ms_ = 1000;
  send_versions(2500, {{2, get_all_hashes()}, {3, kLowerHalf}});
  release_ms_ = 2100;
  send_versions(3000, {{3, kLowerHalf}});
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 1000}, {2, 0, 2100}, {3, 0, 4000}}));
}

TEST_F(RouterTest, AFullFormerOwnerEvictsTheMovedFlowsThatWentOnAfterTheVersionArrived) {
  add_packets({500}, 90);
  add_packets({1500}, 60);
  for (uint32_t flow = 90; flow < 115; ++flow) source_.traffic.add_packet(2 * kSecondUs, flow);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(1000, {{1, get_all_hashes()}, {2, kLowerHalf, 1200}});
  run_tick(4000);
  const HashRanges withdrawn = get_withdrawn_ranges(0);
  ASSERT_EQ(withdrawn.size(), 1);
  EXPECT_GT(withdrawn[0].begin, kHashSpaceSize / 2);
  EXPECT_EQ(withdrawn[0].end, kHashSpaceSize);
  for (uint32_t flow = 0; flow < 90; ++flow) {
    EXPECT_EQ(has_record(0, flow), flow >= 60 || !is_in_ranges(flow, withdrawn)) << flow;
  }
  EXPECT_EQ(get_manifest(0).retained_share(), 1);
  EXPECT_NEAR(get_manifest(0).refused_flow_count(), 115 - get_records(0).size(), 1);
}

TEST_F(RouterTest, AFormerOwnerThatHadRoomLatelyShedsAndKeepsItsClaim) {
  add_packets({500, 4500, 5500}, 90);
  add_packets({6000}, 115);
  send_versions(0, {{1, get_all_hashes()}});
  send_versions(5000, {{1, get_all_hashes()}, {2, kLowerHalf, 5200}});
  run_tick(8000);
  EXPECT_TRUE(get_withdrawn_ranges(1).empty());
  EXPECT_LT(get_manifest(1).retained_share(), 1);
}

TEST_F(RouterTest, AFullNewOwnerWithdrawsGainedRangesUntilTheEpochEndsAndKeepsLargeFlows) {
  add_packets({1500}, 90);
  for (uint32_t flow = 0; flow < 8; ++flow) source_.traffic.add_packet(2 * kSecondUs, flow, 9000);
  add_packets({2500}, 160);
  add_packets({5000}, 90);
  send_versions(0, {{1, kLowerHalf}});
  send_versions(1000, {{2, get_all_hashes(), 1000}});
  run_tick(8000);
  const HashRanges withdrawn = get_withdrawn_ranges(0);
  ASSERT_EQ(withdrawn.size(), 1);
  EXPECT_EQ(withdrawn[0].begin, kHashSpaceSize / 2);
  for (uint32_t flow = 0; flow < 160; ++flow) {
    EXPECT_TRUE(has_record(0, flow) || (flow >= 8 && is_in_ranges(flow, withdrawn))) << flow;
  }
  EXPECT_EQ(get_manifest(0).retained_share(), 1);
  EXPECT_EQ(decode_range_table(0, get_manifest(0).periods().rbegin()->ranges()).at(0).ranges,
            subtract_ranges(get_all_hashes(), withdrawn));
  EXPECT_TRUE(get_withdrawn_ranges(1).empty());
  EXPECT_EQ(get_records(1).size(), 90);
}

TEST_F(RouterTest, LeavesNoGapIfAVersionArrivesWithItsRelease) {
  send_versions(0, {{1, kLowerHalf}});
  release_ms_ = 2100;
  send_versions(3000, {{2, kLowerHalf, 2000}});
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 3000}, {2, 3000, 4000}}));
}

TEST_F(RouterTest, NewOwnerRecordsFromReceiptAndStartsARunAtTheCutover) {
  add_packets({999, 1000, 1500, 2000, 2030, 2031}, 40);
  send_versions(0, {{1, kLowerHalf}});
  send_versions(1000, {{1, kLowerHalf}, {2, get_all_hashes(), 2000}});
  run_tick(4000);
  ASSERT_EQ(get_records(0).size(), 40);
  for (const FlowRecord& record : get_records(0)) {
    EXPECT_EQ(get_part_packets(record),
              is_in_lower_half(record) ? (Numbers{2, 1, 3}) : (Numbers{1, 1, 2, 1}));
    EXPECT_EQ(record.version, is_in_lower_half(record) ? 1 : 2);
  }
}

TEST_F(RouterTest, StartsARunInEachEpoch) {
  add_packets({3999, 4000, 4030, 4031, 7000, 7999});
  send_versions(0, {{1, get_all_hashes()}});
  run_tick(8000);
  EXPECT_EQ(get_part_packets(get_records(1).at(0)), (Numbers{2, 3}));
}

TEST_F(RouterTest, AcknowledgesAtOnceAndIgnoresStaleMessages) {
  send_versions(100, {{2, kLowerHalf}, {3, {}}});
  send_versions(200, {{1, get_all_hashes()}, {2, kLowerHalf}});
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_EQ(reports_[0].oldest_version(), 2);
  EXPECT_EQ(reports_[0].newest_version(), 3);
  run_tick(4000);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{2, 100, 4000}, {3, 100, 4000}}));
}

TEST_F(RouterTest, RejectsMalformedAndUnauthorizedAssignments) {
  EXPECT_THROW(send_versions(0, {}), InputError);
  EXPECT_THROW(send_versions(0, {{2, {}}, {1, {}}}), InputError);
  EXPECT_THROW(send_versions(0, {{1, {}}}, kIncarnation, Role::kFeed), InputError);
  EXPECT_TRUE(reports_.empty());
}

TEST_F(RouterTest, ClosesAnEpochOnlyWhenTheWatermarkReachesItsEnd) {
  add_packets({1000, 3500});
  send_versions(0, {{1, get_all_hashes()}});
  source_.stall_us = 3 * kSecondUs;
  run_tick(5000);
  EXPECT_TRUE(epochs_.empty());
  EXPECT_EQ(reports_.back().load().time_us(), 3 * kSecondUs);
  source_.stall_us = INT64_MAX;
  run_tick(5100);
  EXPECT_EQ(get_records(0).at(0).sum_parts().packets, 2);
}

TEST_F(RouterTest, OverflowIsReportedAndDoesNotAffectTheNextEpoch) {
  add_packets({1000}, 300);
  add_packets({5000}, 100);
  send_versions(0, {{1, get_all_hashes()}});
  run_tick(8000);
  EXPECT_EQ(get_records(0).size(), 100);
  EXPECT_EQ(get_manifest(0).refused_packet_count(), 200);
  EXPECT_NEAR(get_manifest(0).retained_share(), 1.0 / 3, 0.1);
  EXPECT_EQ(get_records(1).size(), 100);
  EXPECT_EQ(get_manifest(1).retained_share(), 1);
}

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

TEST_F(RouterTest, ADropAppearsInEveryEpochThatItOverlaps) {
  source_.drops = {{3 * kSecondUs, 5 * kSecondUs, 0}};
  run_tick(12'000);
  EXPECT_EQ(get_manifest(0).drops().at(0).end_us(), 4 * kSecondUs);
  EXPECT_EQ(get_manifest(1).drops().at(0).end_us(), 5 * kSecondUs);
  EXPECT_EQ(get_manifest(2).drops_size(), 0);
}

TEST_F(RouterTest, PacketsBeyondTheContextLimitAreADrop) {
  for (uint32_t hops = 0; hops < 3; ++hops) source_.traffic.add_packet(kSecondUs, 0, 100, hops);
  run_tick(4000);
  EXPECT_EQ(get_manifest(0).drops().at(0).packet_count(), 1);
}

TEST_F(RouterTest, RotatesTheHashKeyAtTheNamedEpoch) {
  key_schedule_.set_next_key_id(2);
  key_schedule_.set_next_key_epoch(1);
  add_packets({1000, 5000}, 80);
  send_versions(0, {{1, kLowerHalf}});
  run_tick(8000);
  for (const uint32_t key_id : {1, 2}) {
    EXPECT_EQ(get_manifest(key_id - 1).hash_key_id(), key_id);
    EXPECT_GT(get_records(key_id - 1).size(), 20);
    for (const FlowRecord& record : get_records(key_id - 1)) {
      EXPECT_TRUE(is_in_lower_half(record, key_id));
    }
  }
}

TEST_F(RouterTest, SwitchesTheClassTableAtTheNamedEpochAndStopsEarlierVersions) {
  const HashRanges default_band = {{0, kHashesPerClass}};
  const HashRanges first_band = {{kHashesPerClass, 2 * kHashesPerClass}};
  add_packets({1000, 5000}, 10);
  send_class_table(5, 1);
  schedule_class_table(kEmptyClassTableId, 0, 1);
  send_versions(0, {{1, default_band}});
  schedule_class_table(5, 1, 2);
  send_versions(500, {{1, default_band}, {2, first_band}});
  run_tick(8000);
  EXPECT_EQ(get_manifest(0).class_table_id(), kEmptyClassTableId);
  EXPECT_EQ(get_records(0).size(), 10);
  EXPECT_EQ(get_manifest(1).class_table_id(), 5);
  EXPECT_EQ(get_records(1).size(), 8);
  for (const FlowRecord& record : get_records(1)) EXPECT_EQ(record.version, 2);
}

TEST_F(RouterTest, StatesADropWhileItLacksTheClassTable) {
  add_packets({1000, 3000}, 10);
  schedule_class_table(5, 0, 1);
  send_versions(0, {{1, {{0, kHashSpaceSize}}}});
  run_tick(2000);
  send_class_table(5, 1);
  run_tick(4000);
  ASSERT_EQ(get_manifest(0).drops_size(), 1);
  EXPECT_EQ(get_manifest(0).drops(0).packet_count(), 10);
  EXPECT_EQ(get_records(0).size(), 10);
}

TEST_F(RouterTest, HoldsAtMostTwoClassTables) {
  const auto list_table_ids = [&](int64_t time_ms) {
    run_tick(time_ms);
    return Numbers(reports_.back().class_table_ids().begin(),
                   reports_.back().class_table_ids().end());
  };
  schedule_class_table(5, 0, 1);
  send_versions(0, {{1, kLowerHalf}});
  run_tick(100);
  for (const uint64_t id : {5, 6, 7}) send_class_table(id, 1);
  EXPECT_EQ(list_table_ids(500), (Numbers{5, 7}));
  schedule_class_table(7, 1, 2);
  send_versions(600, {{2, kLowerHalf}});
  send_class_table(8, 1);
  EXPECT_EQ(list_table_ids(1000), (Numbers{5, 7}));
}

TEST_F(RouterTest, DefersAMissedRotationToTheNextEpoch) {
  send_versions(0, {{1, kLowerHalf}});
  key_schedule_.set_key_id(2);
  send_versions(1000, {{2, kLowerHalf}});
  run_tick(3900);
  EXPECT_EQ(reports_.back().newest_version(), 1);
  run_tick(8000);
  EXPECT_EQ(reports_.back().newest_version(), 2);
  EXPECT_EQ(get_periods(0), (std::vector<Numbers>{{1, 0, 4000}}));
  EXPECT_EQ(get_periods(1), (std::vector<Numbers>{{2, 4000, 8000}}));
  EXPECT_EQ(get_manifest(0).hash_key_id(), 1);
  EXPECT_EQ(get_manifest(1).hash_key_id(), 2);
}

TEST_F(RouterTest, AcceptsANewKeyOnceItIsInTheKeyFile) {
  key_schedule_.set_key_id(3);
  EXPECT_THROW(send_versions(0, {{1, {}}}), InputError);
  keys_[3] = {3};
  run_tick(4000);
  send_versions(4100, {{1, {}}});
  EXPECT_EQ(reports_.back().newest_version(), 1);
}

TEST_F(RouterTest, ABackwardClockStepLowersTheClaimOfOneEpoch) {
  send_versions(0, {{1, get_all_hashes()}});
  add_packets({3900});
  run_tick(4200);
  add_packets({3800, 4300});
  run_tick(3850);
  run_tick(12'000);
  EXPECT_EQ(get_part_packets(get_records(1).at(0)), Numbers{1});
  EXPECT_EQ(get_manifest(1).clock_error_us(), 360'000);
  EXPECT_EQ(get_manifest(1).drops_size(), 1);
  EXPECT_EQ(get_manifest(2).clock_error_us(), kTiming.clock_error_us);
}

TEST_F(RouterTest, AForwardClockStepLowersTheClaimOfEverySkippedEpoch) {
  clock_error_us_ = 8 * kSecondUs;
  run_tick(9000);
  clock_error_us_ = kTiming.clock_error_us;
  run_tick(16'000);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(get_manifest(index).clock_error_us(), 8'000'000);
  EXPECT_EQ(get_manifest(3).clock_error_us(), kTiming.clock_error_us);
}

TEST_F(RouterTest, ExportsNoManifestsForManyEpochsThatAClockStepSkips) {
  clock_error_us_ = 400 * kSecondUs;
  run_tick(401'000);
  clock_error_us_ = kTiming.clock_error_us;
  run_tick(402'000);
  EXPECT_EQ(epochs_.size(), 1);
}

TEST_F(RouterTest, AStepOfAYearIsSkippedForwardAndFatalBackward) {
  run_tick(int64_t{365} * 86'400'000);
  EXPECT_EQ(epochs_.size(), 1);
  EXPECT_THROW(run_tick(1000), Error);
}

}  // namespace
}  // namespace flowstitch::router
