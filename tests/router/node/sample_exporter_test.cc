#include "router/node/sample_exporter.h"

#include <gtest/gtest.h>

namespace flowstitch::router {
namespace {

// Two drops overlap, one precedes the process, one outlasts the epoch, and one loses no packet.
TEST(SampleExporterTest, ObservedTimeExcludesCaptureDropsAndTheTimeBeforeTheStart) {
  constexpr Epoch kEpoch = 30'000'000;
  const Timing timing;
  const auto get_time_us = [&](int64_t second) {
    return timing.get_start_us(kEpoch) + second * kSecondUs;
  };
  std::vector<UploadObject> uploads;
  SampleExporter exporter(
      timing, 0, 1, get_time_us(5),
      [&](int64_t /*now_us*/, std::vector<UploadObject> objects) { uploads = std::move(objects); });
  TrafficMeter meter({.timing = timing}, 1);
  meter.start_epoch(get_time_us(0));
  pb::Manifest manifest;
  for (const auto& [begin, end] : {std::pair(12, 20), {10, 15}, {1, 6}, {58, 70}, {30, 40}}) {
    pb::DropPeriod& drop = *manifest.add_drops();
    drop.set_begin_us(get_time_us(begin));
    drop.set_end_us(get_time_us(end));
    drop.set_is_address_rewrite(begin == 30);
  }
  exporter.finish_epoch(get_time_us(60), kEpoch, meter, manifest, ShardLayout());
  exporter.upload_due_sample(get_time_us(60));
  ASSERT_EQ(uploads.size(), 1);
  EXPECT_EQ(get_sampled_epoch(uploads[0].object.id), kEpoch);
  EXPECT_EQ(decode_edge_sample(uploads[0].object.content.view()).observed_us, 42 * kSecondUs);
}

}  // namespace
}  // namespace flowstitch::router
