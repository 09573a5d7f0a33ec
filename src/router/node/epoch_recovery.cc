#include "router/node/epoch_recovery.h"

#include <algorithm>
#include <filesystem>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/protocol/manifest.h"
#include "router/node/manifest_builder.h"

namespace flowstitch::router {
namespace {

template <typename Period>
void end_periods_at(int64_t time_us, google::protobuf::RepeatedPtrField<Period>& periods) {
  for (int index = periods.size(); index-- > 0;) {
    Period& period = periods[index];
    period.set_end_us(std::min(period.end_us(), time_us));
    if (period.begin_us() >= time_us) periods.DeleteSubrange(index, 1);
  }
}

void end_claims_at(int64_t time_us, pb::ClaimTable& table) {
  std::vector<Claim> claims = decode_claim_table(table);
  std::erase_if(claims, [&](const Claim& claim) { return claim.begin_us >= time_us; });
  for (Claim& claim : claims) claim.end_us = std::min(claim.end_us, time_us);
  table = encode_claim_table(normalize_claims(std::move(claims)));
}

void recover_measurement(const Timing& timing, EpochState& state) {
  const pb::Measurement& settings = state.checkpoint.manifest().measurement();
  TrafficMeter meter(read_measurement_options(timing, settings), 0);
  meter.resume_epoch(timing.get_start_us(state.checkpoint.epoch()), state.files.get_meter_path(),
                     state.checkpoint.context_hops_size());
  meter.set_process_start(settings.begin_us());
  meter.set_process_end(state.records->get_status().processed_us);
  write_measurement(meter, *state.records, state.checkpoint);
}

// Throws Error.
EpochState load_epoch(const Timing& timing, const EpochFiles& files) {
  EpochState state{files.load_checkpoint(), files};
  pb::Manifest& manifest = *state.checkpoint.mutable_manifest();
  for (const pb::BatchReference& batch : manifest.batches()) {
    state.batches.push_back(files.load_batch(batch.sequence()));
  }
  const bool is_closed = state.checkpoint.is_closed();
  if (is_closed && state.checkpoint.unencoded_slot_count() == 0) return state;

  state.records.emplace(files.get_table_path(), state.checkpoint.context_hops_size());
  if (is_closed) {
    state.records->release_slots_from(state.checkpoint.unencoded_slot_count());
    return state;
  }
  const TableStatus& status = state.records->get_status();
  upgrade_manifest(manifest);
  withdraw_evicted_ranges(decode_ranges(state.checkpoint.evicted_ranges()), manifest);
  state.checkpoint.clear_evicted_ranges();
  end_claims_at(status.processed_us, *manifest.mutable_claims());
  end_periods_at(status.processed_us, *manifest.mutable_versions());
  end_periods_at(status.processed_us, *manifest.mutable_drops());
  write_overflow(*state.records, manifest);
  recover_measurement(timing, state);
  return state;
}

}  // namespace

std::vector<EpochState> recover_epochs(const Timing& timing,
                                       const std::string& recovery_directory) {
  std::vector<EpochState> epochs;
  if (recovery_directory.empty()) return epochs;
  for (const auto& entry : std::filesystem::directory_iterator(recovery_directory)) {
    if (!entry.is_directory()) continue;
    EpochFiles files(entry.path());
    try {
      EpochState state = load_epoch(timing, files);
      if (state.checkpoint.is_closed() || state.checkpoint.manifest().versions_size() > 0) {
        epochs.push_back(std::move(state));
        continue;
      }
    } catch (const Error& error) {
      log_warning("cannot recover {}: {}", entry.path().string(), error.what());
    }
    files.remove_all();
  }
  std::ranges::sort(epochs, {}, [](const EpochState& state) {
    return std::pair(state.checkpoint.epoch(), state.checkpoint.incarnation());
  });
  return epochs;
}

void add_uncounted_port_readings(pb::EpochCheckpoint& checkpoint) {
  if (checkpoint.is_closed()) return;  // Its manifest may have been uploaded.
  pb::Manifest& manifest = *checkpoint.mutable_manifest();
  for (const pb::PortMeasurement& port : manifest.measurement().ports()) {
    pb::PortReading& reading = *manifest.add_port_readings();
    reading.set_begin_us(manifest.measurement().begin_us());
    reading.set_end_us(manifest.measurement().end_us());
    *reading.mutable_counts() = port;
    reading.mutable_counts()->clear_egress_packet_count();
    reading.mutable_counts()->clear_egress_byte_count();
  }
}

}  // namespace flowstitch::router
