#pragma once

#include "capture/byte_view.h"
#include "capture/packet_parser.h"

namespace flowstitch {

struct IpHeaderLocation {
  ParseStatus status = ParseStatus::kParsed;
  ByteView bytes;  // From the IP header to the end of the frame; may be empty.
};

// Skips the link header and any VLAN tags, MPLS labels, pseudowire, PPPoE and SNAP headers.
IpHeaderLocation find_ip_header(uint16_t link_type, ByteView frame);

}  // namespace flowstitch
