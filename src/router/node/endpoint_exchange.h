#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "common/protocol/tunnel_endpoints.h"
#include "router/capture/packet_source.h"

namespace flowstitch::router {

// Passes tunnel endpoints between a packet source and the controllers.
class EndpointExchange {
 public:
  void add_to_report(const PacketSource& source, pb::RouterReport& report) const {
    const auto addresses = source.get_local_tunnel_endpoints();
    if (!addresses) return;
    report.mutable_tunnel_endpoints()->mutable_addresses()->Add(addresses->begin(),
                                                                addresses->end());
    report.mutable_tunnel_endpoints()->set_digest(digest_);
  }

  // A recovered router records before it hears a controller, so it needs its predecessor's list.
  // Later lists are saved in `recovery_directory` too, unless that is empty.
  void recover_list(const std::string& recovery_directory, PacketSource& source);
  // Throws InputError.
  void apply_list(const pb::TunnelEndpointList& list, PacketSource& source);

 private:
  void save_list() const;

  std::string saved_list_path_;
  std::set<std::string> addresses_;
  uint64_t digest_ = 0;
};

}  // namespace flowstitch::router
