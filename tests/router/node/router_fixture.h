// A router with a packet queue, a controller and a spool that the test drives.
#pragma once

#include <gtest/gtest.h>

#include <thread>
#include <utility>

#include "common/base/log.h"
#include "common/batch/batch_reader.h"
#include "common/batch/shard.h"
#include "common/protocol/manifest.h"
#include "common/protocol/range_table.h"
#include "router/node/epoch_recovery.h"
#include "router/node/router.h"
#include "tests/router/sampling/test_traffic.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {

inline constexpr Timing kTiming{
    .epoch_us = 4 * kSecondUs, .clock_error_us = 10'000, .path_delay_us = 0};
inline constexpr uint64_t kIncarnation = 77;
inline constexpr uint16_t kShardCount = 2;
inline const HashRanges kLowerHalf = {{0, kHashSpaceSize / 2}};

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
  bool is_congested() const override { return has_backlog; }
  bool has_port_counters() const override { return is_live; }
  std::optional<std::vector<LinkReading>> take_link_readings() override { return links; }
  std::optional<std::vector<std::string>> get_local_tunnel_endpoints() const override {
    return is_live ? std::optional(endpoints) : std::nullopt;
  }
  const TranslatedPrefixes* get_translated_prefixes() const override { return &prefixes; }

  bool is_live = false;
  bool has_backlog = false;
  std::optional<std::vector<LinkReading>> links;
  std::vector<std::string> endpoints;
  TranslatedPrefixes prefixes;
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
    uint32_t next_key_version = 0;
    int64_t grant_from_ms = 0;
    HashRanges ungranted_ranges;
    HashRanges large_flow_ranges;
  };

  RouterTest() {
    set_log_level(LogLevel::kOff);
    start_router(0, {});
  }

  // Ends the previous router as a crash would.
  void start_router(int64_t time_ms, const StopRecord& previous_stop) {
    const RouterOptions options{.sampler = {.record_budget = record_budget_,
                                            .max_context_count = 2,
                                            .measurement = {.audit_level = audit_level_}},
                                .timing = kTiming,
                                .incarnation = incarnation_,
                                .shards = kShardCount,
                                .previous_stop = previous_stop,
                                .recovery_directory = recovery_directory_.get_path(),
                                .uses_encoder_thread = uses_encoder_thread_,
                                .holds_standby = holds_standby_};
    const RouterEnvironment environment{
        *this,
        source_,
        [this] { return keys_; },
        [this](int64_t /*now_us*/, auto objects) { epochs_.push_back(std::move(objects)); },
        [this] { return clock_error_us_; },
        {},
        [this](const StopRecord& record) { stop_record_ = record; },
        [this](const auto& task) {
          if (is_spool_writable_) task();
        },
        {},
        [this] { return first_pending_epoch_; },
        chain_};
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
                     std::optional<uint64_t> incarnation = {}, Role role = Role::kController) {
    pb::Assignment assignment;
    assignment.set_router_incarnation(incarnation.value_or(incarnation_));
    assignment.set_deactivation_us(deactivation_ms_ * kMillisecondUs);
    assignment.mutable_hash_keys()->set_key_id(1);
    assignment.mutable_hash_keys()->MergeFrom(key_schedule_);
    for (const Version& version : versions) {
      pb::VersionRanges& message = *assignment.add_versions();
      message.set_version(version.number);
      message.set_cutover_us(version.cutover_ms * kMillisecondUs);
      message.set_next_key_version(version.next_key_version);
      message.set_grant_from_us(version.grant_from_ms * kMillisecondUs);
      std::vector<ContextRanges> contexts = {{unpack_hops(0, kTestHops), version.ranges}};
      if (owns_local_flows_) contexts.push_back({{.router = 0}, get_all_hashes()});
      *message.mutable_ranges() = encode_range_table(contexts);
      contexts = {{unpack_hops(0, kTestHops), version.ungranted_ranges}};
      *message.mutable_ungranted_ranges() = encode_range_table(contexts);
      contexts = {{unpack_hops(0, kTestHops), version.large_flow_ranges}};
      *message.mutable_large_flow_ranges() = encode_range_table(contexts);
    }
    router_->handle_message(time_ms * kMillisecondUs, {role, 0},
                            make_message(Channel::kControl, assignment));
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
    return decode_manifest(epochs_.at(index).back().object.content.view());
  }

  // Version, begin and end of each period.
  std::vector<Numbers> get_periods(size_t index) const {
    std::vector<Numbers> periods;
    const pb::Manifest manifest = get_manifest(index);
    for (const pb::VersionPeriod& period : manifest.versions()) {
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

  HashRanges get_evicted_ranges(size_t index) const { return get_claimed_ranges(index, 0); }

  HashRanges get_claimed_ranges(size_t index, double retained_share) const {
    HashRanges ranges;
    for (const Claim& claim : decode_claims(get_manifest(index))) {
      if (claim.retained_share == retained_share) ranges.push_back(claim.range);
    }
    return normalize_ranges(ranges);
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
  bool holds_standby_ = true;
  uint32_t audit_level_ = MeasurementOptions().audit_level;
  bool owns_local_flows_ = false;
  bool is_spool_writable_ = true;
  QueueSource source_;
  std::map<uint32_t, HashKey> keys_ = {{1, kTestHashKey}, {2, {2}}};
  pb::HashKeySchedule key_schedule_;
  int64_t deactivation_ms_ = 0;
  int64_t clock_error_us_ = kTiming.clock_error_us;
  std::vector<pb::RouterReport> reports_;
  size_t version_request_count_ = 0;
  std::vector<std::vector<UploadObject>> epochs_;
  Epoch first_pending_epoch_ = 0;
  StopRecord stop_record_;
  ManifestChain* chain_ = nullptr;
  uint64_t incarnation_ = kIncarnation;
  std::optional<Router> router_;
};

}  // namespace flowstitch::router
