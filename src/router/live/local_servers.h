// Determines which arriving packets a server on this host receives.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/flow/record.h"
#include "router/live/netlink.h"

namespace flowstitch::router {

// Returns the protocol and the port of each bound UDP socket, each listening TCP socket, and each
// other TCP socket whose port is not one that the kernel gives to clients.
std::set<std::pair<uint8_t, uint16_t>> list_server_ports();

// Describes the caller's network namespace at the time of construction, which throws Error.
class LocalServers {
 public:
  LocalServers();

  // True if the destination of `key` is this host, before and after its NAT, and after it is one of
  // list_server_ports. ESP needs no port.
  bool receives_key(const FlowKey& key);

 private:
  bool has_local_destination(const FlowKey& key);
  // Returns the key that connection tracking gives the packets that arrive with `key`.
  FlowKey translate_key(const FlowKey& key);

  std::vector<std::string> addresses_;  // Sorted.
  std::set<std::pair<uint8_t, uint16_t>> ports_;
  NetlinkSocket routes_;
  std::optional<NetlinkSocket> connections_;  // Empty if the kernel lists none.
};

}  // namespace flowstitch::router
