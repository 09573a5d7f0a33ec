#pragma once

#include <map>
#include <vector>

#include "common/protocol/control.h"
#include "common/protocol/state_machine.h"
#include "controller/config/controller_config.h"

namespace flowstitch::controller {

// The latest report of one router.
struct RouterState {
  bool has_reported = false;
  bool is_stopped = false;  // Its process ended after that report.
  int64_t last_report_us = 0;
  int64_t clock_offset_us = 0;  // See pb::RouterStatus.
  uint64_t incarnation = 0;
  uint64_t sequence = 0;
  // Election::get_started_check() at the incarnation's first report.
  uint64_t first_seen_check = 0;
  uint32_t oldest_version = 0;
  uint32_t newest_version = 0;
  int64_t newest_cutover_us = 0;
  std::map<uint32_t, uint32_t> key_checks;  // By the ids in its hash.keys.
  pb::HashKeySchedule hash_keys;
  uint32_t record_count = 0;
  uint32_t record_budget = 0;
  double retained_share = 1;
};

// Every controller keeps one, so that a new leader need not wait for reports.
class RouterTracker {
 public:
  explicit RouterTracker(const ControllerConfig& config);

  // Returns false, and changes nothing, if a later report has arrived already.
  bool add_report(int64_t now_us, RouterId router, const pb::RouterReport& report,
                  uint64_t started_check);
  // Call on every tick.
  void find_stopped_routers(int64_t now_us, const Transport& transport);

  const RouterState& get_state(RouterId router) const { return states_[router]; }
  bool is_reporting(int64_t now_us, RouterId router) const;
  // Within this time, every running router reports to a controller that has become reachable.
  int64_t get_reconnect_timeout_us() const { return 2 * report_timeout_us_; }

  // Counts those whose newest version is `version` or a later one.
  size_t count_routers_with_version(uint32_t version) const;

  // True if the clock of every reporting router is within an epoch of this controller's.
  bool confirms_clock(int64_t now_us) const;
  // How far a reporting router's clock is known to be ahead of this one; at least 0.
  int64_t get_max_clock_offset_us(int64_t now_us) const;

 private:
  int64_t epoch_us_;
  int64_t report_interval_us_;
  int64_t report_timeout_us_;
  std::vector<RouterState> states_;
};

}  // namespace flowstitch::controller
