#include "controller/rollout/router_tracker.h"

#include <algorithm>

namespace flowstitch::controller {
namespace {

constexpr int64_t kMaxMissedReportCount = 3;
constexpr int64_t kSchedulingDelayUs = 700 * kMillisecondUs;

}  // namespace

RouterTracker::RouterTracker(const ControllerConfig& config)
    : epoch_us_(config.timing.epoch_us),
      report_interval_us_(get_report_interval_us(config.timing)),
      report_timeout_us_(kMaxMissedReportCount * report_interval_us_ + kSchedulingDelayUs) {
  for (const uint32_t budget : config.record_budgets) states_.push_back({.record_budget = budget});
}

bool RouterTracker::add_report(int64_t now_us, RouterId router, const pb::RouterReport& report,
                               uint64_t started_check) {
  RouterState& state = states_[router];
  // Incarnations have no order. A delayed report of a former one applies until the next report.
  if (!state.has_reported || report.incarnation() != state.incarnation) {
    state.first_seen_check = started_check;
  } else if (report.sequence() <= state.sequence) {
    return false;
  }
  state.has_reported = true;
  state.is_stopped = false;
  state.last_report_us = now_us;
  state.incarnation = report.incarnation();
  state.sequence = report.sequence();
  state.oldest_version = report.oldest_version();
  state.newest_version = report.newest_version();
  state.newest_cutover_us = report.newest_cutover_us();
  state.key_checks.clear();
  for (int index = 0; index < report.hash_key_ids_size(); ++index) {
    state.key_checks[report.hash_key_ids(index)] = report.hash_key_checks(index);
  }
  state.hash_keys = report.hash_keys();
  if (report.has_load()) {
    state.clock_offset_us = report.load().time_us() - now_us;
    state.record_count = report.load().record_count();
    state.record_budget = report.load().record_budget();
    state.retained_share = report.load().retained_share();
  }
  return true;
}

// A process that ends after its reports have ceased may have been cut off, and its successor too.
void RouterTracker::find_stopped_routers(int64_t now_us, const Transport& transport) {
  for (RouterId router = 0; router < states_.size(); ++router) {
    RouterState& state = states_[router];
    if (has_elapsed(now_us, state.last_report_us, report_interval_us_) &&
        is_reporting(now_us, router)) {
      state.is_stopped = transport.has_peer_closed({Role::kRouter, router});
    }
  }
}

size_t RouterTracker::count_routers_with_version(uint32_t version) const {
  return std::ranges::count_if(
      states_, [&](const RouterState& state) { return state.newest_version >= version; });
}

bool RouterTracker::confirms_clock(int64_t now_us) const {
  for (RouterId router = 0; router < states_.size(); ++router) {
    if (is_reporting(now_us, router) && std::abs(states_[router].clock_offset_us) >= epoch_us_) {
      return false;
    }
  }
  return true;
}

int64_t RouterTracker::get_max_clock_offset_us(int64_t now_us) const {
  int64_t offset_us = 0;
  for (RouterId router = 0; router < states_.size(); ++router) {
    if (is_reporting(now_us, router))
      offset_us = std::max(offset_us, states_[router].clock_offset_us);
  }
  return offset_us;
}

bool RouterTracker::is_reporting(int64_t now_us, RouterId router) const {
  const RouterState& state = states_[router];
  return state.has_reported && !has_elapsed(now_us, state.last_report_us, report_timeout_us_);
}

}  // namespace flowstitch::controller
