#include "router/node/recorder.h"

#include "common/base/error.h"
#include "common/base/invariant.h"

namespace flowstitch::router {
namespace {

constexpr size_t kReadPacketCount = 512;
// A table counts as full once less than this part of it is free.
constexpr size_t kFullTableMarginDivisor = 512;
// What an epoch may fill before any batch of a full predecessor must be encoded.
constexpr size_t kExtraSlotCount = 4096;
// While the source stalls, the last of this many assignments is replaced by each newer one.
constexpr size_t kMaxScheduledAssignmentCount = 32;
// A router that is further behind skips to the present, without manifests for the epochs between.
// After a forward clock step, those epochs may not have begun in true time.
constexpr Epoch kMaxBacklogEpochCount = 1024;
constexpr Epoch kMaxSteppedEpochCount = 4;

}  // namespace

Recorder::Recorder(const RecorderOptions& options, PacketSource& source, EpochExporter& exporter,
                   EpochHandler handle_epoch_end)
    : timing_(options.timing),
      incarnation_(options.incarnation),
      holds_standby_(options.holds_standby),
      next_record_budget_(options.sampler.record_budget),
      recovery_directory_(options.recovery_directory),
      source_(source),
      exporter_(exporter),
      handle_epoch_end_(std::move(handle_epoch_end)),
      sampler_(options.sampler, HashKey{}),
      manifest_(timing_, options.sampler.record_budget),
      range_eviction_policy_(timing_, options.sampler.record_budget) {
  if (timing_.epoch_us > UINT32_MAX) {
    throw InputError("epoch_seconds is {}, but a router supports at most {}",
                     convert_to_seconds(timing_.epoch_us), UINT32_MAX / kSecondUs);
  }
  sampler_.set_context_handler(std::bind_front(&Recorder::hold_new_context, this));
}

void Recorder::start_measuring(int64_t start_us, RouterAssignment assignment,
                               std::optional<EpochState> recovered) {
  epoch_ = timing_.get_epoch(start_us);
  limit_us_ = processed_us_ = start_us;
  hash_key_ = assignment.get_key(epoch_);
  sampler_.set_hash_key(hash_key_.bytes);
  if (recovered) {
    resume_epoch(std::move(*recovered));
  } else {
    open_new_epoch();
    sampler_.get_meter().set_process_start(start_us);
  }
  // The first checkpoint replaces the recovered one, so it must have the assignment already.
  apply_assignment(std::move(assignment));
  select_hash_keys();
  start_standby();
}

void Recorder::resume_epoch(EpochState state) {
  const pb::EpochCheckpoint& checkpoint = state.checkpoint;
  for (const uint32_t hops : checkpoint.context_hops()) sampler_.add_context(hops);
  manifest_.resume_epoch(checkpoint.manifest());
  claims_.inherit_claims(decode_claim_table(checkpoint.manifest().claims()));
  is_resumed_epoch_ = true;
  files_ = std::move(state.files);
  TrafficMeter& meter = sampler_.get_meter();
  meter.resume_epoch(timing_.get_start_us(epoch_), files_.get_meter_path(),
                     checkpoint.context_hops_size());
  meter.set_process_start(checkpoint.manifest().measurement().begin_us());
  // The measurement spans the outage, so the manifest must state that it lacks those packets.
  const int64_t outage_begin_us = state.records->get_status().processed_us;
  if (outage_begin_us < processed_us_) add_drop({outage_begin_us, processed_us_});
  meter.add_drop(INT64_MIN,
                 processed_us_);  // The bytes of the head and the tail are not in the file.
  sampler_.start_epoch(timing_.get_start_us(epoch_), std::move(*state.records));
}

// The versions whose cutover is the next epoch boundary start one guard interval before it, so that
// a packet whose timestamps straddle it has an owner. Their ranges then take almost no table space
// in the closing epoch.
void Recorder::schedule_assignment(int64_t effective_us, RouterAssignment assignment) {
  while (!scheduled_assignments_.empty() &&
         (scheduled_assignments_.size() >= kMaxScheduledAssignmentCount ||
          scheduled_assignments_.back().effective_us > effective_us)) {
    scheduled_assignments_.pop_back();
  }
  const RouterAssignment& previous =
      scheduled_assignments_.empty() ? assignment_ : scheduled_assignments_.back().assignment;
  const int64_t boundary_us = timing_.get_end_us(timing_.get_epoch(effective_us));
  const int64_t deferred_us = boundary_us - timing_.get_guard_us();
  RouterAssignment immediate =
      effective_us < deferred_us
          ? omit_boundary_versions(assignment, boundary_us, previous.get_newest_version())
          : assignment;
  const bool is_deferred = immediate.versions.size() < assignment.versions.size();
  scheduled_assignments_.push_back({effective_us, std::move(immediate)});
  if (is_deferred) scheduled_assignments_.push_back({deferred_us, std::move(assignment)});
}

void Recorder::report_clock_error(int64_t now_us, int64_t error_us) {
  manifest_.add_clock_error(std::max(epoch_, timing_.get_epoch(now_us)), error_us);
  sampler_.raise_clock_error(error_us);
}

void Recorder::process_packets(int64_t now_us) {
  while (true) {
    const int64_t boundary_us = get_next_boundary_us();
    limit_us_ = std::max(limit_us_, std::min(now_us, boundary_us));
    update_checkpoint();
    read_source();
    const int64_t watermark_us = std::min(source_.get_watermark_us(), limit_us_);
    processed_us_ = std::max(processed_us_, watermark_us);
    update_checkpoint();
    order_stores();
    store_in_order(sampler_.get_table().get_status().processed_us, processed_us_);
    finish_previous_measurement();
    if (watermark_us < boundary_us) return;
    apply_boundary(boundary_us, now_us);
  }
}

void Recorder::stop_recording() {
  claims_.end_all_claims(processed_us_);
  sampler_.get_meter().set_process_end(processed_us_);
  EpochState state = finish_epoch();
  state.records = sampler_.start_epoch(timing_.get_end_us(epoch_),
                                       create_record_store(sampler_.get_table().get_capacity()));
  exporter_.add_closed_epoch(std::move(state));
}

int64_t Recorder::get_next_boundary_us() const {
  int64_t boundary_us = timing_.get_end_us(epoch_);
  if (!scheduled_assignments_.empty()) {
    boundary_us = std::min(boundary_us, scheduled_assignments_.front().effective_us);
  }
  if (!scheduled_cutovers_.empty()) {
    boundary_us = std::min(boundary_us, scheduled_cutovers_.begin()->first);
  }
  return boundary_us;
}

void Recorder::read_source() {
  const auto count_discards = [this] {
    return sampler_.get_late_packet_count() + sampler_.get_untracked_packet_count();
  };
  const uint64_t previous_discard_count = count_discards();
  if (!exporter_.has_closed_epoch()) sampler_.allow_huge_pages();
  std::array<Packet, kReadPacketCount> packets;
  while (const size_t count = source_.read_packets(packets, limit_us_)) {
    limit_exporter_memory();
    if (is_standby_running_ && source_.is_congested()) stop_standby();
    record_packets({packets.data(), count});
  }
  if (const uint64_t discard_count = count_discards() - previous_discard_count) {
    add_drop({processed_us_, std::max(limit_us_, processed_us_ + 1), discard_count});
  }
  for (const CaptureDrop& drop : source_.take_drops()) {
    dropped_packet_count_ += drop.packet_count;
    add_drop(drop);
  }
}

// Passes no more packets at once than the table has free slots, so that it gives up moved ranges
// just before it would shed.
void Recorder::record_packets(std::span<const Packet> packets) {
  const FlowTable& table = sampler_.get_table();
  const size_t margin =
      std::clamp<size_t>(table.get_capacity() / kFullTableMarginDivisor, 1, kReadPacketCount);
  while (!packets.empty()) {
    make_room(margin);
    size_t count = packets.size();
    while (table.has_free_slots(margin) && !table.has_free_slots(count)) count /= 2;
    sampler_.process_packets(packets.first(count));
    packets = packets.subspan(count);
  }
}

// The order of eviction. If too few slots are free afterwards, the sampler sheds at random.
void Recorder::make_room(size_t slot_count) {
  const auto is_full = [&] { return !sampler_.get_table().has_free_slots(slot_count); };
  while (is_full() && is_standby_running_) evict_standby_entries();
  while (is_full() && sampler_.evict_flood_flows()) continue;
  if (is_full()) revoke_optional_claims();
  if (is_full()) evict_moved_ranges(&RangeEvictionPolicy::choose_lost_ranges);
  if (is_full() && range_eviction_policy_.is_attempt_due(limit_us_))
    evict_moved_ranges(&RangeEvictionPolicy::choose_eviction);
}

void Recorder::evict_moved_ranges(decltype(&RangeEvictionPolicy::choose_eviction) choose) {
  const std::vector<ReceivedVersion> versions = claims_.list_versions();
  const std::optional<RangeEviction> eviction =
      (range_eviction_policy_.*choose)(limit_us_, versions, [&](const RangesByHops& ranges) {
        // The claims of a crashed predecessor still cover the earlier records.
        return sampler_.list_evictable_records(ranges, versions.front().receipt_us);
      });
  if (!eviction) return;
  claims_.evict_ranges(eviction->ranges);
  update_checkpoint();
  sampler_.evict_records(eviction->slots);
  sampler_.set_claims(claims_.list_effective_claims());
}

// The closed and the open epoch together take little more memory than one full table, unless
// waiting for the encoder could lose packets.
void Recorder::limit_exporter_memory() {
  const FlowTable& table = sampler_.get_table();
  const size_t unused_count = table.get_capacity() - table.get_used_slot_count();
  exporter_.limit_memory((unused_count + kExtraSlotCount) * RecordStore::kBytesPerSlot, source_);
}

void Recorder::add_drop(const CaptureDrop& drop) {
  manifest_.add_drop(drop);
  sampler_.get_meter().add_drop(drop.begin_us, drop.end_us);
  if (TopCounter* counter = sampler_.get_top_counter()) counter->add_drop(drop.end_us);
}

void Recorder::apply_boundary(int64_t boundary_us, int64_t now_us) {
  if (boundary_us == timing_.get_end_us(epoch_)) close_epoch(now_us);
  sampler_.set_earliest_time(processed_us_);
  while (!scheduled_assignments_.empty() &&
         scheduled_assignments_.front().effective_us <= processed_us_) {
    apply_assignment(std::move(scheduled_assignments_.front().assignment));
    scheduled_assignments_.pop_front();
  }
  // A version that arrives after its cutover time is split on receipt.
  while (!scheduled_cutovers_.empty() && scheduled_cutovers_.begin()->first <= processed_us_) {
    const auto entry = scheduled_cutovers_.extract(scheduled_cutovers_.begin());
    sampler_.split_at_cutover(entry.mapped().lost, entry.mapped().gained);
  }
  select_hash_keys();
  start_standby();
}

void Recorder::select_hash_keys() {
  if (const NumberedHashKey& key = assignment_.get_key(epoch_); key != hash_key_) {
    sampler_.set_hash_key(key.bytes);
    hash_key_ = key;
  }
  if (const NumberedHashKey& key = assignment_.get_key(epoch_ + 1); key != hash_key_) {
    stop_standby();  // The records under the next key need the same flows' slots.
    sampler_.set_next_hash_key(key.bytes, timing_.get_end_us(epoch_) - timing_.get_guard_us());
    // Under the next key, every range has flows that other routers have recorded so far.
    for (const RouterVersionPointer& version : assignment_.versions) {
      add_context_ranges(version->ranges, gained_in_previous_epoch_);
    }
  }
}

RecordStore Recorder::open_new_epoch() {
  files_ = EpochFiles::create_in(recovery_directory_);
  source_.update_port_names();
  sampler_.get_meter().set_next_port_names(source_.get_port_names());
  sampler_.get_meter().start_epoch(timing_.get_start_us(epoch_), files_.get_meter_path());
  manifest_.set_record_budget(next_record_budget_);
  return sampler_.start_epoch(timing_.get_start_us(epoch_),
                              create_record_store(next_record_budget_, files_.get_table_path()));
}

pb::EpochCheckpoint Recorder::make_checkpoint(pb::Manifest manifest) const {
  pb::EpochCheckpoint checkpoint;
  checkpoint.set_format_version(kCheckpointFormatVersion);
  checkpoint.set_epoch(epoch_);
  checkpoint.set_incarnation(incarnation_);
  *checkpoint.mutable_manifest() = std::move(manifest);
  sampler_.visit_contexts(
      [&](uint32_t hops, const ContextTraffic& /*traffic*/) { checkpoint.add_context_hops(hops); });
  return checkpoint;
}

void Recorder::save_key_changes(pb::KeyChanges changes) {
  key_changes_ = std::move(changes);
  checkpoint_state_.reset();
  update_checkpoint();
}

void Recorder::update_checkpoint() {
  if (!files_.has_directory()) return;
  size_t observed_count = 0;
  sampler_.visit_contexts([&](uint32_t /*hops*/, const ContextTraffic& traffic) {
    observed_count += traffic.is_observed;
  });
  const std::tuple state(claims_.get_revision(), claims_.get_eviction_count(),
                         manifest_.get_revision(), observed_count);
  const auto former_state = std::exchange(checkpoint_state_, state);
  if (former_state == state) return;
  // Encoding a core router's claims takes tens of milliseconds, so only a version repeats it.
  if (!former_state || std::get<0>(*former_state) != claims_.get_revision()) {
    pb::EpochCheckpoint fields;
    claims_.write_claims(timing_.get_start_us(epoch_), timing_.get_end_us(epoch_),
                         *fields.mutable_manifest());
    *fields.mutable_assignment() = encode_assignment(assignment_);
    checkpoint_claim_fields_ = fields.SerializeAsString();
  }
  pb::EpochCheckpoint checkpoint =
      make_checkpoint(manifest_.describe_epoch(epoch_, sampler_, ClaimLedger(), hash_key_.id));
  *checkpoint.mutable_evicted_ranges() = encode_ranges(claims_.get_evicted_ranges());
  if (key_changes_) *checkpoint.mutable_manifest()->mutable_key_changes() = *key_changes_;
  files_.save_checkpoint(checkpoint, checkpoint_claim_fields_);
}

EpochState Recorder::finish_epoch() {
  sampler_.discard_standby_entries();
  is_standby_running_ = false;
  EpochState state{
      make_checkpoint(manifest_.describe_epoch(epoch_, sampler_, claims_, hash_key_.id)), files_};
  manifest_.forget_epoch(epoch_);
  handle_epoch_end_(epoch_, sampler_, *state.checkpoint.mutable_manifest());
  write_measurement(sampler_.get_meter(), sampler_.get_table(), state.checkpoint);
  const auto links = source_.take_link_readings();
  const std::vector<uint32_t> buckets = source_.take_uncertain_discards(epoch_);
  pb::Manifest& manifest = *state.checkpoint.mutable_manifest();
  const uint64_t uncounted_count = sampler_.get_uncounted_packet_count();
  manifest.set_uncounted_packet_count(uncounted_count -
                                      std::exchange(stated_uncounted_count_, uncounted_count));
  // The link counts and the uncertain discards of the earlier process are not in the files.
  if (std::exchange(is_resumed_epoch_, false)) return state;
  if (links) write_link_readings(*links, *manifest.mutable_link_readings());
  manifest.mutable_discards()->mutable_uncertain_buckets()->Add(buckets.begin(), buckets.end());
  manifest.mutable_discards()->set_includes_previous_epoch(
      std::exchange(has_stated_discards_, true));
  return state;
}

void Recorder::finish_previous_measurement() {
  const TrafficMeter& meter = sampler_.get_meter();
  if (processed_us_ >= meter.get_head_end_us())
    exporter_.finish_measurement(meter.get_head_byte_count());
}

void Recorder::close_epoch(int64_t now_us) {
  sampler_.record_large_flow_ranges(claims_);
  range_eviction_policy_.close_epoch(sampler_.get_record_count());
  EpochState closed = finish_epoch();
  ++epoch_;
  const bool has_stepped = closed.checkpoint.manifest().clock_error_us() > timing_.epoch_us;
  if (timing_.get_epoch(now_us) >
      epoch_ + (has_stepped ? kMaxSteppedEpochCount : kMaxBacklogEpochCount)) {
    epoch_ = timing_.get_epoch(now_us);
    limit_us_ = processed_us_ = timing_.get_start_us(epoch_);
  }
  closed.records = open_new_epoch();
  claims_.start_next_epoch();
  sampler_.set_claims(claims_.list_effective_claims());
  exporter_.add_closed_epoch(std::move(closed));

  add_context_ranges(gained_in_epoch_, gained_in_previous_epoch_);
  sampler_.set_recently_gained_ranges(gained_in_previous_epoch_);
  gained_in_previous_epoch_ = std::exchange(gained_in_epoch_, {});
}

void Recorder::apply_assignment(RouterAssignment assignment) {
  CHECK_INVARIANT(assignment.get_oldest_version() >= assignment_.get_oldest_version() &&
                      assignment.get_newest_version() >= assignment_.get_newest_version(),
                  "versions {} to {} follow versions {} to {}", assignment.get_oldest_version(),
                  assignment.get_newest_version(), assignment_.get_oldest_version(),
                  assignment_.get_newest_version());
  RouterVersionPointer previous =
      assignment_.versions.empty() ? nullptr : assignment_.versions.back();
  for (const RouterVersionPointer& version : assignment.versions) {
    if (version->number <= assignment_.get_newest_version()) continue;
    // A new link's context that has had no packet lacks no flow, so the version can grant it.
    for (const auto& entry : version->ranges) sampler_.add_context(entry.first);
    if (previous) schedule_cutover(*previous, *version);
    previous = version;
  }
  assignment_ = std::move(assignment);
  for (const StandbyGrant& grant : claims_.apply_assignment(assignment_, processed_us_))
    sampler_.grant_standby_entries(grant);
  sampler_.set_claims(claims_.list_effective_claims());
  // After a cutover at the boundary, the new owners hold the whole epoch.
  const bool has_boundary_cutover =
      !assignment_.versions.empty() &&
      assignment_.versions.front()->cutover_us == timing_.get_start_us(epoch_);
  if (sampler_.get_retained_share() < 1 || has_boundary_cutover)
    revoke_optional_claims(/*keeps_as_standby=*/is_standby_running_);
}

// Frees the slots that the deactivated versions have filled since they became redundant.
void Recorder::revoke_optional_claims(bool keeps_as_standby) {
  if (!claims_.revoke_optional_claims(keeps_as_standby)) return;
  update_checkpoint();
  if (keeps_as_standby) sampler_.convert_optional_records(claims_.get_standby_ranges());
  sampler_.erase_optional_records();
  sampler_.set_claims(claims_.list_effective_claims());
}

void Recorder::schedule_cutover(const RouterVersion& previous, const RouterVersion& next) {
  Cutover cutover{subtract_context_ranges(previous.ranges, next.ranges),
                  subtract_context_ranges(next.ranges, previous.ranges)};
  if (cutover.lost.empty() && cutover.gained.empty()) return;
  add_context_ranges(cutover.gained, gained_in_epoch_);
  scheduled_cutovers_.emplace(next.cutover_us, std::move(cutover));
}

}  // namespace flowstitch::router
