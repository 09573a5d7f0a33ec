// Runs routers in child processes on a simulated clock, and kills each with SIGKILL at a random
// instruction, while versions change, tables overflow, packets loop and epochs end.
#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <set>

#include "common/base/file.h"
#include "common/base/log.h"
#include "common/batch/batch_reader.h"
#include "common/batch/flow_fingerprint.h"
#include "common/protocol/manifest.h"
#include "common/protocol/range_table.h"
#include "router/node/router.h"
#include "tests/router/sampling/test_traffic.h"
#include "tests/support/killed_process.h"
#include "tests/support/temporary_directory.h"

namespace flowstitch::router {
namespace {

constexpr Timing kCrashTiming{.epoch_us = kSecondUs, .clock_error_us = 1000, .path_delay_us = 5000};
constexpr Epoch kCrashEpochCount = 24;
constexpr int64_t kCrashTickUs = 10'000;
constexpr int64_t kOutageUs = 20'000;
constexpr int64_t kPacketIntervalUs = 100;
constexpr int64_t kVersionIntervalUs = 300'000;
constexpr int64_t kRolloutUs = 100'000;
constexpr uint32_t kCrashBudget = 1000;
constexpr uint32_t kCrashFlowCount = 3000;
constexpr uint8_t kFirstPassTtl = 64;

// Every second epoch has too many flows for the budget.
uint32_t get_flow_at(int64_t time_us) {
  const uint64_t index = time_us / kPacketIntervalUs;
  const uint32_t flow_count = kCrashTiming.get_epoch(time_us) % 2 == 0 ? kCrashFlowCount : 1100;
  return FlowHash{static_cast<uint32_t>(index)}.mix_bits(0) % (index % 2 == 0 ? 100 : flow_count);
}

HashRanges get_version_ranges(uint32_t version) {
  const uint64_t begin = version % 2 * kHashSpaceSize / 2;
  return {{begin, begin + kHashSpaceSize / 2}};
}

// Every third flow passes the router twice.
size_t get_pass_count(uint32_t flow) { return flow % 3 == 0 ? 2 : 1; }

class LoopingSource : public PacketSource {
 public:
  LoopingSource() {
    for (uint32_t flow = 0; flow < kCrashFlowCount; ++flow) {
      for (const int ttl : {+kFirstPassTtl, kFirstPassTtl - 2}) {
        traffic_.add_packet(0, flow);
        traffic_.frames.back()[make_flow_key(flow).ip_version == 4 ? 8 : 7] = ttl;
      }
    }
  }

  size_t read_packets(std::span<Packet> packets, int64_t limit_us) override {
    size_t count = 0;
    for (; next_us < limit_us && count + 2 <= packets.size(); next_us += kPacketIntervalUs) {
      const uint32_t flow = get_flow_at(next_us);
      for (size_t pass = 0; pass < get_pass_count(flow); ++pass) {
        (packets[count++] = traffic_.packets[size_t{2} * flow + pass]).time_us = next_us;
      }
    }
    return count;
  }
  int64_t get_watermark_us() const override { return next_us; }
  std::vector<CaptureDrop> take_drops() override { return {}; }

  int64_t next_us = 0;

 private:
  TestTraffic traffic_;
};

// The parameter tells whether versions grant standby entries.
class CrashTest : public testing::TestWithParam<bool>, public Transport {
 protected:
  void send_message(NodeId /*destination*/, Message /*message*/) override {}
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }

  std::string get_object_path(Epoch epoch, ObjectKind kind, uint32_t sequence) const {
    return fmt::format("{}/{}-{}-{}", spool_.get_path(), epoch, static_cast<int>(kind), sequence);
  }

  void save_objects(int64_t /*now_us*/, const std::vector<UploadObject>& objects) const {
    for (const UploadObject& upload : objects) {
      const auto& [id, content] = upload.object;
      const std::string path = get_object_path(id.epoch, id.kind, id.sequence);
      if (std::filesystem::exists(path) && read_file(path) != content.view()) {
        throw Error("{} was exported with two contents", path);
      }
      write_file(path, content.view());
    }
  }

