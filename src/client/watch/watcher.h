#pragma once

#include <string>
#include <vector>

#include "client/follow/epoch_follower.h"

namespace flowstitch::client {

struct WatchOptions {
  std::string rules_path;
  std::vector<std::string> webhook_urls;
  std::vector<std::string> alertmanager_urls;
  FollowOptions follow;
};

struct WatchClients {
  const ApiClient& cluster;
  // One for each collector, because routers send their live view only to those that are asked.
  std::vector<const ApiClient*> collectors;
};

// Sends the alerts of the rule file until SIGINT or SIGTERM. Throws InputError for invalid options
// or first rules, TokenRefusedError, and Error if standard output fails.
void watch_rules(const WatchClients& clients, const WatchOptions& options);

}  // namespace flowstitch::client
