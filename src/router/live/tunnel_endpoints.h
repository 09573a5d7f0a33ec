#pragma once

#include <bitset>
#include <string>
#include <vector>

#include "router/capture/byte_view.h"

namespace flowstitch::router {

// The addresses of the deployment's routers that have tunnels. Recognizes the outer headers that
// they add, which belong to no customer's flow. Each `packet` starts at an IP header.
class TunnelEndpoints {
 public:
  // Each address has 4 or 16 bytes.
  void set_addresses(std::vector<std::string> addresses);

  bool contains_address(ByteView address) const;

  // If false, the two following functions find no outer header.
  bool has_source(ByteView packet) const { return !addresses_.empty() && contains_source(packet); }

  // True for a tunnel from one endpoint to another. Both record the inner packet, on their tunnel
  // interfaces.
  bool is_tunnel_packet(ByteView packet) const;

  // SRv6 has no tunnel interfaces, so all routers read past its headers, as they do with MPLS
  // labels. Returns the innermost packet that an endpoint has encapsulated, or `packet`. The result
  // may be truncated.
  ByteView skip_srv6_headers(ByteView packet) const;

 private:
  bool contains_source(ByteView packet) const;

  std::vector<std::string> addresses_;  // Sorted.
  std::bitset<1 << 16> suffixes_;       // By the last two bytes, which rule out most addresses.
};

}  // namespace flowstitch::router
