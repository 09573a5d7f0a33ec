// Internal to capture/.
#pragma once

#include <span>

#include "capture/packet_parser.h"

namespace flowstitch {

// Parses the leading packets that are plain TCP or UDP in raw IP or untagged Ethernet, each with
// five AVX byte shuffles, and returns their number. The results equal those of parse_packet.
// Returns 0 if the processor lacks these instructions. Prefetches one of `upcoming_packets` for
// each.
size_t parse_common_packets(std::span<const Packet> packets, ParsedPacket* parsed,
                            const Packet* upcoming_packets);

}  // namespace flowstitch
