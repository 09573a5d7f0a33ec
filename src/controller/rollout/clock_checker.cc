#include "controller/rollout/clock_checker.h"

#include <algorithm>
#include <utility>

#include "common/base/error.h"

namespace flowstitch::controller {
namespace {

constexpr int64_t kReportsPerProbe = 5;
// chrony corrects a clock by up to a twelfth of the elapsed time.
constexpr int64_t kMaxSlewDivisor = 8;
constexpr int64_t kMaxReadingUs = INT64_MAX / 8;  // Prevents overflows.

}  // namespace

ClockChecker::ClockChecker(const ControllerConfig& config, const RouterTracker& routers,
                           Transport& transport)
    : config_(config),
      routers_(routers),
      transport_(transport),
      clocks_(config.get_router_count()) {}

void ClockChecker::handle_reading(int64_t now_us, RouterId router,
                                  const pb::ClockReading& reading) {
  if (probe_us_ == 0 || reading.probe_us() != probe_us_ || now_us < probe_us_) return;
  if (std::min(reading.time_us(), reading.error_us()) < 0 ||
      std::max(reading.time_us(), reading.error_us()) > kMaxReadingUs) {
    throw InputError("a clock reading has time_us {} and error_us {}", reading.time_us(),
                     reading.error_us());
  }
  const int64_t round_trip_us = now_us - probe_us_;
  const int64_t max_offset_us = reading.time_us() - probe_us_;
  clocks_[router].interval = {
      max_offset_us - round_trip_us - round_trip_us / kMaxSlewDivisor - reading.error_us(),
      max_offset_us + reading.error_us()};
}

std::vector<int64_t> ClockChecker::evaluate_readings() {
  std::vector<int64_t> minima_us = {-config_.timing.clock_error_us};
  std::vector<int64_t> maxima_us = {config_.timing.clock_error_us};
  for (const RouterClock& clock : clocks_) {
    if (!clock.interval) continue;
    minima_us.push_back(clock.interval->min_us);
    maxima_us.push_back(clock.interval->max_us);
  }
  std::ranges::sort(minima_us);
  std::ranges::sort(maxima_us);
  const auto measure_error_us = [&](const OffsetInterval& interval) -> int64_t {
    const auto earlier_count =
        std::ranges::lower_bound(maxima_us, interval.min_us) - maxima_us.begin();
    const auto later_count = minima_us.end() - std::ranges::upper_bound(minima_us, interval.max_us);
    // A router that has not answered contradicts no clock.
    if (std::cmp_less_equal(2 * (earlier_count + later_count), probed_count_ + 1)) return 0;
    const size_t median_index = minima_us.size() / 2;
    return std::max(interval.max_us - minima_us[median_index],
                    maxima_us[median_index] - interval.min_us);
  };
  std::vector<int64_t> errors_us;
  for (RouterClock& clock : clocks_) {
    const std::optional<OffsetInterval> interval = std::exchange(clock.interval, std::nullopt);
    const int64_t error_us = interval ? measure_error_us(*interval) : 0;
    // A step of the leader's clock can falsify the round trips of one probe.
    errors_us.push_back(std::exchange(clock.error_us, error_us) > 0 ? error_us : 0);
  }
  return errors_us;
}

void ClockChecker::handle_tick(int64_t now_us) {
  if (!has_elapsed(now_us, probe_us_, kReportsPerProbe * get_report_interval_us(config_.timing)))
    return;
  // A router restarts after a correction of its clock.
  for (RouterId router = 0; router < clocks_.size(); ++router) {
    const uint64_t incarnation = routers_.get_state(router).incarnation;
    if (clocks_[router].incarnation != incarnation) clocks_[router] = {.incarnation = incarnation};
  }
  const std::vector<int64_t> errors_us = evaluate_readings();
  probe_us_ = now_us;
  probed_count_ = 0;
  for (RouterId router = 0; router < clocks_.size(); ++router) {
    const RouterState& state = routers_.get_state(router);
    if (!routers_.is_reporting(now_us, router)) continue;
    ++probed_count_;
    pb::Assignment assignment;
    assignment.set_router_incarnation(state.incarnation);
    assignment.mutable_clock_probe()->set_send_us(now_us);
    assignment.mutable_clock_probe()->set_measured_error_us(errors_us[router]);
    const NodeId destination{Role::kRouter, router};
    if (transport_.get_queued_bytes(destination) == 0)
      transport_.send_message(destination, make_message(Channel::kControl, assignment));
  }
}

}  // namespace flowstitch::controller
