#include "testbed/traffic/packet_headers.h"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <cstring>
#include <memory>

namespace flowstitch::testbed {
namespace {

// Filling a header elsewhere and copying it would stall on store forwarding.
template <typename Header>
Header& construct_header(HeaderBuffer& buffer, uint16_t offset) {
  return *std::construct_at(reinterpret_cast<Header*>(buffer.data() + offset));
}

uint16_t write_ip_header(const FlowKey& key, uint16_t ip_length, uint16_t identification,
                         HeaderBuffer& buffer) {
  if (key.ip_version == 6) {
    auto& header = construct_header<ip6_hdr>(buffer, 0);
    header.ip6_vfc = 6 << 4;
    header.ip6_plen = htons(ip_length - sizeof(header));
    header.ip6_nxt = key.protocol;
    memcpy(&header.ip6_src, key.src_addr.data(), sizeof(header.ip6_src));
    memcpy(&header.ip6_dst, key.dst_addr.data(), sizeof(header.ip6_dst));
    return sizeof(header);
  }
  auto& header = construct_header<iphdr>(buffer, 0);
  header.version = 4;
  header.ihl = sizeof(header) / 4;
  header.tot_len = htons(ip_length);
  header.id = htons(identification);
  header.protocol = key.protocol;
  memcpy(&header.saddr, key.src_addr.data(), sizeof(header.saddr));
  memcpy(&header.daddr, key.dst_addr.data(), sizeof(header.daddr));
  return sizeof(header);
}

}  // namespace

uint16_t write_packet_headers(const FlowKey& key, uint16_t ip_length, uint8_t tcp_flags,
                              uint32_t sequence, HeaderBuffer& buffer) {
  const uint16_t offset = write_ip_header(key, ip_length, sequence, buffer);
  if (key.protocol == IPPROTO_UDP) {
    auto& header = construct_header<udphdr>(buffer, offset);
    header.uh_sport = htons(key.src_port);
    header.uh_dport = htons(key.dst_port);
    header.uh_ulen = htons(ip_length - offset);
    return offset + sizeof(header);
  }
  auto& header = construct_header<tcphdr>(buffer, offset);
  header.th_sport = htons(key.src_port);
  header.th_dport = htons(key.dst_port);
  header.th_seq = htonl(sequence);
  header.th_off = sizeof(header) / 4;
  header.th_flags = tcp_flags;
  return offset + sizeof(header);
}

}  // namespace flowstitch::testbed
