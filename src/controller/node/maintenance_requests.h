// An operator's requests to the leading controller, passed through etcd.
#pragma once

#include <cstdint>
#include <string>

namespace flowstitch::controller {

struct MaintenanceRequest {
  std::string config_path;
  std::string router_name;
  bool is_return = false;
  double timeout_seconds = 120;
  uint32_t key_id = 0;
  uint32_t max_used_key_id = 0;  // A new key gets a greater id.
};

// Both print their result to standard output.
void drain_router(const MaintenanceRequest& options);
void rotate_key(const MaintenanceRequest& options);

}  // namespace flowstitch::controller
