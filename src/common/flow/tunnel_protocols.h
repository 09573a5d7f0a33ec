// How capture and merge recognize the outer packets of a tunnel.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <utility>

#include "common/flow/record.h"

namespace flowstitch {

inline bool is_ip_in_ip(uint8_t protocol) {
  return protocol == IPPROTO_IPIP || protocol == IPPROTO_IPV6;
}

inline bool is_tunnel_protocol(uint8_t protocol) {
  return is_ip_in_ip(protocol) || protocol == IPPROTO_UDP || protocol == IPPROTO_GRE ||
         protocol == IPPROTO_ESP;
}

inline FlowKey reverse_flow_key(FlowKey key) {
  std::swap(key.src_addr, key.dst_addr);
  std::swap(key.src_port, key.dst_port);
  return key;
}

}  // namespace flowstitch
