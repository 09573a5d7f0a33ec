#pragma once

#include <map>
#include <optional>
#include <set>

#include "client/watch/alert.h"
#include "client/watch/rule_file.h"
#include "common/api/route.h"

namespace flowstitch::client {

// The request to /v1/top for every destination that reaches one of `rules`.
ApiRequest make_top_request(const std::vector<ThresholdRule>& rules);

// Decides from the live view which destinations start and stop firing.
class ThresholdTracker {
 public:
  // `firing_alerts` is an earlier result of list_firing_alerts.
  explicit ThresholdTracker(const Alerts& firing_alerts = {});

  // `view` is an answer of /v1/top, or null if there are no `rules`. `monotonic_us` measures
  // durations, and `now_us` dates the alerts. Returns the new ones.
  Alerts update_alerts(const std::vector<ThresholdRule>& rules, const Alert& view,
                       int64_t monotonic_us, int64_t now_us);
  // Call it if the view was unavailable, because that time does not count toward a resolution.
  void restart_quiet_periods();
  Alerts list_firing_alerts() const;

 private:
  struct FiringAlert {
    Alert alert;  // With the highest rates and router count so far, and the latest ingress routers.
    std::optional<int64_t> quiet_start_us;
  };
  using AlertKey = std::pair<std::string, std::string>;  // `rule` and `prefix`.

  // Returns the keys of those that reach a threshold in `view`.
  std::set<AlertKey> fire_alerts(const std::vector<ThresholdRule>& rules, const Alert& view,
                                 int64_t now_us, Alerts& alerts);

  std::map<AlertKey, FiringAlert> firing_;
};

}  // namespace flowstitch::client
