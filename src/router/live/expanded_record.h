#pragma once

#include <netinet/in.h>

#include <array>
#include <cstdint>
#include <cstring>

#include "router/capture/ip_layout.h"
#include "router/live/capture_record.h"

namespace flowstitch::router {

// A CompactRecord as the headers of a packet, so that all packets have one parser. The fields that
// it lacks are 0, and TCP's sequence number includes the acknowledgment number.
struct ExpandedRecord {
  CaptureRecord header;
  std::array<uint8_t, kIpv6HeaderSize + 16> bytes;

  // `key` points to the bytes that follow `record` in its ring.
  void expand_record(CompactRecord record, const uint8_t* key) {
    header.kind = kGeneralRecord;
    header.flags = 0;
    header.input_index = static_cast<int>(record.input_index);
    header.output_index = record.output_index;
    bytes = {};
    if (record.kind < kIpv4Record) return write_headers<0x60, kIpv6KeySize>(record, key);
    write_headers<0x45, kIpv4KeySize>(record, key);
    memcpy(&bytes[kIdentificationOffset], &record.identification, sizeof(record.identification));
    bytes[kIpv4FlagsOffset] = record.kind >= kIpv4DontFragmentRecord ? kDontFragmentFlag : 0;
  }

  // Returns false unless `record` is the arrival of one unfragmented unicast packet whose headers
  // fit.
  bool copy_plain_record(const CaptureRecord& record);

 private:
  static constexpr size_t kIdentificationOffset = 4;
  static constexpr size_t kIpv4FlagsOffset = 6;
  static constexpr uint8_t kDontFragmentFlag = 0x40;
  static constexpr size_t kUdpChecksumOffset = 6;

  template <uint8_t kFirstByte, size_t kKeySize>
  void write_headers(CompactRecord record, const uint8_t* key) {
    constexpr IpLayout kLayout = kIpLayouts[kFirstByte];
    header.captured_size = kLayout.header_size + kTcpFlagsOffset + 1;
    bytes[0] = kFirstByte;
    memcpy(&bytes[kLayout.length_offset], &record.length, sizeof(record.length));
    bytes[kLayout.ttl_offset] = record.ttl;
    if ((record.kind & kTcpKindBit) != 0) {
      bytes[kLayout.protocol_offset] = IPPROTO_TCP;
      memcpy(&bytes[kLayout.source_offset], key, kKeySize + kSequenceSumSize);
      bytes[kLayout.header_size + kTcpFlagsOffset] = record.tcp_flags;
    } else {
      bytes[kLayout.protocol_offset] = IPPROTO_UDP;
      memcpy(&bytes[kLayout.source_offset], key, kKeySize);
      memcpy(&bytes[kLayout.header_size + kUdpChecksumOffset], &record.udp_checksum,
             sizeof(record.udp_checksum));
    }
  }
};

}  // namespace flowstitch::router
