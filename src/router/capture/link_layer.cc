#include "router/capture/link_layer.h"

namespace flowstitch::router {
namespace {

// The values from kIp on end the parse.
enum class Layer : uint8_t {
  kEthernet,
  kVlan,
  kSnap,
  kMpls,
  kPppoe,
  kPpp,
  kLinuxCooked,
  kLinuxCooked2,
  kLoopback,
  kNflog,
  kIp,
  kNotIp,
  kTruncated,
  kUnsupported,
};

// The type of the header at the start of `bytes`.
struct Cursor {
  Layer layer = Layer::kTruncated;
  ByteView bytes;
};

constexpr uint16_t kMaxEthernetLength = 1500;  // Greater values of the field are EtherTypes.
constexpr size_t kPppoeHeaderSize = 6;
constexpr size_t kLoopbackHeaderSize = 4;

Layer get_link_type_layer(uint16_t link_type) {
  switch (link_type) {
    case kLinkTypeEthernet:
      return Layer::kEthernet;
    case kLinkTypeRawIp:
    case 12:   // DLT_RAW, which old writers stored.
    case 14:   // DLT_RAW on OpenBSD.
    case 228:  // IPV4
    case 229:  // IPV6
      return Layer::kIp;
    case 0:    // NULL
    case 108:  // LOOP
      return Layer::kLoopback;
    case 9:   // PPP
    case 50:  // PPP_HDLC
      return Layer::kPpp;
    case 51:  // PPP_ETHER
      return Layer::kPppoe;
    case 104:  // C_HDLC has the layout of a VLAN tag: two bytes and an EtherType.
      return Layer::kVlan;
    case 113:  // LINUX_SLL
      return Layer::kLinuxCooked;
    case kLinkTypeMpls:
      return Layer::kMpls;
    case 239:  // NFLOG
      return Layer::kNflog;
    case 276:  // LINUX_SLL2
      return Layer::kLinuxCooked2;
    default:
      return Layer::kUnsupported;
  }
}

Layer get_ether_type_layer(uint16_t ether_type) {
  switch (ether_type) {
    case kEtherTypeIpv4:
    case kEtherTypeIpv6:
      return Layer::kIp;
    case 0x8100:  // 802.1Q
    case 0x88A8:  // 802.1ad
    case 0x9100:  // Stacked tags before 802.1ad.
      return Layer::kVlan;
    case 0x8847:
    case 0x8848:
      return Layer::kMpls;
    case 0x8864:
      return Layer::kPppoe;
    default:
      return ether_type <= kMaxEthernetLength ? Layer::kSnap : Layer::kNotIp;
  }
}

// Skips a header of `header_size` bytes that has an EtherType at `type_offset`.
Cursor skip_typed_header(ByteView bytes, size_t type_offset, size_t header_size) {
  if (bytes.size() < header_size) return {};
  return {get_ether_type_layer(read_big_endian_16(bytes, type_offset)), bytes.subspan(header_size)};
}

Cursor skip_ethernet_header(ByteView bytes) {
  return skip_typed_header(bytes, kEtherTypeOffset, kEtherTypeOffset + 2);
}

Cursor skip_snap_header(ByteView bytes) {
  constexpr std::array<uint8_t, 6> kPrefix = {0xAA, 0xAA, 0x03, 0, 0, 0};
  if (bytes.size() < kPrefix.size() || !std::ranges::equal(bytes.first(kPrefix.size()), kPrefix)) {
    return {Layer::kNotIp};
  }
  return skip_typed_header(bytes, kPrefix.size(), kPrefix.size() + 2);
}

// MPLS does not name its payload. Like a router, this infers it from the first four bits.
Cursor skip_mpls_label(ByteView bytes) {
  constexpr size_t kControlWordSize = 4;
  if (bytes.size() <= kLabelSize) return {};
  const ByteView payload = bytes.subspan(kLabelSize);
  const bool is_bottom_of_stack = (bytes[2] & 1) != 0;
  if (!is_bottom_of_stack) return {Layer::kMpls, payload};
  switch (payload[0] >> 4) {
    case 4:
    case 6:
      return {Layer::kIp, payload};
    case 0: {
      // A pseudowire control word, or a MAC address that starts with 0.
      const Cursor inner = skip_ethernet_header(skip_bytes(payload, kControlWordSize));
      const bool has_control_word = inner.layer != Layer::kNotIp && inner.layer != Layer::kSnap;
      return has_control_word ? inner : Cursor{Layer::kEthernet, payload};
    }
    default:
      return {Layer::kEthernet, payload};
  }
}

Cursor skip_ppp_header(ByteView bytes) {
  constexpr uint16_t kAddressAndControl = 0xFF03;
  if (bytes.size() < 2) return {};
  if (read_big_endian_16(bytes, 0) == kAddressAndControl) return {Layer::kPpp, bytes.subspan(2)};
  const bool is_compressed = (bytes[0] & 1) != 0;
  const ByteView payload = bytes.subspan(is_compressed ? 1 : 2);
  switch (is_compressed ? bytes[0] : read_big_endian_16(bytes, 0)) {
    case 0x0021:
    case 0x0057:
      return {Layer::kIp, payload};
    case 0x0281:
    case 0x0283:
      return {Layer::kMpls, payload};
    default:
      return {Layer::kNotIp};
  }
}

// Attributes have the capturing host's byte order. Their types are below 256, which reveals it.
Cursor skip_nflog_header(ByteView bytes) {
  constexpr size_t kHeaderSize = 4;
  constexpr uint8_t kIpv4Family = 2;
  constexpr uint8_t kIpv6Family = 10;
  constexpr uint8_t kPayloadAttribute = 9;
  if (bytes.empty()) return {};
  if (bytes[0] != kIpv4Family && bytes[0] != kIpv6Family) return {Layer::kNotIp};
  for (bytes = skip_bytes(bytes, kHeaderSize); bytes.size() >= kHeaderSize;) {
    const bool is_big_endian = bytes[2] == 0;
    const size_t size = is_big_endian ? read_big_endian_16(bytes, 0) : bytes[1] << 8 | bytes[0];
    if (size < kHeaderSize) break;
    if (bytes[is_big_endian ? 3 : 2] == kPayloadAttribute) {
      return {Layer::kIp, bytes.subspan(kHeaderSize)};
    }
    bytes = skip_bytes(bytes, (size + 3) / 4 * 4);
  }
  return {};
}

Cursor skip_header(const Cursor& cursor) {
  switch (cursor.layer) {
    case Layer::kEthernet:
      return skip_ethernet_header(cursor.bytes);
    case Layer::kVlan:
      return skip_typed_header(cursor.bytes, 2, 4);
    case Layer::kLinuxCooked:
      return skip_typed_header(cursor.bytes, 14, 16);
    case Layer::kLinuxCooked2:
      return skip_typed_header(cursor.bytes, 0, 20);
    case Layer::kSnap:
      return skip_snap_header(cursor.bytes);
    case Layer::kMpls:
      return skip_mpls_label(cursor.bytes);
    case Layer::kPppoe:
      return {Layer::kPpp, skip_bytes(cursor.bytes, kPppoeHeaderSize)};
    case Layer::kPpp:
      return skip_ppp_header(cursor.bytes);
    case Layer::kLoopback:
      return {Layer::kIp, skip_bytes(cursor.bytes, kLoopbackHeaderSize)};
    case Layer::kNflog:
      return skip_nflog_header(cursor.bytes);
    default:
      return cursor;
  }
}

}  // namespace

IpHeaderLocation skip_link_headers(uint16_t link_type, ByteView frame) {
  Cursor cursor{get_link_type_layer(link_type), frame};
  // Each step consumes at least one byte or ends the parse.
  while (cursor.layer < Layer::kIp && cursor.layer != Layer::kMpls) cursor = skip_header(cursor);
  const bool has_label = cursor.layer == Layer::kMpls && cursor.bytes.size() > kLabelTtlOffset;
  const uint8_t label_ttl = has_label ? cursor.bytes[kLabelTtlOffset] : 0;
  while (cursor.layer < Layer::kIp) cursor = skip_header(cursor);
  switch (cursor.layer) {
    case Layer::kIp:
      return {ParseStatus::kParsed, cursor.bytes, label_ttl};
    case Layer::kNotIp:
      return {ParseStatus::kNotIp};
    case Layer::kTruncated:
      return {ParseStatus::kTruncated};
    default:
      return {ParseStatus::kUnsupportedLinkType};
  }
}

}  // namespace flowstitch::router
