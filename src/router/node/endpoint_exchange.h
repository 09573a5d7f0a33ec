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

  // Throws InputError.
  void apply_list(const pb::TunnelEndpointList& list, PacketSource& source) {
    const std::vector<std::string> received = read_endpoint_addresses(list);
    if (list.is_complete()) addresses_.clear();
    addresses_.insert(received.begin(), received.end());
    digest_ = list.digest();
    source.set_tunnel_endpoints({addresses_.begin(), addresses_.end()});
  }

 private:
  std::set<std::string> addresses_;
  uint64_t digest_ = 0;
};

}  // namespace flowstitch::router
