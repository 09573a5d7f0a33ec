#pragma once

#include <array>

#include "common/flow/record.h"

namespace flowstitch::testbed {

struct alignas(64) HeaderBuffer : std::array<uint8_t, 64> {};

// Writes the IP header and the TCP or UDP header of a packet and returns their size. Checksums are
// zero, as in a capture from an interface with checksum offload. The replay sets the TTL per hop.
// `sequence` becomes the IPv4 identification and the TCP sequence number.
uint16_t write_packet_headers(const FlowKey& key, uint16_t ip_length, uint8_t tcp_flags,
                              uint32_t sequence, HeaderBuffer& buffer);

}  // namespace flowstitch::testbed
