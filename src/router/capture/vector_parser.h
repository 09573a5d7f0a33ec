// Internal to capture/.
#pragma once

#include <span>

#include "router/capture/packet_parser.h"

namespace flowstitch::router {

// Parses each packet that is plain TCP or UDP, in raw IP or untagged Ethernet, into the elements of
// `parsed` and `details` with its index, if the processor has AVX. The results equal those of
// parse_packet. Writes the indexes of all other packets to `other_indexes`, ascending, and returns
// their number. Prefetches one of `upcoming_packets` for every second packet.
size_t parse_common_packets(std::span<const Packet> packets, ParsedPacket* parsed,
                            PacketDetails* details, std::span<const Packet> upcoming_packets,
                            uint16_t* other_indexes);

}  // namespace flowstitch::router
