#include "router/live/segmentation.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstring>

namespace flowstitch::router {
namespace {

// VXLAN, VXLAN-GPE, Geneve and Linux's VXLAN default. The headers do not show whether the kernel
// will divide the UDP payload or the TCP stream inside it.
constexpr std::array<uint16_t, 4> kUdpTunnelPorts = {4789, 4790, 6081, 8472};

struct GreHeader {
  uint8_t flags;
  uint8_t version;
  uint16_t ether_type;
};
constexpr unsigned kGreOptionalWordFlags = 0xB0;  // Checksum, key and sequence number.

constexpr size_t kWordBytes = 4;
constexpr size_t kIpv6ExtensionUnitBytes = 8;

struct Layer {
  size_t size = 0;  // 0 if the header is unknown or truncated.
  uint8_t next_protocol = IPPROTO_NONE;
};

template <typename Header>
Layer read_layer(std::span<const uint8_t> bytes, Layer (*describe_header)(const Header&)) {
  Header header;
  if (bytes.size() < sizeof(header)) return {};
  memcpy(&header, bytes.data(), sizeof(header));
  return describe_header(header);
}

Layer describe_ipv4(const iphdr& header) { return {header.ihl * kWordBytes, header.protocol}; }
Layer describe_tcp(const tcphdr& header) { return {header.doff * kWordBytes}; }

Layer describe_ipv6(const ip6_hdr& header) {
  // The kernel may remove the hop-by-hop header of a jumbogram when it segments it.
  if (header.ip6_plen == 0 && header.ip6_nxt == IPPROTO_HOPOPTS) return {};
  return {sizeof(header), header.ip6_nxt};
}

Layer describe_ipv6_extension(const ip6_ext& header) {
  return {(header.ip6e_len + 1) * kIpv6ExtensionUnitBytes, header.ip6e_nxt};
}

Layer describe_udp(const udphdr& header) {
  return {std::ranges::count(kUdpTunnelPorts, ntohs(header.dest)) > 0 ? 0 : sizeof(header)};
}

Layer describe_gre(const GreHeader& header) {
  const size_t size =
      sizeof(header) + std::popcount(header.flags & kGreOptionalWordFlags) * kWordBytes;
  if (header.ether_type == htons(ETHERTYPE_IP)) return {size, IPPROTO_IPIP};
  if (header.ether_type == htons(ETHERTYPE_IPV6)) return {size, IPPROTO_IPV6};
  return {};
}

Layer parse_layer(std::span<const uint8_t> bytes, uint8_t protocol) {
  switch (protocol) {
    case IPPROTO_IPIP:
      return read_layer(bytes, describe_ipv4);
    case IPPROTO_IPV6:
      return read_layer(bytes, describe_ipv6);
    case IPPROTO_HOPOPTS:
    case IPPROTO_ROUTING:
    case IPPROTO_DSTOPTS:
      return read_layer(bytes, describe_ipv6_extension);
    case IPPROTO_GRE:
      return read_layer(bytes, describe_gre);
    case IPPROTO_TCP:
      return read_layer(bytes, describe_tcp);
    case IPPROTO_UDP:
      return read_layer(bytes, describe_udp);
    default:
      return {};
  }
}

bool is_ipv4(std::span<const uint8_t> headers) { return !headers.empty() && headers[0] >> 4 == 4; }

// The size of the headers that every segment repeats.
std::optional<uint32_t> compute_header_size(std::span<const uint8_t> headers) {
  uint8_t protocol = is_ipv4(headers) ? IPPROTO_IPIP : IPPROTO_IPV6;
  for (size_t offset = 0; offset < headers.size();) {
    const Layer layer = parse_layer(headers.subspan(offset), protocol);
    if (layer.size == 0) break;
    offset += layer.size;
    if (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP) return offset;
    protocol = layer.next_protocol;
  }
  return {};
}

}  // namespace

std::optional<Segments> compute_segments(std::span<const uint8_t> headers, uint32_t ip_size,
                                         uint32_t segment_size, uint32_t kernel_count) {
  const std::optional<uint32_t> header_size = compute_header_size(headers);
  if (!header_size || *header_size > ip_size || *header_size + segment_size > UINT16_MAX) return {};
  const uint32_t payload_size = ip_size - *header_size;
  const uint32_t count = std::max((payload_size + segment_size - 1) / segment_size, 1U);
  // The inner headers of a tunnel on an unknown UDP port would count as payload.
  if (kernel_count != 0 && count > kernel_count) return {};
  return Segments{count, *header_size + segment_size, ip_size - (count - 1) * segment_size};
}

void set_ip_size(std::span<uint8_t> headers, uint32_t ip_size) {
  const size_t offset = is_ipv4(headers) ? offsetof(iphdr, tot_len) : offsetof(ip6_hdr, ip6_plen);
  const uint16_t length = htons(is_ipv4(headers) ? ip_size : ip_size - sizeof(ip6_hdr));
  memcpy(&headers[offset], &length, sizeof(length));
}

}  // namespace flowstitch::router