  static Message make_assignment(int64_t now_us, uint64_t incarnation) {
    const auto newest = static_cast<uint32_t>(2 + now_us / kVersionIntervalUs);
    const int64_t commit_us = now_us - now_us % kVersionIntervalUs;
    pb::Assignment assignment;
    assignment.set_router_incarnation(incarnation);
    assignment.mutable_hash_keys()->set_key_id(1);
    for (uint32_t version = newest - (now_us < commit_us + kRolloutUs); version <= newest;
         ++version) {
      pb::VersionRanges& message = *assignment.add_versions();
      message.set_version(version);
      message.set_cutover_us(commit_us + kRolloutUs / 2);
      if (GetParam())
        message.set_grant_from_us(std::max<int64_t>(commit_us - commit_us % kSecondUs, 1));
      *message.mutable_ranges() = encode_range_table(
          std::array{ContextRanges{unpack_hops(0, kTestHops), get_version_ranges(version)}});
    }
    return make_message(Channel::kControl, assignment);
  }

  // Runs in the child. `*clock_us_` is the time of the last complete tick.
  void run_router(int64_t kill_tick_us, int64_t kill_delay_ns) {
    const int64_t start_us = source_.next_us = *clock_us_;
    const RouterOptions options{
        .sampler = {.record_budget = kCrashBudget, .measurement = {.audit_level = 0}},
        .timing = kCrashTiming,
        .incarnation = static_cast<uint64_t>(start_us),
        .recovery_directory = recovery_.get_path()};
    RouterEnvironment environment{*this, source_,
                                  [] {
                                    return std::map<uint32_t, HashKey>{{1, kTestHashKey}};
                                  },
                                  std::bind_front(&CrashTest::save_objects, this)};
    environment.run_after_spooling = [](const std::function<void()>& task) { task(); };
    if (kill_tick_us == start_us) schedule_own_kill(kill_delay_ns);
    Router router(options, environment, start_us);
    for (int64_t now_us = start_us; now_us < kCrashTiming.get_end_us(kCrashEpochCount);
         now_us += kCrashTickUs) {
      if (now_us == kill_tick_us) schedule_own_kill(kill_delay_ns);
      router.handle_message(now_us, {Role::kController, 0},
                            make_assignment(now_us, options.incarnation));
      router.handle_tick(now_us);
      *clock_us_ = now_us;
    }
  }

  // Most kills near an epoch's end aim at the tick that closes the epoch or the one that exports
  // it.
  int64_t choose_kill_tick_us() {
    if (kCrashTiming.get_epoch(*clock_us_) == kCrashEpochCount) return INT64_MAX;
    const int64_t end_us = kCrashTiming.get_end_us(kCrashTiming.get_epoch(*clock_us_));
    const int64_t time_us = *clock_us_ + static_cast<int64_t>(random_() % 25) * kCrashTickUs;
    if (random_() % 4 == 0) return *clock_us_;  // During the recovery.
    return std::min(time_us, end_us + static_cast<int64_t>(random_() % 2) * kCrashTickUs);
  }

  std::map<FlowKey, uint64_t> read_first_pass_counts(Epoch epoch,
                                                     const pb::Manifest& manifest) const {
    std::map<FlowKey, uint64_t> counts;
    for (const pb::BatchReference& batch : manifest.batches()) {
      const std::string path = get_object_path(epoch, ObjectKind::kBatch, batch.sequence());
      for (const FlowRecord& record : decode_batch(read_file(path))) {
        EXPECT_TRUE(counts.try_emplace(record.key).second);
        EXPECT_NE(record.version, 0);
        EXPECT_TRUE(contains_hash(get_version_ranges(record.version),
                                  FlowHasher(kTestHashKey).hash_key(record.key).position));
        for (const RecordPart& part : record.parts) {
          if (part.ttl.max == kFirstPassTtl) counts[record.key] += part.packets;
        }
      }
    }
    return counts;
  }

