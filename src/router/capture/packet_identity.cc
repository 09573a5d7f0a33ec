#include "router/capture/packet_identity.h"

#include <netinet/in.h>

#include <cstring>

#include "router/capture/ip_payload.h"
#include "router/capture/link_layer.h"

namespace flowstitch::router {
namespace {

uint64_t read_identifier(ByteView bytes) {
  uint64_t identifier = 0;
  if (bytes.size() >= sizeof(identifier)) memcpy(&identifier, bytes.data(), sizeof(identifier));
  return identifier;
}

uint16_t read_final_udp_checksum(ByteView ip_header, ByteView udp_header) {
  if (udp_header.size() < kUdpChecksumOffset + 2) return 0;
  const size_t udp_length = get_ip_size(ip_header) - (ip_header.size() - udp_header.size());
  return get_final_udp_checksum(get_ip_addresses(ip_header), udp_length,
                                read_big_endian_16(udp_header, kUdpChecksumOffset));
}

}  // namespace

uint32_t sum_tcp_numbers(ByteView tcp_header) {
  const uint64_t numbers = read_identifier(skip_bytes(tcp_header, kTcpSequenceOffset));
  return ntohl(numbers) + ntohl(numbers >> 32);
}

PacketIdentity read_packet_identity(const Packet& packet) {
  const ByteView header = find_ip_header(packet.link_type, {packet.data, packet.size}).bytes;
  const IpPayload payload = find_ip_payload(header);
  // Reassembly removes the identification of an IPv6 packet.
  const uint64_t identification = header[0] >> 4 == 4 ? payload.identification : 0;
  if (payload.fragment_offset != 0) return {payload.identification, 0};
  if (payload.protocol == IPPROTO_TCP) return {identification, sum_tcp_numbers(payload.bytes)};
  if (identification != 0) return {identification, 0};
  switch (payload.protocol) {
    case IPPROTO_UDP:
      return {0, read_final_udp_checksum(header, payload.bytes)};
    case IPPROTO_ICMP:
    case IPPROTO_ICMPV6:
    case IPPROTO_ESP:
      return {0, read_identifier(payload.bytes)};
    default:
      return {};
  }
}

}  // namespace flowstitch::router
