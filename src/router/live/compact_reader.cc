#include "router/live/compact_reader.h"

#include <netinet/in.h>

#include <cstddef>
#include <cstring>

namespace flowstitch::router {
namespace {

constexpr uint8_t kPlainIpv4Byte = 0x45;
constexpr uint8_t kPlainIpv6Byte = 0x60;

// Returns the size of the headers. Has no branch on the protocol, which would often be
// mispredicted.
template <uint8_t kFirstByte>
[[gnu::always_inline]] inline uint16_t write_headers(const CompactRecord& record, uint32_t kind,
                                                     uint8_t* __restrict bytes) {
  constexpr IpLayout kLayout = kIpLayouts[kFirstByte];
  constexpr size_t kIdentificationOffset = 4;
  constexpr size_t kIpv4FlagsOffset = 6;
  constexpr uint8_t kDontFragmentFlag = 0x40;
  constexpr size_t kChecksumOffset = kLayout.header_size + 6;
  constexpr size_t kSize = kLayout.header_size + kTcpFlagsOffset + 1;
  constexpr size_t kKeySize = kLayout.ip_version == 4 ? kIpv4KeySize : kIpv6KeySize;
  const size_t is_extended = kind & kExtendedKindBit;
  bytes[0] = kFirstByte;
  memcpy(bytes + kLayout.length_offset, &record.length, sizeof(record.length));
  if constexpr (kLayout.ip_version == 4) {
    memcpy(bytes + kIdentificationOffset, &record.identification, sizeof(record.identification));
    bytes[kIpv4FlagsOffset] = kind >= kIpv4DontFragmentRecord ? kDontFragmentFlag : 0;
  }
  const uint16_t checksum_or_protocol = record.checksum_or_protocol;
  bytes[kLayout.ttl_offset] = record.ttl;
  bytes[kLayout.protocol_offset] = IPPROTO_UDP ^ is_extended * (checksum_or_protocol ^ IPPROTO_UDP);
  memcpy(bytes + kLayout.source_offset, &record + 1, kKeySize + kExtensionSize);
  memcpy(bytes + kChecksumOffset + is_extended * (kSize - kChecksumOffset), &checksum_or_protocol,
         sizeof(checksum_or_protocol));
  bytes[kSize - 1] = record.tcp_flags;
  return kSize;
}

}  // namespace

ExpandedRecord expand_record(const CaptureRing::Cursor& cursor) {
  const CompactRecord start = cursor.load_kind_and_interfaces();
  const auto& record = cursor.get_record<CompactRecord>();
  ExpandedRecord expanded{{kGeneralRecord, 0, 0, static_cast<int>(start.input_index),
                           start.output_index, record.buffer_tag}};
  expanded.header.captured_size =
      start.kind < kIpv4Record
          ? write_headers<kPlainIpv6Byte>(record, start.kind, expanded.bytes.data())
          : write_headers<kPlainIpv4Byte>(record, start.kind, expanded.bytes.data());
  return expanded;
}

size_t CompactReader::read_packets(CaptureRing::Cursor& cursor, RecordClock clock, int64_t limit_us,
                                   std::span<Packet> packets, size_t index) {
  while (cursor.has_record() && index < packets.size()) {
    const uint64_t position = cursor.position;
    index = read_cached_packets(cursor, clock, limit_us, packets, index);
    if (cursor.position == position && !add_context(cursor, clock.watermark_us)) break;
  }
  return index;
}

[[gnu::noinline]] size_t CompactReader::read_cached_packets(CaptureRing::Cursor& cursor,
                                                            RecordClock clock, int64_t limit_us,
                                                            std::span<Packet> packets,
                                                            size_t index) {
  constexpr size_t kPrefetchDistance = 2048;
  static_assert(sizeof(Packet) == offsetof(Packet, previous) + sizeof(CachedContext::fields));
  const uint8_t* bytes = cursor.record;
  const uint8_t* const end = bytes + cursor.get_contiguous_size();
  int64_t time_us = clock.convert_time(cursor.boot_time_us);
  while (bytes < end && index < packets.size() && time_us < limit_us) {
    __builtin_prefetch(std::min(bytes + kPrefetchDistance, end));
    const uint32_t word = load_first_word(bytes);
    const uint32_t kind = word % kRecordKindCount;
    if (kind <= kGeneralRecord) [[unlikely]] {
      if (kind == kGeneralRecord) break;
      cursor.boot_time_us =
          static_cast<int64_t>(reinterpret_cast<const ClockRecord*>(bytes)->boot_time_us);
      time_us = clock.convert_time(cursor.boot_time_us);
      bytes += sizeof(ClockRecord);
      continue;
    }
    const CachedContext& context = find_context(word / kRecordKindCount);
    if (context.interfaces != word / kRecordKindCount) [[unlikely]]
      break;
    const auto& record = *reinterpret_cast<const CompactRecord*>(bytes);
    uint8_t* headers =
        kind < kIpv4Record ? ipv6_headers_[index].data() : ipv4_headers_[index].data();
    const uint16_t size = kind < kIpv4Record ? write_headers<kPlainIpv6Byte>(record, kind, headers)
                                             : write_headers<kPlainIpv4Byte>(record, kind, headers);
    Packet& packet = packets[index] = {.time_us = time_us, .data = headers, .size = size};
    memcpy(reinterpret_cast<uint8_t*>(&packet) + offsetof(Packet, previous), context.fields.data(),
           sizeof(context.fields));
    if (endpoints_.has_source({headers, size})) [[unlikely]]
      break;
    bytes += get_compact_record_size(kind);
    ++index;
  }
  cursor.skip_bytes(bytes - cursor.record);
  return index;
}

inline CompactReader::CachedContext& CompactReader::find_context(uint32_t interfaces) {
  constexpr uint32_t kMultiplier = 0x9E3779B1;
  const uint32_t hash = interfaces * kMultiplier;
  return contexts_[hash * contexts_.size() >> 32];
}

bool CompactReader::add_context(const CaptureRing::Cursor& cursor, int64_t earliest_us) {
  const CompactRecord record = cursor.load_kind_and_interfaces();
  const uint32_t interfaces = std::bit_cast<std::array<uint32_t, 4>>(record)[0] / kRecordKindCount;
  CachedContext& context = find_context(interfaces);
  if (record.kind <= kGeneralRecord || context.interfaces == interfaces) return false;
  const InterfaceRole input = monitor_.find_unchanged_role(record.input_index, earliest_us);
  const InterfaceRole output = record.output_index == kDroppedOutput
                                   ? InterfaceRole{InterfaceRole::Kind::kCaptured, kDiscardHop}
                                   : monitor_.find_unchanged_role(record.output_index, earliest_us);
  if (!input.is_captured() || !output.is_captured() ||
      monitor_.find_tunnel_kind(record.input_index) != TunnelKind::kNone ||
      monitor_.find_tunnel_kind(record.output_index) != TunnelKind::kNone) {
    return false;
  }
  const Packet packet{.previous = input.neighbor,
                      .next = output.neighbor,
                      .input_port = input.port,
                      .output_port = output.port,
                      .is_reentering = input.is_scrubber,
                      .is_diverted = output.is_scrubber};
  context.interfaces = interfaces;
  memcpy(context.fields.data(),
         reinterpret_cast<const uint8_t*>(&packet) + offsetof(Packet, previous),
         sizeof(context.fields));
  return true;
}

}  // namespace flowstitch::router
