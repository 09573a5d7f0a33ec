#include "router/node/manifest_builder.h"

#include <set>
#include <utility>

#include "common/batch/flow_fingerprint.h"
#include "common/protocol/format_versions.h"
#include "common/protocol/manifest.h"
#include "common/protocol/timing_bounds.h"

namespace flowstitch::router {
namespace {

constexpr size_t kMaxDropCount = 256;  // Further drops widen the last one.

void write_refusals(uint64_t priority_threshold, const Refusals& refusals, auto& message) {
  message.set_retained_share(static_cast<double>(priority_threshold) / kHashSpaceSize);
  message.set_refused_flow_count(std::llround(refusals.flow_count));
  message.set_refused_packet_count(refusals.packet_count);
  message.set_refused_byte_count(refusals.byte_count);
}

}  // namespace

void write_measurement(const TrafficMeter& meter, const RecordStore& records,
                       pb::EpochCheckpoint& checkpoint) {
  pb::Measurement& measurement = *checkpoint.mutable_manifest()->mutable_measurement();
  const auto& context_hops = checkpoint.context_hops();
  meter.write_measurement({context_hops.data(), static_cast<size_t>(context_hops.size())},
                          measurement);
  records.visit_slots([&](SlotIndex slot) {
    if (!meter.is_audited(records.get_hash(slot))) return;
    measurement.mutable_audit_list()->add_record_fingerprints(
        compute_flow_fingerprint(records.get_key(slot)));
  });
}

void write_link_readings(std::span<const LinkReading> links, pb::LinkReadings& readings) {
  for (const LinkReading& link : links) {
    pb::LinkReading& message = *readings.add_links();
    message.set_neighbor(link.neighbor);
    message.set_sent_packet_count(link.sent.packet_count);
    message.set_sent_byte_count(link.sent.byte_count);
    message.set_sent_compared_count(link.sent.compared_packet_count);
    message.set_received_packet_count(link.received.packet_count);
    message.set_received_byte_count(link.received.byte_count);
    message.set_received_compared_count(link.received.compared_packet_count);
  }
}

void write_overflow(const RecordStore& records, pb::Manifest& manifest) {
  const TableStatus& status = records.get_status();
  write_refusals(status.priority_threshold, status.refusals, manifest);
  for (pb::ClaimTerms& terms : *manifest.mutable_claims()->mutable_terms())
    terms.set_retained_share(std::min(terms.retained_share(), manifest.retained_share()));
  manifest.clear_flood_prefixes();
  for (const FloodStatus& flood : records.get_floods()) {
    if (flood.priority_threshold >= status.priority_threshold) continue;
    pb::FloodPrefix& message = *manifest.add_flood_prefixes();
    encode_flood_prefix(flood.flood.prefix, message);
    write_refusals(flood.priority_threshold, flood.refusals, message);
    manifest.set_retained_share(std::min(manifest.retained_share(), message.retained_share()));
  }
}

void ManifestBuilder::add_drop(const CaptureDrop& drop) {
  ++revision_;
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
  if (error_us <= clock_errors_us_[last_epoch]) return;
  clock_errors_us_[last_epoch] = error_us;
  ++revision_;
}

void ManifestBuilder::write_drops(Epoch epoch, pb::Manifest& manifest) const {
  const int64_t epoch_start_us = timing_.get_start_us(epoch);
  const int64_t epoch_end_us = timing_.get_end_us(epoch);
  for (const CaptureDrop& drop : drops_) {
    if (drop.begin_us >= epoch_end_us || drop.end_us <= epoch_start_us) continue;
    pb::DropPeriod& message = *manifest.add_drops();
    message.set_begin_us(std::max(drop.begin_us, epoch_start_us));
    message.set_end_us(std::min(drop.end_us, epoch_end_us));
    message.set_is_address_rewrite(drop.is_address_rewrite);
    message.set_packet_count(drop.packet_count);
  }
}

pb::Manifest ManifestBuilder::describe_epoch(Epoch epoch, const Sampler& sampler,
                                             const ClaimLedger& claims,
                                             uint32_t hash_key_id) const {
  pb::Manifest manifest = earlier_;
  manifest.set_format_version(kManifestFormatVersion);
  manifest.set_record_budget(record_budget_);
  manifest.set_hash_key_id(hash_key_id);
  manifest.set_first_pending_epoch(0);
  claims.write_claims(timing_.get_start_us(epoch), timing_.get_end_us(epoch), manifest);
  write_drops(epoch, manifest);
  write_overflow(sampler.get_table(), manifest);
  sampler.get_meter().write_settings(*manifest.mutable_measurement());

  int64_t clock_error_us = std::max(timing_.clock_error_us, earlier_.clock_error_us());
  for (const auto& entry : clock_errors_us_)
    clock_error_us = std::max(clock_error_us, entry.second);
  manifest.set_clock_error_us(clock_error_us);
  manifest.set_timing_bounds(pack_timing_bounds(timing_));

  const std::set<uint32_t> earlier_hops(earlier_.observed_hops().begin(),
                                        earlier_.observed_hops().end());
  sampler.visit_contexts([&](uint32_t hops, const ContextTraffic& traffic) {
    if (traffic.is_observed && !earlier_hops.contains(hops)) manifest.add_observed_hops(hops);
  });
  return manifest;
}

void ManifestBuilder::forget_epoch(Epoch epoch) {
  const int64_t epoch_end_us = timing_.get_end_us(epoch);
  std::erase_if(drops_, [&](const CaptureDrop& drop) { return drop.end_us <= epoch_end_us; });
  for (CaptureDrop& drop : drops_) {
    // The first epoch of a drop takes all of its packets.
    if (drop.begin_us < epoch_end_us) drop.packet_count = 0;
  }
  clock_errors_us_.erase(clock_errors_us_.begin(), clock_errors_us_.upper_bound(epoch));
  earlier_ = {};
  ++revision_;
}

}  // namespace flowstitch::router
