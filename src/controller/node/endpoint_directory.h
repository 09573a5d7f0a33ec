#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/base/context.h"
#include "common/protocol/control.pb.h"

namespace flowstitch::controller {

// Tells every router the tunnel endpoints that all routers report.
class EndpointDirectory {
 public:
  // Returns the answer to `report` if its sender lacks the current list. Throws InputError.
  std::optional<pb::Assignment> handle_report(int64_t now_us, RouterId router,
                                              const pb::RouterReport& report);

 private:
  void rebuild_list();

  std::optional<int64_t> first_report_us_;
  std::map<RouterId, std::vector<std::string>> router_addresses_;
  pb::TunnelEndpointList list_;
};

}  // namespace flowstitch::controller
