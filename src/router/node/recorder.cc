#include "router/node/recorder.h"

#include "common/base/error.h"

namespace flowstitch::router {
namespace {

constexpr size_t kReadPacketCount = 512;
// While the source stalls, the last of this many assignments is replaced by each newer one.
constexpr size_t kMaxScheduledAssignmentCount = 32;
// A router that is further behind, as after a forward clock step, skips to the present.
constexpr Epoch kMaxBacklogEpochCount = 1024;

}  // namespace

Recorder::Recorder(const SamplerOptions& options, const Timing& timing,
                   const NumberedHashKey& initial_key, int64_t start_us, PacketSource& source,
                   EpochHandler handle_epoch)
    : timing_(timing),
      source_(source),
      handle_epoch_(std::move(handle_epoch)),
      sampler_(options, initial_key.bytes),
      manifest_(timing, options.record_budget),
      epoch_(timing.get_epoch(start_us)),
      limit_us_(start_us),
      processed_us_(start_us),
      hash_key_id_(initial_key.id),
      assignment_{.key = initial_key} {
  if (timing.epoch_us > UINT32_MAX) {
    throw InputError("epoch_seconds is {}, but a router supports at most {}",
                     convert_to_seconds(timing.epoch_us), UINT32_MAX / kSecondUs);
  }
  open_epoch();
  sampler_.get_meter().set_process_start(start_us);
}

void Recorder::schedule_assignment(int64_t effective_us, RouterAssignment assignment) {
  if (scheduled_assignments_.size() == kMaxScheduledAssignmentCount) {
    scheduled_assignments_.pop_back();
  }
  scheduled_assignments_.push_back({effective_us, std::move(assignment)});
}

void Recorder::report_clock_error(int64_t now_us, int64_t error_us) {
  manifest_.add_clock_error(std::max(epoch_, timing_.get_epoch(now_us)), error_us);
}

void Recorder::process_packets(int64_t now_us) {
  while (true) {
    const int64_t boundary_us = get_next_boundary_us();
    limit_us_ = std::max(limit_us_, std::min(now_us, boundary_us));
    read_source();
    const int64_t watermark_us = std::min(source_.get_watermark_us(), limit_us_);
    processed_us_ = std::max(processed_us_, watermark_us);
    if (watermark_us < boundary_us) return;
    apply_boundary(boundary_us, now_us);
  }
}

void Recorder::stop_recording() {
  manifest_.end_all_periods(processed_us_);
  sampler_.get_meter().set_process_end(processed_us_);
  handle_epoch_(epoch_, sampler_, manifest_.finish_epoch(epoch_, sampler_, hash_key_id_));
}

int64_t Recorder::get_next_boundary_us() const {
  int64_t boundary_us = std::min(timing_.get_end_us(epoch_), head_split_us_);
  if (!scheduled_assignments_.empty()) {
    boundary_us = std::min(boundary_us, scheduled_assignments_.front().effective_us);
  }
  if (!scheduled_splits_.empty()) {
    boundary_us = std::min(boundary_us, scheduled_splits_.begin()->first);
  }
  return boundary_us;
}

void Recorder::read_source() {
  const auto count_discards = [this] {
    return sampler_.get_late_packet_count() + sampler_.get_untracked_packet_count();
  };
  const uint64_t previous_discard_count = count_discards();
  std::array<Packet, kReadPacketCount> packets;
  while (const size_t count = source_.read_packets(packets, limit_us_)) {
    if (!sampler_.get_table().has_free_slots(count)) revoke_released_versions();
    sampler_.process_packets({packets.data(), count});
  }
  if (const uint64_t discard_count = count_discards() - previous_discard_count) {
    add_drop({processed_us_, std::max(limit_us_, processed_us_ + 1), discard_count});
  }
  for (const CaptureDrop& drop : source_.take_drops()) {
    dropped_packet_count_ += drop.packet_count;
    add_drop(drop);
  }
}

void Recorder::add_drop(const CaptureDrop& drop) {
  manifest_.add_drop(drop);
  sampler_.get_meter().add_drop(drop.begin_us, drop.end_us);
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
  while (!scheduled_splits_.empty() && scheduled_splits_.begin()->first <= processed_us_) {
    sampler_.split_counters(scheduled_splits_.begin()->second);
    scheduled_splits_.erase(scheduled_splits_.begin());
  }
  if (head_split_us_ <= processed_us_) {
    sampler_.split_all_counters();
    head_split_us_ = INT64_MAX;
  }
  if (const NumberedHashKey& key = assignment_.get_key(epoch_); key.id != hash_key_id_) {
    sampler_.set_hash_key(key.bytes);
    hash_key_id_ = key.id;
  }
}

void Recorder::open_epoch() {
  sampler_.start_epoch(timing_.get_start_us(epoch_));
  head_split_us_ = timing_.get_start_us(epoch_) + timing_.get_guard_us();
}

void Recorder::close_epoch(int64_t now_us) {
  for (auto& [version, release_us] : release_times_us_) release_us = processed_us_;
  stop_released_versions();
  handle_epoch_(epoch_, sampler_, manifest_.finish_epoch(epoch_, sampler_, hash_key_id_));
  ++epoch_;
  if (timing_.get_epoch(now_us) > epoch_ + kMaxBacklogEpochCount) {
    epoch_ = timing_.get_epoch(now_us);
    limit_us_ = processed_us_ = timing_.get_start_us(epoch_);
  }
  open_epoch();
}

void Recorder::apply_assignment(RouterAssignment assignment) {
  RouterVersionPointer previous =
      assignment_.versions.empty() ? nullptr : assignment_.versions.back();
  for (const RouterVersionPointer& version : assignment.versions) {
    if (version->number <= assignment_.get_newest_version()) continue;
    manifest_.begin_period(processed_us_, version);
    if (previous) schedule_splits(*previous, *version);
    previous = version;
  }
  const RouterAssignment former = std::exchange(assignment_, std::move(assignment));
  for (const RouterVersionPointer& version : former.versions) {
    if (version->number < assignment_.get_oldest_version()) release_version(version);
  }
  select_versions();
  if (sampler_.get_retained_share() < 1) revoke_released_versions();
}

// Release times never decrease, so no period that has ended claims a record that is erased later. A
// router whose ranges do not change may receive the successor only together with the release.
void Recorder::release_version(const RouterVersionPointer& version) {
  const RouterVersion& successor = *assignment_.versions.front();
  last_release_us_ = std::max({last_release_us_, manifest_.get_begin_us(successor.number),
                               std::min(assignment_.release_us, processed_us_)});
  if (subtract_context_ranges(version->ranges, successor.ranges).empty()) {
    return manifest_.end_period(last_release_us_, version->number);
  }
  released_versions_.push_back(version);
  release_times_us_[version->number] = last_release_us_;
}

// Frees the slots that the released versions have filled since they became redundant.
void Recorder::revoke_released_versions() {
  if (sampler_.get_optional_record_count() > 0) sampler_.erase_optional_records();
  stop_released_versions();
}

void Recorder::stop_released_versions() {
  if (released_versions_.empty()) return;
  for (const auto& [version, time_us] : release_times_us_) manifest_.end_period(time_us, version);
  released_versions_.clear();
  release_times_us_.clear();
  select_versions();
}

void Recorder::select_versions() {
  std::vector<RouterVersionPointer> versions = released_versions_;
  std::ranges::copy(assignment_.versions, std::back_inserter(versions));
  sampler_.set_versions(versions, release_times_us_);
}

void Recorder::schedule_splits(const RouterVersion& previous, const RouterVersion& next) {
  const auto schedule_split = [this](int64_t time_us, RangesByHops ranges) {
    if (!ranges.empty()) scheduled_splits_.emplace(time_us, std::move(ranges));
  };
  schedule_split(next.cutover_us, subtract_context_ranges(previous.ranges, next.ranges));
  schedule_split(next.cutover_us + timing_.get_guard_us(),
                 subtract_context_ranges(next.ranges, previous.ranges));
}

}  // namespace flowstitch::router
