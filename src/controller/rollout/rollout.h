#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "common/protocol/state_machine.h"
#include "common/versions/version.h"
#include "controller/rollout/router_tracker.h"

namespace flowstitch::controller {

// Delivers the active versions and decides when older ones may be deactivated.
//
// Invariant: every recording router that is not fenced records at least its ranges of the oldest
// active version, so mixed versions overlap and leave no gap.
class Rollout {
 public:
  Rollout(int64_t now_us, const ControllerConfig& config, const RouterTracker& routers,
          Transport& transport);

  // `version` must be committed, saved and newer than the others.
  void add_version(int64_t now_us, VersionPointer version);
  // The deactivation must be committed, and come from find_deactivation.
  void deactivate_versions_before(uint32_t version, int64_t deactivation_us);

  // Call after the tracker has accepted a report.
  void handle_report(int64_t now_us, RouterId router);

  // Sends an assignment to each router that lacks the present one and has not been sent it lately.
  // Returns true if a restarted router waits for a leadership check later than `passed_check`.
  bool send_assignments(int64_t now_us, uint64_t passed_check);

  struct Deactivation {
    uint32_t version = 0;  // The newest one whose predecessors may be deactivated now.
    int64_t time_us = 0;   // Since when they have been redundant.
  };
  std::optional<Deactivation> find_deactivation(int64_t now_us);

  // False if the router sends no reports, or acknowledges nothing that it is sent.
  bool is_reachable(int64_t now_us, RouterId router) const;
  // True if the newest version changes the ranges of an unreachable router.
  bool is_blocked(int64_t now_us) const;

  // The time in which nearly all routers acknowledge an assignment.
  int64_t get_delivery_us() const;
  // The time from a version's commit until it can be the oldest one.
  int64_t get_rollout_us() const;

  const std::vector<VersionPointer>& get_versions() const { return versions_; }
  int64_t get_deactivation_us() const { return deactivation_us_; }
  // When this leader first sent the active `version`.
  int64_t get_send_us(uint32_t version) const { return progress_.at(version).send_us; }

 private:
  struct Progress {
    int64_t send_us = 0;
    std::optional<int64_t> held_us;   // Since when every router has been known to hold it.
    std::vector<uint32_t> table_ids;  // By RouterId. Equal in active versions with equal tables.
  };
  struct Delivery {
    std::optional<int64_t> last_send_us;
    // The first assignment that the router has not acknowledged.
    std::optional<int64_t> first_send_us;
    uint32_t oldest_version = 0;
    uint32_t newest_version = 0;
    bool is_first = false;  // The router may get its first version from a collector instead.
  };

  bool holds_version(RouterId router, const Version& version) const;
  int64_t get_effective_cutover_us(size_t index) const;
  void restart_deliveries();
  int64_t compute_delivery_us() const;

  const ControllerConfig& config_;
  const RouterTracker& routers_;
  Transport& transport_;
  int64_t start_us_;
  std::vector<VersionPointer> versions_;
  int64_t deactivation_us_ = 0;  // Of the last deactivation; 0 before the first one of this term.
  std::map<uint32_t, Progress> progress_;
  std::vector<Delivery> deliveries_;  // Indexed by RouterId.
  std::deque<int64_t> delay_samples_us_;
  mutable std::optional<int64_t> delivery_us_;  // Caches the quantile of delay_samples_us_.
};

}  // namespace flowstitch::controller
