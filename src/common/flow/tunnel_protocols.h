// The IP protocols that capture and merge take for a tunnel between two routers.
#pragma once

#include <netinet/in.h>

#include <cstdint>

namespace flowstitch {

inline bool is_ip_in_ip(uint8_t protocol) {
  return protocol == IPPROTO_IPIP || protocol == IPPROTO_IPV6;
}

inline bool is_tunnel_protocol(uint8_t protocol) {
  return is_ip_in_ip(protocol) || protocol == IPPROTO_UDP || protocol == IPPROTO_GRE ||
         protocol == IPPROTO_ESP;
}

}  // namespace flowstitch
