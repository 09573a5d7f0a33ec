// An operator's requests to the leading controller, passed through etcd.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "common/config/deployment.h"

namespace flowstitch::controller {

struct MaintenanceRequest {
  std::string config_path;
  std::string router_name;
  bool is_return = false;
  double timeout_seconds = 120;
  uint32_t key_id = 0;
};

using KeyCreator = std::function<uint32_t(const Deployment&, uint32_t max_used_id)>;

// Both print their result to standard output.
void drain_router(const MaintenanceRequest& options);
// Without options.key_id, calls `add_key`, which returns the id of a new key above `max_used_id`.
void rotate_key(const MaintenanceRequest& options, const KeyCreator& add_key);

}  // namespace flowstitch::controller
