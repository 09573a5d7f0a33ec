#include "router/node/manifest_builder.h"

#include <utility>

#include "common/batch/flow_fingerprint.h"
#include "common/protocol/format_versions.h"
#include "common/protocol/range_table.h"

namespace flowstitch::router {
namespace {

constexpr size_t kMaxDropCount = 256;  // Further drops widen the last one.

pb::RangeTable encode_ranges(const RangesByHops& ranges_by_hops) {
  std::vector<ContextRanges> contexts;
  for (const auto& [hops, ranges] : ranges_by_hops) {
    contexts.push_back({unpack_hops(kNoRouter, hops), ranges});
  }
  return encode_range_table(contexts);
}

void write_measurement(const Sampler& sampler, pb::Measurement& measurement) {
  std::vector<uint32_t> context_hops;
  sampler.visit_contexts(
      [&](uint32_t hops, const ContextTraffic& /*traffic*/) { context_hops.push_back(hops); });
  const TrafficMeter& meter = sampler.get_meter();
  meter.write_measurement(context_hops, measurement);
  const FlowTable& table = sampler.get_table();
  table.visit_slots([&](SlotIndex slot) {
    if (!meter.is_audited(table.get_hash(slot))) return;
    measurement.mutable_audit_list()->add_record_fingerprints(
        compute_flow_fingerprint(table.get_key(slot)));
  });
}

}  // namespace

void ManifestBuilder::begin_period(int64_t time_us, RouterVersionPointer version) {
  if (periods_.empty()) recording_since_us_ = time_us;
  const uint32_t number = version->number;
  periods_[number] = {std::move(version), time_us};
}

void ManifestBuilder::end_all_periods(int64_t time_us) {
  for (auto& [number, period] : periods_) period.end_us = std::min(period.end_us, time_us);
}

void ManifestBuilder::add_drop(const CaptureDrop& drop) {
  if (drops_.size() < kMaxDropCount) {
    drops_.push_back(drop);
    return;
  }
  CaptureDrop& last = drops_.back();
  last = {std::min(last.begin_us, drop.begin_us), std::max(last.end_us, drop.end_us),
          last.packet_count + drop.packet_count,
          last.is_address_rewrite && drop.is_address_rewrite};
}

void ManifestBuilder::add_clock_error(Epoch last_epoch, int64_t error_us) {
  clock_errors_us_[last_epoch] = std::max(clock_errors_us_[last_epoch], error_us);
}

void ManifestBuilder::write_periods(Epoch epoch, pb::Manifest& manifest) {
  const int64_t epoch_end_us = timing_.get_end_us(epoch);
  for (const auto& [number, period] : periods_) {
    const int64_t begin_us = std::max(period.begin_us, timing_.get_start_us(epoch));
    const int64_t end_us = std::min(period.end_us, epoch_end_us);
    if (begin_us >= end_us) continue;
    pb::RecordingPeriod& message = *manifest.add_periods();
    message.set_version(number);
    message.set_begin_us(begin_us);
    message.set_end_us(end_us);
    *message.mutable_ranges() = encode_ranges(period.version->ranges);
  }
  std::erase_if(periods_, [&](const auto& entry) { return entry.second.end_us <= epoch_end_us; });
}

void ManifestBuilder::write_drops(Epoch epoch, pb::Manifest& manifest) {
  const int64_t epoch_start_us = timing_.get_start_us(epoch);
  const int64_t epoch_end_us = timing_.get_end_us(epoch);
  for (CaptureDrop& drop : drops_) {
    if (drop.begin_us >= epoch_end_us || drop.end_us <= epoch_start_us) continue;
    pb::DropPeriod& message = *manifest.add_drops();
    message.set_begin_us(std::max(drop.begin_us, epoch_start_us));
    message.set_end_us(std::min(drop.end_us, epoch_end_us));
    message.set_is_address_rewrite(drop.is_address_rewrite);
    // The first epoch of a drop takes all of its packets.
    message.set_packet_count(std::exchange(drop.packet_count, 0));
  }
  std::erase_if(drops_, [&](const CaptureDrop& drop) { return drop.end_us <= epoch_end_us; });
}

pb::Manifest ManifestBuilder::finish_epoch(Epoch epoch, const Sampler& sampler,
                                           uint32_t hash_key_id) {
  pb::Manifest manifest;
  manifest.set_format_version(kManifestFormatVersion);
  manifest.set_record_budget(record_budget_);
  manifest.set_hash_key_id(hash_key_id);
  manifest.set_recording_since_us(recording_since_us_);
  write_periods(epoch, manifest);
  write_drops(epoch, manifest);

  int64_t clock_error_us = timing_.clock_error_us;
  for (const auto& entry : clock_errors_us_)
    clock_error_us = std::max(clock_error_us, entry.second);
  clock_errors_us_.erase(clock_errors_us_.begin(), clock_errors_us_.upper_bound(epoch));
  manifest.set_clock_error_us(clock_error_us);

  const Refusals& refusals = sampler.get_refusals();
  manifest.set_retained_share(sampler.get_retained_share());
  manifest.set_refused_flow_count(std::llround(refusals.flow_count));
  manifest.set_refused_packet_count(refusals.packet_count);
  manifest.set_refused_byte_count(refusals.byte_count);
  sampler.visit_contexts([&](uint32_t hops, const ContextTraffic& traffic) {
    if (traffic.is_observed) manifest.add_observed_hops(hops);
  });
  write_measurement(sampler, *manifest.mutable_measurement());
  return manifest;
}

}  // namespace flowstitch::router
