// Determines which arriving packets a socket on this host receives.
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

// The open UDP and TCP sockets of the caller's network namespace at the time of construction. Each
// `key` is that of an arriving packet, and only its protocol and ports are compared.
class LocalSockets {
 public:
  // Per IP version. A proxy can have far more TCP connections than a check has time for.
  static constexpr size_t kMaxConnectionCount = 1024;

  LocalSockets();

  // True for a bound UDP socket and a listening TCP socket.
  bool has_server(const FlowKey& key) const {
    return server_ports_.contains({key.protocol, key.dst_port});
  }
  // A bound UDP socket counts as connected to every port.
  bool has_connection(const FlowKey& key) const;

 private:
  std::set<std::pair<uint8_t, uint16_t>> server_ports_;       // With the protocol.
  std::set<std::pair<uint16_t, uint16_t>> connection_ports_;  // The local and the remote one.
};

// Describes the caller's network namespace at the time of construction, which throws Error.
class LocalDelivery {
 public:
  LocalDelivery();

  // Returns `key` after this host's NAT, if its destination is this host before and after that.
  std::optional<FlowKey> find_delivered_key(const FlowKey& key);

 private:
  bool has_local_destination(const FlowKey& key);
  // Returns the key that connection tracking gives the packets that arrive with `key`.
  FlowKey translate_key(const FlowKey& key);

  std::vector<std::string> addresses_;  // Sorted.
  NetlinkSocket routes_;
  std::optional<NetlinkSocket> connections_;  // Empty if the kernel lists none.
};

}  // namespace flowstitch::router
