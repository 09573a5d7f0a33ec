#include "router/node/sample_exporter.h"

#include <algorithm>
#include <utility>

#include "common/batch/numeric_key.h"

namespace flowstitch::router {
namespace {

// The uploads of 1,000 routers take a sixth of an epoch.
constexpr int64_t kUploadSlotCount = 1000;
constexpr int64_t kSlotsPerEpoch = 6 * kUploadSlotCount;

// The part of [begin_us, end_us) in which no packet was dropped.
int64_t measure_observed_us(int64_t begin_us, int64_t end_us, const pb::Manifest& manifest) {
  std::vector<std::pair<int64_t, int64_t>> drops = {{end_us, end_us}};
  for (const pb::DropPeriod& drop : manifest.drops()) {
    if (!drop.is_address_rewrite())
      drops.emplace_back(std::min(drop.begin_us(), end_us), drop.end_us());
  }
  std::ranges::sort(drops);
  int64_t observed_us = 0;
  for (const auto& [drop_begin_us, drop_end_us] : drops) {
    observed_us += std::max<int64_t>(drop_begin_us - begin_us, 0);
    begin_us = std::max(begin_us, drop_end_us);
  }
  return observed_us;
}

}  // namespace

SampleExporter::SampleExporter(const Timing& timing, RouterId router, uint64_t incarnation,
                               int64_t start_us, UploadHandler handle_upload)
    : timing_(timing),
      router_(router),
      incarnation_(incarnation),
      start_us_(start_us),
      handle_upload_(std::move(handle_upload)),
      sampler_(timing, mix_hash(mix_hash(incarnation, 0), router)) {}

void SampleExporter::finish_epoch(int64_t now_us, Epoch epoch, const TrafficMeter& meter,
                                  const pb::Manifest& manifest, const ShardLayout& shards) {
  if (!handle_upload_) return;
  upload_sample(now_us);
  pb::Measurement settings;
  meter.write_settings(settings);
  EdgeSample sample = sampler_.take_sample();
  sample.port_names = read_measurement_options(timing_, settings).port_names;
  // The measurement of a resumed epoch begins with the earlier process, whose sample is lost.
  sample.observed_us =
      measure_observed_us(std::max(settings.begin_us(), start_us_), settings.end_us(), manifest);
  const uint32_t sequence = settings.end_us() == timing_.get_end_us(epoch) ? 1 : 0;
  waiting_sample_ = {
      .object = {{epoch + sequence, ObjectKind::kEdgeSample, router_, incarnation_, sequence},
                 SharedBytes(encode_edge_sample(std::move(sample)))},
      .shard = get_sample_shard(shards, epoch)};
}

void SampleExporter::upload_due_sample(int64_t now_us) {
  const int64_t delay_us = (router_ % kUploadSlotCount) * timing_.epoch_us / kSlotsPerEpoch;
  if (waiting_sample_ &&
      now_us >= timing_.get_start_us(waiting_sample_->object.id.epoch) + delay_us)
    upload_sample(now_us);
}

void SampleExporter::upload_sample(int64_t now_us) {
  if (auto sample = std::exchange(waiting_sample_, {}))
    handle_upload_(now_us, {*std::move(sample)});
}

}  // namespace flowstitch::router
