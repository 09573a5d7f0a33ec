#include "common/clock/admitted_clock.h"

#include <algorithm>
#include <cstdlib>

#include "common/clock/clock_record.h"

namespace flowstitch {
namespace {

// A slewing clock loses this fraction of the elapsed time, which is chrony's greatest rate too.
constexpr int64_t kSlewDivisor = 12;
// The frequency error that NTP assumes of a clock without a source.
constexpr int64_t kHoldoverDriftUsPerSecond = 15;

}  // namespace

int64_t measure_origin_us(const std::function<int64_t()>& read_time_us) {
  while (true) {  // A preemption between the two readings would look like a step.
    const int64_t boot_us = read_clock_us(CLOCK_BOOTTIME);
    const int64_t origin_us = read_time_us() - boot_us;
    if (read_clock_us(CLOCK_BOOTTIME) - boot_us <= kMaxOriginErrorUs) return origin_us;
  }
}

AdmittedClock::AdmittedClock(const Timing& timing, HostClocks host, const pb::ClockRecord& record)
    : host_(std::move(host)),
      tolerance_us_(get_clock_tolerance_us(timing)),
      floor_us_(record.time_us()),
      system_error_us_(record.system_error_us()),
      system_origin_us_(host_.read_system_origin_us()),
      step_boot_us_(host_.read_boot_us()) {
  if (record.boot_id() != host_.boot_id || record.boot_us() > step_boot_us_) return;
  anchor_ = {record.boot_us(), record.time_us() - record.slew_us() - record.boot_us(),
             record.slew_us()};
  if (record.has_holdover_error_us()) anchor_->holdover_error_us = record.holdover_error_us();
  check_system_clock();
}

AdmittedClock::Anchor AdmittedClock::Anchor::extrapolate_to(int64_t later_boot_us) const {
  const int64_t elapsed_us = later_boot_us - boot_us;
  Anchor later{later_boot_us, target_origin_us,
               std::max<int64_t>(slew_us - elapsed_us / kSlewDivisor, 0), holdover_error_us};
  if (later.holdover_error_us) {
    *later.holdover_error_us += elapsed_us * kHoldoverDriftUsPerSecond / kSecondUs;
  }
  return later;
}

AdmittedClock::Anchor AdmittedClock::get_present_state() const {
  const int64_t boot_us = host_.read_boot_us();
  return anchor_ ? anchor_->extrapolate_to(boot_us) : Anchor{boot_us, system_origin_us_};
}

AdmittedClock::Anchor AdmittedClock::read_state() const {
  const std::scoped_lock lock(mutex_);
  return get_present_state();
}

int64_t AdmittedClock::get_time_us() const {
  const Anchor state = read_state();
  return state.boot_us + state.get_origin_us();
}

int64_t AdmittedClock::get_origin_us() const { return read_state().get_origin_us(); }

int64_t AdmittedClock::get_target_origin_us() const { return read_state().target_origin_us; }

int64_t AdmittedClock::get_system_origin_us() const {
  const std::scoped_lock lock(mutex_);
  return system_origin_us_;
}

bool AdmittedClock::is_admitted() const {
  const std::scoped_lock lock(mutex_);
  return anchor_.has_value();
}

bool AdmittedClock::is_in_holdover() const { return read_state().holdover_error_us.has_value(); }

int64_t AdmittedClock::get_error_us() const {
  const Anchor state = read_state();
  return state.slew_us + state.holdover_error_us.value_or(0);
}

int64_t AdmittedClock::get_system_offset_us() const {
  const std::scoped_lock lock(mutex_);
  return anchor_ && anchor_->holdover_error_us ? system_origin_us_ - anchor_->target_origin_us : 0;
}

void AdmittedClock::check_system_clock() {
  const int64_t measured_us = host_.read_system_origin_us();
  const std::scoped_lock lock(mutex_);
  const Anchor state = get_present_state();
  // The errors of the readings would otherwise reverse the timestamps of consecutive packets.
  const auto is_other_origin = [](int64_t left_us, int64_t right_us) {
    return std::abs(left_us - right_us) > 2 * kMaxOriginErrorUs;
  };
  if (std::abs(measured_us - system_origin_us_) > tolerance_us_) step_boot_us_ = state.boot_us;
  if (is_other_origin(measured_us, system_origin_us_)) system_origin_us_ = measured_us;
  if (!anchor_) return;
  const int64_t offset_us = std::abs(system_origin_us_ - state.target_origin_us);
  if (offset_us > tolerance_us_ + state.holdover_error_us.value_or(0)) {
    if (!state.holdover_error_us) set_target(state.target_origin_us, 0, system_error_us_);
  } else if (state.holdover_error_us ||
             is_other_origin(system_origin_us_, state.target_origin_us)) {
    set_target(system_origin_us_, 0, std::nullopt);
  }
}

void AdmittedClock::follow_system_clock(int64_t slew_us) {
  const std::scoped_lock lock(mutex_);
  set_target(system_origin_us_, slew_us, std::nullopt);
}

void AdmittedClock::set_holdover_target(int64_t origin_us, int64_t slew_us, int64_t error_us) {
  const std::scoped_lock lock(mutex_);
  set_target(origin_us, slew_us, error_us);
}

void AdmittedClock::set_target(int64_t origin_us, int64_t slew_us,
                               std::optional<int64_t> holdover_error_us) {
  const Anchor state = get_present_state();
  if (anchor_) slew_us = std::max(slew_us, state.get_origin_us() - origin_us);
  if (!anchor_ && state.boot_us + origin_us + slew_us < floor_us_) return;
  anchor_ = {state.boot_us, origin_us, slew_us, holdover_error_us};
}

pb::ClockVote AdmittedClock::make_vote() const {
  const std::scoped_lock lock(mutex_);
  const Anchor state = get_present_state();
  const int64_t system_us = state.boot_us + system_origin_us_;
  pb::ClockVote vote;
  if (!anchor_) {
    if (system_us >= floor_us_) vote.set_proposed_us(system_us);
    return vote;
  }
  vote.set_target_us(state.boot_us + state.target_origin_us);
  vote.set_slew_us(state.slew_us);
  vote.set_error_us(state.holdover_error_us.value_or(0));
  // Admitting a wrong step misdates data for a time in proportion to its size. So the step must
  // first last for as long as it is large.
  if (state.holdover_error_us &&
      state.boot_us - step_boot_us_ >= std::abs(system_us - vote.target_us())) {
    vote.set_proposed_us(system_us);
  }
  return vote;
}

pb::ClockRecord AdmittedClock::make_record() const {
  const Anchor state = read_state();
  pb::ClockRecord record;
  record.set_format_version(kClockRecordFormatVersion);
  record.set_boot_id(host_.boot_id);
  record.set_boot_us(state.boot_us);
  record.set_time_us(state.boot_us + state.get_origin_us());
  record.set_slew_us(state.slew_us);
  record.set_system_error_us(system_error_us_);
  if (state.holdover_error_us) record.set_holdover_error_us(*state.holdover_error_us);
  return record;
}

}  // namespace flowstitch
