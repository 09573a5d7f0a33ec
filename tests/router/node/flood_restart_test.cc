#include "tests/router/node/router_fixture.h"
#include "tests/router/sampling/flood_traffic.h"

namespace flowstitch::router {
namespace {

// Each epoch has 700 usual flows. From 2 s on, there is a flood of 20 flows per millisecond.
class FloodRestartTest : public RouterTest {
 protected:
  FloodRestartTest() {
    record_budget_ = 1000;
    restart_router(0, {});
  }

  void restart_router(int64_t time_ms, const StopRecord& previous_stop) {
    ++incarnation_;
    start_router(time_ms, previous_stop);
    send_versions(time_ms, {{1, get_all_hashes()}});
  }

  void run_traffic(int64_t begin_ms, int64_t end_ms) {
    for (int64_t time_ms = begin_ms; time_ms < end_ms; ++time_ms) {
      if (time_ms % 40 < 7) {
        source_.traffic.add_packet(time_ms * kMillisecondUs, usual_flow_count_ * 0x9E3779B1, 500);
        ++usual_flow_count_;
      }
      for (int count = time_ms < 2000 ? 0 : 20; count > 0; --count) add_flood_packet(time_ms);
      if (time_ms % 50 == 49) run_tick(time_ms + 1);
    }
  }

  // Of the last manifest, whose process must have been offered `usual_count` other flows.
  void expect_isolation(size_t usual_count) {
    const size_t index = epochs_.size() - 1;
    const pb::Manifest manifest = get_manifest(index);
    ASSERT_EQ(manifest.flood_prefixes_size(), 1);
    const pb::FloodPrefix& flood = manifest.flood_prefixes(0);
    EXPECT_EQ(decode_flood_prefix(flood), victim_);
    EXPECT_EQ(flood.retained_share(), manifest.retained_share());
    EXPECT_EQ(flood.refused_packet_count(), manifest.refused_packet_count());
    for (const Claim& claim : decode_claim_table(manifest.claims()))
      EXPECT_EQ(claim.retained_share, 1);

    std::set<FlowKey> keys;
    for (const FlowRecord& record : get_records(index)) keys.insert(record.key);
    EXPECT_EQ(
        std::ranges::count_if(keys, [&](const FlowKey& key) { return !victim_.matches_flow(key); }),
        usual_count);
    FlowHasher hasher(kTestHashKey);
    size_t claimed_count = 0;
    for (const auto& [time_us, key] : flood_flows_) {
      const bool is_claimed =
          std::ranges::any_of(manifest.versions(), [time_us = time_us](const auto& period) {
            return period.begin_us() <= time_us && time_us < period.end_us();
          });
      if (!is_claimed || hasher.hash_key(key).priority >= flood.retained_share() * kHashSpaceSize)
        continue;
      ++claimed_count;
      EXPECT_TRUE(keys.contains(key));
    }
    EXPECT_GT(claimed_count, 100);
  }

  const FloodPrefix victim_ = parse_flood_prefix("198.51.100.7", 32);

 private:
  void add_flood_packet(int64_t time_ms) {
    FlowKey key{.dst_addr = victim_.address, .protocol = IPPROTO_UDP};
    const auto source = static_cast<uint32_t>(flood_flows_.size() * 0x9E3779B1);
    memcpy(key.src_addr.data(), &source, sizeof(source));
    flood_flows_.emplace_back(time_ms * kMillisecondUs, key);
    const Frame& frame = source_.traffic.frames.emplace_back(build_ip_headers(key, 60));
    source_.traffic.packets.push_back({time_ms * kMillisecondUs, frame.data(),
                                       static_cast<uint16_t>(frame.size()), kLinkTypeRawIp, 1, 2});
  }

  uint32_t usual_flow_count_ = 0;
  std::vector<std::pair<int64_t, FlowKey>> flood_flows_;
};

TEST_F(FloodRestartTest, ManifestAndLoadReportStateTheFloodApart) {
  run_traffic(0, 3900);
  const auto report =
      std::ranges::find_if(reports_.rbegin(), reports_.rend(), &pb::RouterReport::has_load);
  const pb::RouterLoad& load = report->load();
  EXPECT_EQ(load.retained_share(), 1);
  EXPECT_NEAR(load.record_count(), 680, 20);
  EXPECT_NEAR(load.flood_record_count(), 310, 30);
  EXPECT_NEAR(load.new_flow_counts().at(0), 680, 30);
  EXPECT_NEAR(load.flood_flow_count(), 37'500, 3000);
  run_traffic(3900, 4000);
  expect_isolation(700);
}

TEST_F(FloodRestartTest, LoadReportCountsNoEvictedFloodFlowAsOptional) {
  run_traffic(0, 1000);
  send_versions(1000, {{2, kLowerHalf, 1000}});
  run_traffic(1000, 3900);
  const auto report =
      std::ranges::find_if(reports_.rbegin(), reports_.rend(), &pb::RouterReport::has_load);
  EXPECT_NEAR(report->load().record_count(), 175 + 507 / 2.0, 40);
}

TEST_F(FloodRestartTest, ResumedEpochKeepsTheFloodAndItsShare) {
  run_traffic(0, 3000);
  restart_router(3200, {});
  run_traffic(3200, 4000);
  expect_isolation(665);
}

TEST_F(FloodRestartTest, RecoveredEpochAndTheNextProcessKeepTheFlood) {
  run_traffic(0, 3000);
  restart_router(8000, {});
  run_tick(8050);
  expect_isolation(525);
  run_traffic(8080, 16'000);
  expect_isolation(700);
}

TEST_F(FloodRestartTest, StopRecordPassesTheFloodToTheNextProcess) {
  run_traffic(0, 3000);
  router_->stop_recording(3000 * kMillisecondUs);
  const TemporaryDirectory directory;
  StopRecordFile file(directory.get_path(), "");
  file.save_record(stop_record_);
  restart_router(5000, file.load_record());
  run_traffic(5000, 12'000);
  expect_isolation(700);
}

}  // namespace
}  // namespace flowstitch::router
