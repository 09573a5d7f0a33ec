// Runs hunts on the collectors, and converts their answers into alerts.
#pragma once

#include <map>
#include <span>
#include <stop_token>

#include "client/watch/alert.h"
#include "client/watch/rule_file.h"
#include "common/api/time_range.h"
#include "common/api_client/client.h"

namespace flowstitch::client {

// All functions throw as ApiClient::fetch does.
struct HuntRunner {
  const ApiClient& client;
  std::stop_token cancellation;

  // Throws InputError with the location of the first invalid hunt.
  void check_hunts(std::span<const HuntRule> hunts) const;
  Alerts run_hunts(std::span<const HuntRule> hunts, const EpochRange& range,
                   int64_t epoch_us) const;

 private:
  // One answer per hunt.
  Alerts fetch_answers(std::span<const HuntRule> hunts, ApiRequest request, bool is_dry_run) const;
};

// Removes the alerts of one epoch that `log` names, and adds the others to `log`.
void remove_logged_alerts(Alerts& alerts, std::string& log);

// Which hunts and list entries have had their look-back.
class LookBackState {
 public:
  // An empty `state_directory` keeps the state in memory. Throws InputError.
  explicit LookBackState(const std::string& state_directory);

  // The hunts that look back, each with only the addresses that it has not searched for.
  std::vector<HuntRule> list_pending_hunts(std::span<const HuntRule> hunts) const;
  // Replaces the state, so that an entry that leaves its list and returns is new again.
  void mark_searched(std::span<const HuntRule> hunts);

 private:
  const std::string path_;
  pb::HuntRequest searched_;
};

}  // namespace flowstitch::client