  void check_counters(Epoch epoch, const pb::Manifest& manifest) {
    FlowHasher hasher(kTestHashKey);
    std::vector<uint64_t> sent_counts(kCrashFlowCount);
    std::vector<uint64_t> claimed_counts(kCrashFlowCount);
    const std::vector<Claim> claims = decode_claims(manifest);
    for (int64_t time_us = kCrashTiming.get_start_us(epoch);
         time_us < kCrashTiming.get_end_us(epoch); time_us += kPacketIntervalUs) {
      const uint32_t flow = get_flow_at(time_us);
      const FlowHash hash = hasher.hash_key(make_flow_key(flow));
      bool is_recording = false;
      bool is_owned = false;
      for (const pb::VersionPeriod& period : manifest.versions()) {
        if (time_us < period.begin_us() || time_us >= period.end_us()) continue;
        is_recording = true;
        is_owned = is_owned || contains_hash(get_version_ranges(period.version()), hash.position);
      }
      ASSERT_TRUE(is_recording || outage_ticks_.contains(time_us / kCrashTickUs)) << time_us;
      const auto claim = std::ranges::find_if(claims, [&](const Claim& entry) {
        return contains_hash({entry.range}, hash.position) && entry.begin_us <= time_us &&
               time_us < entry.end_us;
      });
      const bool is_claimed = claim != claims.end();
      ASSERT_TRUE(is_claimed == is_owned || (GetParam() && is_claimed && is_recording)) << time_us;
      granted_packet_count_ += is_claimed && !is_owned && claim->retained_share > 0;
      ++sent_counts[flow];
      claimed_counts[flow] += is_claimed && hash.priority < claim->retained_share * kHashSpaceSize;
    }
    std::map<FlowKey, uint64_t> counts = read_first_pass_counts(epoch, manifest);
    EXPECT_LE(counts.size(), kCrashBudget);
    for (uint32_t flow = 0; flow < kCrashFlowCount; ++flow) {
      const uint64_t count = counts[make_flow_key(flow)];
      ASSERT_GE(count, claimed_counts[flow]) << "flow " << flow;
      ASSERT_LE(count, sent_counts[flow]) << "flow " << flow;
    }
  }

  static void check_measurement(Epoch epoch, const pb::Manifest& manifest) {
    const pb::Measurement& measurement = manifest.measurement();
    const auto& fingerprints = measurement.audit_list().fingerprints();
    const std::set<uint64_t> sample(fingerprints.begin(), fingerprints.end());
    uint64_t sent_count = 0;
    uint64_t claimed_count = 0;
    for (int64_t time_us = kCrashTiming.get_start_us(epoch);
         time_us < kCrashTiming.get_end_us(epoch); time_us += kPacketIntervalUs) {
      const auto contains_time = [&](const auto& period) {
        return period.begin_us() <= time_us && time_us < period.end_us();
      };
      const uint32_t flow = get_flow_at(time_us);
      sent_count += get_pass_count(flow);
      const bool is_measured =
          contains_time(measurement) && std::ranges::none_of(manifest.drops(), contains_time);
      ASSERT_EQ(is_measured, std::ranges::any_of(manifest.versions(), contains_time)) << time_us;
      if (!is_measured) continue;
      claimed_count += get_pass_count(flow);
      ASSERT_TRUE(sample.contains(compute_flow_fingerprint(make_flow_key(flow)))) << time_us;
    }
    EXPECT_GE(measurement.contexts().at(0).packet_count(), claimed_count);
    EXPECT_LE(measurement.contexts(0).packet_count(), sent_count);
  }

  TemporaryDirectory recovery_{"/dev/shm"};
  TemporaryDirectory spool_{"/dev/shm"};
  LoopingSource source_;
  std::shared_ptr<std::atomic<int64_t>> clock_us_ = make_process_shared<std::atomic<int64_t>>();
  std::set<int64_t> outage_ticks_;
  std::mt19937 random_;
  uint64_t granted_packet_count_ = 0;  // Claimed for a time before the version arrived.
};

INSTANTIATE_TEST_SUITE_P(Standby, CrashTest, testing::Bool());

TEST_P(CrashTest, LosesOnlyTheOutagesAndKeepsEveryClaimAndTheBudget) {
  set_log_level(LogLevel::kError);
  while (true) {
    const int64_t kill_tick_us = choose_kill_tick_us();
    const double delay_ns = std::exp2(std::uniform_real_distribution<>(12, 21)(random_));
    const int status =
        run_in_child_process([&] { run_router(kill_tick_us, std::llround(delay_ns)); });
    if (status == 0) break;
    ASSERT_EQ(status, SIGKILL);
    for (int64_t tick = 0; tick <= kOutageUs / kCrashTickUs; ++tick) {
      outage_ticks_.insert(clock_us_->fetch_add(kCrashTickUs) / kCrashTickUs);
    }
  }
  ASSERT_GT(outage_ticks_.size(), kCrashEpochCount);
  size_t overflow_count = 0;
  for (Epoch epoch = 0; epoch < kCrashEpochCount; ++epoch) {
    SCOPED_TRACE(epoch);
    const auto manifest =
        decode_manifest(read_file(get_object_path(epoch, ObjectKind::kManifest, 0)));
    check_counters(epoch, manifest);
    check_measurement(epoch, manifest);
    overflow_count += manifest.retained_share() < 1;
  }
  EXPECT_GT(overflow_count, 0);
  EXPECT_EQ(granted_packet_count_ > 0, GetParam());
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(recovery_.get_path()), {}), 1);
}

}  // namespace
}  // namespace flowstitch::router
