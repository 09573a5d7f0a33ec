#include "router/node/router.h"

#include <algorithm>
#include <utility>

#include "common/base/heap.h"
#include "common/base/invariant.h"
#include "common/base/log.h"
#include "common/clock/admitted_clock.h"
#include "common/protocol/control.h"
#include "common/protocol/manifest.h"
#include "router/node/epoch_recovery.h"

namespace flowstitch::router {
namespace {

constexpr uint32_t kLargeTableRecordCount = 100'000;

NumberedHashKey get_newest_key(const std::map<uint32_t, HashKey>& hash_keys) {
  if (hash_keys.empty()) throw InputError("hash.keys holds no key");
  return {hash_keys.rbegin()->first, hash_keys.rbegin()->second};
}

RecorderOptions make_recorder_options(const RouterOptions& options, const PacketSource& source,
                                      EdgeSampler* edge_sampler) {
  SamplerOptions sampler = options.sampler;
  sampler.edge_sampler = edge_sampler;
  sampler.measurement.timing = options.timing;
  sampler.measurement.port_names = source.get_port_names();
  return {sampler, options.timing, options.incarnation, options.recovery_directory,
          options.holds_standby};
}

// `reset-clock` leaves those of a crashed process. Exporting one would add the traffic of a wrong
// time to that of the true epoch.
void discard_future_epochs(const Timing& timing, int64_t now_us, std::vector<EpochState>& epochs) {
  // An earlier process may have had a clock that was ahead, but agreed with this one.
  const Epoch last_epoch = timing.get_epoch(now_us + get_clock_tolerance_us(timing));
  for (; !epochs.empty() && epochs.back().checkpoint.epoch() > last_epoch; epochs.pop_back()) {
    log_warning("discarding epoch {} of the previous process, because it has not begun",
                epochs.back().checkpoint.epoch());
    epochs.back().files.remove_all();
  }
}

// In epochs. A new process has no history, so it would take a flood in progress for usual traffic.
constexpr Epoch kMaxInheritedFloodAge = 60;

std::vector<Flood> list_floods(const RecordStore& records) {
  std::vector<Flood> floods;
  for (const FloodStatus& status : records.get_floods()) floods.push_back(status.flood);
  return floods;
}

}  // namespace

Router::Router(const RouterOptions& options, RouterEnvironment environment, int64_t now_us)
    : options_(options),
      environment_(std::move(environment)),
      hash_keys_(environment_.load_hash_keys()),
      exporter_({options.sampler.router, options.timing, options.shard_seed, options.shards},
                options.uses_encoder_thread, std::bind_front(&Router::finish_manifest, this),
                std::bind_front(&Router::upload_epoch, this)),
      sample_exporter_(options.timing, options.sampler.router, options.incarnation, now_us,
                       environment_.handle_edge_sample),
      recorder_(make_recorder_options(options, environment_.source, sample_exporter_.get_sampler()),
                environment_.source, exporter_, std::bind_front(&Router::finish_epoch, this)),
      now_us_(now_us),
      clock_error_us_(options.timing.clock_error_us),
      next_report_us_(now_us) {
  exporter_.set_manifest_handler(environment_.complete_manifest);
  const auto handle_early_batch = [this](UploadObject batch) {
    if (environment_.handle_early_batch) environment_.handle_early_batch(now_us_, std::move(batch));
  };
  exporter_.set_stream_handlers({handle_early_batch, environment_.request_tick});
  endpoints_.recover_list(options.recovery_directory, environment_.source);
  recover_and_start(now_us);
  // An earlier process may have exported any epoch that has ended in true time, with a full budget.
  check_clock(now_us);
  first_epoch_ = options.timing.get_epoch(
      now_us + std::min(clock_error_us_, options.timing.epoch_us) + options.timing.clock_error_us);
}

void Router::recover_and_start(int64_t now_us) {
  const Epoch epoch = options_.timing.get_epoch(now_us);
  std::vector<EpochState> recovered = recover_epochs(options_.timing, options_.recovery_directory);
  discard_future_epochs(options_.timing, now_us, recovered);
  std::optional<RouterAssignment> assignment;
  if (!recovered.empty()) assignment = restore_assignment(recovered.back(), epoch);
  const NumberedHashKey key = assignment ? assignment->get_key(epoch) : get_newest_key(hash_keys_);
  StopRecord& stop = options_.previous_stop;
  if (stop.epoch + kMaxInheritedFloodAge < epoch) stop.floods.clear();
  if (!recovered.empty() && !recovered.back().checkpoint.is_closed())
    stop.floods = list_floods(*recovered.back().records);
  std::optional<EpochState> resumed;
  if (assignment && can_resume(recovered.back(), key.id, now_us)) {
    resumed = std::move(recovered.back());
    recovered.pop_back();
    endpoints_.resume_epoch(resumed->checkpoint.manifest().key_changes(), now_us);
    log_info("resuming epoch {} with {} records", epoch, resumed->records->get_record_count());
  }
  if (environment_.chain != nullptr)
    environment_.chain->set_previous_stop_epoch(options_.previous_stop.epoch);
  for (EpochState& state : recovered) {
    if (environment_.source.has_port_counters()) add_uncounted_port_readings(state.checkpoint);
    const Epoch closed_epoch = state.checkpoint.epoch();
    const uint32_t record_count = exporter_.add_recovered_epoch(std::move(state));
    log_info("recovered {} records of epoch {}", record_count, closed_epoch);
    if (closed_epoch == epoch) add_to_stop_record(epoch, record_count);
  }
  if (environment_.chain != nullptr)
    environment_.chain->start_process(epoch, resumed ? &resumed->checkpoint : nullptr);
  save_key_changes();
  recorder_.start_measuring(now_us, assignment.value_or(RouterAssignment{.key = key}),
                            std::move(resumed));
  recorder_.inherit_floods(stop.floods);
  recorder_.withhold_budget(options_.previous_stop.get_record_count(epoch));
  if (assignment) adopt_assignment(now_us, std::move(*assignment));
}

// A process that has all the state of its predecessor acts as that one would after a pause: it
// records under the versions that it holds until a message replaces them.
std::optional<RouterAssignment> Router::restore_assignment(const EpochState& state,
                                                           Epoch epoch) const {
  const pb::EpochCheckpoint& checkpoint = state.checkpoint;
  const bool is_recent = checkpoint.epoch() == epoch || checkpoint.epoch() + 1 == epoch;
  if (checkpoint.is_closed() || !is_recent) return std::nullopt;
  try {
    return join_assignment({}, checkpoint.assignment(), hash_keys_);
  } catch (const InputError& error) {
    log_warning("cannot restore the assignment of the previous process: {}", error.what());
    return std::nullopt;
  }
}

bool Router::can_resume(const EpochState& state, uint32_t hash_key_id, int64_t now_us) const {
  const pb::EpochCheckpoint& checkpoint = state.checkpoint;
  if (checkpoint.is_closed() || checkpoint.epoch() != options_.timing.get_epoch(now_us))
    return false;
  const MeasurementOptions measurement =
      read_measurement_options(options_.timing, checkpoint.manifest().measurement());
  const bool has_same_configuration =
      measurement.audit_level == options_.sampler.measurement.audit_level &&
      measurement.port_names == environment_.source.get_port_names() &&
      state.records->get_capacity() == options_.sampler.record_budget &&
      checkpoint.context_hops_size() <= options_.sampler.max_context_count &&
      checkpoint.manifest().hash_key_id() == hash_key_id;
  return has_same_configuration && state.records->get_status().processed_us <= now_us;
}

void Router::add_to_stop_record(Epoch epoch, uint32_t record_count) {
  StopRecord& record = options_.previous_stop;
  record = {epoch, record.get_record_count(epoch) + record_count, std::move(record.floods)};
  if (environment_.save_stop_record) environment_.save_stop_record(record);
}

void Router::handle_message(int64_t now_us, NodeId source, const Message& message) {
  if (message.channel != Channel::kControl && message.channel != Channel::kVersion) return;
  if (source.role !=
      (message.channel == Channel::kControl ? Role::kController : Role::kCollector)) {
    throw InputError("the sender's role may not send an assignment on this channel");
  }
  auto received = parse_proto<pb::Assignment>(message.header.view());
  if (received.router_incarnation() != options_.incarnation) return;
  if (received.has_tunnel_endpoints()) {
    endpoints_.apply_list(received.tunnel_endpoints(), environment_.source);
    return save_key_changes();
  }

  check_clock(now_us);
  if (received.has_clock_probe()) return answer_clock_probe(source, received.clock_probe());
  if (options_.timing.get_epoch(now_us_) < first_epoch_) return;
  adopt_deferred_assignment();
  const Epoch epoch = options_.timing.get_epoch(now_us_);
  // A process that has recorded nothing does not need a key that has been replaced.
  if (assignment_.versions.empty()) {
    *received.mutable_hash_keys() = omit_former_key(received.hash_keys(), epoch);
  }
  RouterAssignment joined =
      join_assignment(deferred_ ? deferred_->assignment : assignment_, received, hash_keys_);
  is_confirmed_ = true;
  if (!assignment_.versions.empty() && joined.get_key(epoch) != assignment_.get_key(epoch)) {
    deferred_ = {options_.timing.get_end_us(epoch), std::move(joined)};
  } else {
    adopt_assignment(now_us_, std::move(joined));
  }
}

void Router::handle_tick(int64_t now_us) {
  check_clock(now_us);
  adopt_deferred_assignment();
  recorder_.process_packets(now_us);
  save_key_changes();
  peak_queue_share_ = std::max(peak_queue_share_, environment_.source.take_peak_queue_share());
  // With a clock beyond its bound, an epoch is uploaded only once it has ended in true time, so
  // that a process that starts later with an empty data directory cannot record in it again.
  sample_exporter_.upload_due_sample(now_us);
  exporter_.upload_ended_epochs(now_us + options_.timing.clock_error_us -
                                std::min(clock_error_us_, options_.timing.epoch_us));

  const int64_t interval_us = get_report_interval_us(options_.timing);
  if (now_us < next_report_us_) return;
  next_report_us_ = std::max(next_report_us_ + interval_us, now_us + interval_us / 2);
  send_report(true);
  if (recorder_.get_sampler().get_record_count() > kLargeTableRecordCount) trim_heap(0);
  if (!is_confirmed_) request_version();
}

void Router::apply_options(const RouterOptions& options) {
  options_.controller_count = options.controller_count;
  options_.shards = options.shards;
  exporter_.set_shards(options.shards);
  recorder_.set_next_record_budget(options.sampler.record_budget);
}

void Router::stop_recording(int64_t now_us) {
  handle_tick(now_us);
  const uint32_t record_count = recorder_.get_sampler().get_record_count();
  options_.previous_stop.floods = list_floods(recorder_.get_sampler().get_table());
  recorder_.stop_recording();
  add_to_stop_record(options_.timing.get_epoch(recorder_.get_processed_us()), record_count);
  sample_exporter_.upload_sample(now_us);
  exporter_.upload_all_epochs();
}

bool Router::is_drained() const {
  return !assignment_.versions.empty() &&
         std::ranges::all_of(assignment_.versions.back()->ranges,
                             [](const auto& entry) { return entry.second.empty(); });
}

void Router::check_clock(int64_t now_us) {
  CHECK_INVARIANT(now_us >= now_us_, "the time goes back from {} to {} us", now_us_, now_us);
  now_us_ = now_us;
  const int64_t bound_us = options_.timing.clock_error_us;
  const int64_t error_us = std::max(bound_us, environment_.read_clock_error_us());
  if (error_us > bound_us) {
    recorder_.report_clock_error(now_us_, error_us);
    if (clock_error_us_ <= bound_us) {
      log_warning(
          "the clock stepped or is unsynchronized: its error may be {} us, the bound is {} us; "
          "this lowers the coverage claim",
          error_us, bound_us);
    }
  }
  clock_error_us_ = error_us;
}

// A measured error delays no upload, unlike a known one, because it may last and be of any size.
void Router::answer_clock_probe(NodeId leader, const pb::ClockProbe& probe) {
  const int64_t error_us = probe.measured_error_us();
  if (std::exchange(measured_error_us_, error_us) == 0 && error_us > 0) {
    log_warning(
        "the clock differs from those of most other routers by up to {} us; this lowers the "
        "coverage claim",
        error_us);
  }
  if (error_us > options_.timing.clock_error_us) recorder_.report_clock_error(now_us_, error_us);
  pb::RouterReport report = make_report();
  pb::ClockReading& reading = *report.mutable_clock_reading();
  reading.set_probe_us(probe.send_us());
  reading.set_time_us(now_us_);
  reading.set_error_us(clock_error_us_);
  send_unless_congested(leader, make_message(Channel::kControl, report));
}

void Router::adopt_deferred_assignment() {
  if (deferred_ && deferred_->effective_us <= now_us_) {
    adopt_assignment(deferred_->effective_us, deferred_->assignment);
  }
}

void Router::adopt_assignment(int64_t effective_us, RouterAssignment assignment) {
  deferred_.reset();
  if (assignment.versions == assignment_.versions) return;
  if (assignment_.versions.empty()) {
    log_info("recording under version {}", assignment.get_newest_version());
    if (environment_.handle_recording_start) {
      environment_.handle_recording_start(effective_us, assignment.get_newest_version());
    }
  }
  assignment_ = std::move(assignment);
  recorder_.schedule_assignment(effective_us, assignment_);
  send_report(false);
}

void Router::save_key_changes() {
  if (endpoints_.update_key_changes(environment_.source, now_us_))
    recorder_.save_key_changes(endpoints_.get_key_changes());
}

void Router::finish_epoch(Epoch epoch, const Sampler& sampler, pb::Manifest& manifest) {
  endpoints_.finish_epoch(environment_.source, now_us_, options_.timing.get_end_us(epoch),
                          sampler.get_table(), manifest);
  manifest.set_first_pending_epoch(
      std::min({epoch, exporter_.get_first_epoch(), environment_.get_first_pending_epoch()}));
  sample_exporter_.finish_epoch(now_us_, epoch, sampler.get_meter(), manifest, options_.shards);
  totals_.add_epoch(sampler);
  previous_peak_queue_share_ = std::exchange(peak_queue_share_, 0);
  if (sampler.get_retained_share() < 1) {
    log_warning("epoch {}: the table of {} records was full, and about {:.0f} flows were refused",
                epoch, sampler.get_table().get_capacity(), sampler.get_refusals().flow_count);
  }
  for (const FloodStatus& status : sampler.get_table().get_floods()) {
    if (status.priority_threshold == kHashSpaceSize) continue;
    log_warning("epoch {}: about {:.0f} flows of the flood {} were refused", epoch,
                status.refusals.flow_count, format_prefix_filter(status.flood.prefix));
  }
  try {
    hash_keys_ = environment_.load_hash_keys();
  } catch (const Error& error) {
    log_warning("keeping the previous hash keys: {}", error.what());
  }
}

// A collector of release 0.6.0 would save a manifest of format 2, but count none of its claims.
void Router::finish_manifest(pb::EpochCheckpoint& checkpoint) const {
  if (environment_.chain != nullptr) environment_.chain->append_manifest(checkpoint);
  if (checkpoint.is_closed()) return;
  const int collector_count =
      options_.shards.get_shard_count(checkpoint.epoch() + 1) * kReplicaCount;
  for (int index = 0; index < collector_count; ++index) {
    const NodeId collector{Role::kCollector, static_cast<uint16_t>(index)};
    if (environment_.transport.get_peer_release(collector) < Release::kVersion7)
      return downgrade_manifest(*checkpoint.mutable_manifest());
  }
}

void Router::upload_epoch(std::vector<UploadObject> objects, std::function<void()> remove_files) {
  environment_.handle_closed_epoch(now_us_, std::move(objects));
  if (!options_.recovery_directory.empty())
    environment_.run_after_spooling(std::move(remove_files));
}

pb::RouterReport Router::make_report() {
  pb::RouterReport report;
  report.set_incarnation(options_.incarnation);
  report.set_sequence(++report_sequence_);
  report.set_oldest_version(assignment_.get_oldest_version());
  report.set_newest_version(assignment_.get_newest_version());
  if (!assignment_.versions.empty()) {
    report.set_newest_cutover_us(assignment_.versions.back()->cutover_us);
  }
  for (const auto& [id, key] : hash_keys_) {
    report.add_hash_key_ids(id);
    report.add_hash_key_checks(compute_key_check(key));
  }
  *report.mutable_hash_keys() = encode_hash_keys(assignment_);
  report.mutable_clock_reading();
  endpoints_.add_to_report(environment_.source, report);
  return report;
}

void Router::send_report(bool includes_load) {
  pb::RouterReport report = make_report();
  if (includes_load) *report.mutable_load() = measure_load(recorder_);
  const Message message = make_message(Channel::kControl, report);
  for (uint16_t index = 0; index < options_.controller_count; ++index) {
    send_unless_congested({Role::kController, index}, message);
  }
}

void Router::request_version() {
  pb::VersionRequest request;
  request.set_router_incarnation(options_.incarnation);
  const Message message = make_message(Channel::kVersion, request);
  for (uint16_t index = 0; index < kReplicaCount; ++index) {
    send_unless_congested({Role::kCollector, index}, message);
  }
}

// Periodic messages supersede each other, so a peer that does not read needs no backlog of them.
void Router::send_unless_congested(NodeId destination, const Message& message) {
  constexpr size_t kMaxQueuedBytes = size_t{64} << 10;
  if (environment_.transport.get_queued_bytes(destination) <= kMaxQueuedBytes) {
    environment_.transport.send_message(destination, message);
  }
}

void Router::collect_metrics(Metrics& metrics) const {
  collect_recorder_metrics(recorder_, totals_, metrics);
  metrics.push_back({"router_version", "Newest version being recorded; 0 until one is confirmed",
                     static_cast<double>(assignment_.get_newest_version())});
  metrics.push_back({"router_clock_error_seconds", "Bound on the clock's offset",
                     convert_to_seconds(clock_error_us_)});
  metrics.push_back({"router_capture_buffer_peak_share",
                     "Greatest used share of a capture ring in the open and the preceding epoch",
                     std::max(peak_queue_share_, previous_peak_queue_share_)});
  metrics.push_back({"router_capture_lag_seconds",
                     "Age of the oldest packet that may be unprocessed",
                     convert_to_seconds(now_us_ - recorder_.get_processed_us())});
}

}  // namespace flowstitch::router
