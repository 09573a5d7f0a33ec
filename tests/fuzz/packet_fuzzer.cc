// The input is a 16-bit link type and a frame.
#include <cstdlib>

#include "common/flow/address.h"
#include "router/capture/byte_view.h"
#include "router/capture/packet_parser.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace flowstitch;
  if (size < 2) return 0;
  const router::Packet packet{.data = data + 2,
                              .size = static_cast<uint16_t>(size - 2),
                              .link_type = router::read_big_endian_16({data, size}, 0)};
  router::ParsedPacket parsed;
  if (router::parse_packet(packet, parsed) != router::ParseStatus::kParsed) return 0;
  // The round trip also proves that the unused bytes of an IPv4 address are zero.
  for (const IpAddress& address : {parsed.key.src_addr, parsed.key.dst_addr}) {
    const ParsedIpAddress expected{address, parsed.key.ip_version};
    if (parse_ip_address(format_ip_address(address, expected.ip_version)) != expected) abort();
  }
  return 0;
}
