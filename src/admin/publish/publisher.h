// `flowstitch publish`. See docs/deployment.md.
#pragma once

#include <functional>
#include <string>

#include "common/config/deployment.h"

namespace flowstitch::admin {

struct PublishOptions {
  std::string interfaces_path;  // If one of these is empty, that of the previous revision stays.
  std::string ospf_routers_path;
  std::string isis_routers_path;
  double timeout_seconds = 60;
  bool is_forced = false;
  std::function<void(const std::string& body)> print_state;  // Gets the answer of /v1/revision.
};

// Each throws InputError if the nodes would refuse the table at `path`.
struct TableChecks {
  std::function<void(const Deployment&, const std::string& path)> check_interfaces;
  std::function<void(const Deployment&, const std::string& path)> check_ospf_routers;
  std::function<void(const Deployment&, const std::string& path)> check_isis_routers;
};

// Stores the next revision on a collector, waits until every node that reports to it has applied
// the revision, and prints the nodes that are behind. Throws Error after the timeout.
// Locks the directory only while it creates and sends the revision.
void publish_revision(const std::string& config_path, const PublishOptions& options,
                      const TableChecks& checks);

}  // namespace flowstitch::admin
