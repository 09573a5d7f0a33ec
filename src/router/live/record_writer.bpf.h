// Copies the headers of a packet into a record, for capture.bpf.c.
#pragma once

#include "router/live/packet_headers.bpf.h"

enum {
  kShortCaptureBytes = 124,      // Enough unless there are IPv6 extension headers or a tunnel.
  kOriginatedCaptureBytes = 56,  // Two labels, an IPv6 header and 8 bytes.

  kIpv4WithoutOptions = 0x45,
  kIpv4FragmentBits = 0x3FFF,
  kIpv4DontFragmentBit = 0x4000,
  kFirstIpv4MulticastByte = 224,
  kIpv6LinkLocalByte = 0xFE,  // The next value is multicast.
  kPortsSize = 4,
  kTcpFlagsOffset = 13,
  kMinExtensionSize = 8,
  kMaxCapturedExtensionBytes = 120,
  kUpperLayerBytes = 80,  // Captured after longer extension headers.
};

// The part of a packet, from its network header on, that a filter can read without a call.
struct LinearBytes {
  const __u8* begin;
  const __u8* end;
};

static __always_inline struct LinearBytes get_linear_bytes(const struct __sk_buff* packet,
                                                           __u64 offset) {
  return (struct LinearBytes){(__u8*)(long)packet->data + offset, (__u8*)(long)packet->data_end};
}

// True if the process needs at most the first 8 bytes of the protocol's header, and TCP's flags.
static __always_inline int is_common_protocol(__u8 protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP ||
         IS_UNLIKELY(protocol == IPPROTO_ICMP || protocol == IPPROTO_ESP ||
                     protocol == IPPROTO_GRE || protocol == IPPROTO_SCTP);
}

// True if the header of a common protocol follows the addresses. Its first 4 bytes count as ports.
static __always_inline int has_ipv4_ports(const struct iphdr* header) {
  return *(const __u8*)header == kIpv4WithoutOptions &&
         !(header->frag_off & bpf_htons(kIpv4FragmentBits)) && is_common_protocol(header->protocol);
}

// Returns 0 unless `bytes`, which contain `key`, have the needed part of the transport header.
static __always_inline int copy_key_and_transport_fields(struct CompactRecord* record,
                                                         const void* key, int key_size,
                                                         __u8 protocol, struct LinearBytes bytes) {
  const __u8* header = (const __u8*)key + key_size - kPortsSize;
  __u32* words = (__u32*)(record + 1);
  if (IS_UNLIKELY(header + sizeof(struct udphdr) > bytes.end)) return 0;
#pragma unroll
  for (int index = 0; index < key_size / 4; ++index) words[index] = ((const __u32*)key)[index];
  if (protocol == IPPROTO_UDP) {
    record->checksum_or_protocol = ((const struct udphdr*)header)->check;
    return 1;
  }
  record->checksum_or_protocol = protocol;
  if (IS_UNLIKELY(protocol != IPPROTO_TCP)) {
    words[key_size / 4] = *(const __u32*)(header + kPortsSize);
    return 1;
  }
  if (IS_UNLIKELY(header + kTcpFlagsOffset + 1 > bytes.end)) return 0;
  const struct tcphdr* tcp = (const struct tcphdr*)header;
  words[key_size / 4] = bpf_htonl(bpf_ntohl(tcp->seq) + bpf_ntohl(tcp->ack_seq));
  record->tcp_flags = header[kTcpFlagsOffset];
  return 1;
}

// This function and the next return the record's kind, or 0 if the packet does not fit it.
static __always_inline __u32 copy_ipv4_fields(struct CompactRecord* record,
                                              struct LinearBytes bytes) {
  const struct iphdr* header = (const struct iphdr*)bytes.begin;
  if (IS_UNLIKELY(bytes.begin + sizeof(*header) > bytes.end || !has_ipv4_ports(header) ||
                  *(const __u8*)&header->daddr >= kFirstIpv4MulticastByte)) {
    return 0;
  }
  const __u8 protocol = header->protocol;
  if (!copy_key_and_transport_fields(record, &header->saddr, kIpv4KeySize, protocol, bytes))
    return 0;
  record->length = header->tot_len;
  record->identification = header->id;
  record->ttl = header->ttl;
  const int may_fragment = !(header->frag_off & bpf_htons(kIpv4DontFragmentBit));
  return (may_fragment ? kIpv4Record : kIpv4DontFragmentRecord) |
         (protocol != IPPROTO_UDP) * kExtendedKindBit;
}

static __always_inline __u32 copy_ipv6_fields(struct CompactRecord* record,
                                              struct LinearBytes bytes) {
  const struct ipv6hdr* header = (const struct ipv6hdr*)bytes.begin;
  if (IS_UNLIKELY(bytes.begin + sizeof(*header) > bytes.end || header->version != 6 ||
                  !is_common_protocol(header->nexthdr) ||
                  *(const __u8*)&header->daddr >= kIpv6LinkLocalByte)) {
    return 0;
  }
  const __u8 protocol = header->nexthdr;
  if (!copy_key_and_transport_fields(record, &header->saddr, kIpv6KeySize, protocol, bytes))
    return 0;
  record->length = header->payload_len;
  record->ttl = header->hop_limit;
  return kIpv6Record | (protocol != IPPROTO_UDP) * kExtendedKindBit;
}

// Sets all but the first word and the buffer tag. Returns the record's kind, or 0 if the packet
// does not fit a CompactRecord.
static __always_inline __u32 write_compact_record(struct CompactRecord* record,
                                                  const struct __sk_buff* packet, __be16 protocol,
                                                  struct LinearBytes bytes) {
  if (IS_UNLIKELY(packet->pkt_type != PACKET_HOST || packet->gso_size != 0 ||
                  packet->ifindex > kMaxCompactInterfaceIndex ||
                  protocol == bpf_htons(ETH_P_MPLS_UC))) {
    return 0;
  }
  return protocol == bpf_htons(ETH_P_IP) ? copy_ipv4_fields(record, bytes)
                                         : copy_ipv6_fields(record, bytes);
}

static __always_inline int is_extension_header(__u8 protocol) {
  const __u64 protocols = 1ULL << IPPROTO_HOPOPTS | 1ULL << IPPROTO_ROUTING |
                          1ULL << IPPROTO_FRAGMENT | 1ULL << IPPROTO_AH | 1ULL << IPPROTO_DSTOPTS;
  return protocol < 64 && (protocols >> protocol & 1);
}

// A position in a chain of IPv6 extension headers.
union ExtensionCursor {
  struct {
    __u16 offset;
    __u16 kept_offset;  // Of the last routing or fragment header so far, or 0.
    __u8 protocol;
    __u8 kept_protocol;
    __u16 is_at_end;
  };
  __u64 bits;
};

// This function and the next two take and return ExtensionCursor::bits.
__noinline __u64 skip_extension_header(struct __sk_buff* packet, __u64 cursor_bits) {
  enum { kFragmentOffsetBits = 0xFFF8 };
  union ExtensionCursor cursor = {.bits = cursor_bits};
  struct {
    __u8 next_protocol;
    __u8 length;
    __be16 fragment_field;
  } header;
  const __u8 protocol = cursor.protocol;
  cursor.is_at_end = cursor.is_at_end || !is_extension_header(protocol) ||
                     bpf_skb_load_bytes(packet, cursor.offset, &header, sizeof(header)) != 0;
  if (cursor.is_at_end) return cursor.bits;
  if (protocol == IPPROTO_ROUTING || protocol == IPPROTO_FRAGMENT) {
    cursor.kept_offset = cursor.offset;
    cursor.kept_protocol = protocol;
  }
  cursor.protocol = header.next_protocol;
  cursor.offset += kMinExtensionSize;
  if (protocol == IPPROTO_FRAGMENT) {
    cursor.is_at_end = header.fragment_field & bpf_htons(kFragmentOffsetBits);
  } else {
    cursor.offset += header.length * (protocol == IPPROTO_AH ? 4 : 8);
  }
  return cursor.bits;
}

DEFINE_REPETITION(skip_some_extension_headers, skip_extension_header)
DEFINE_REPETITION(skip_extension_headers, skip_some_extension_headers)

// Returns the size of the label stack at `offset`.
__noinline __u64 measure_label_stack(struct __sk_buff* packet, __u32 offset) {
  __u8 label[kLabelSize] = {};
  __u32 size = 0;
  for (; size < kMaxLabelCount * kLabelSize && !(label[2] & 1); size += kLabelSize)
    bpf_skb_load_bytes(packet, offset + size, label, sizeof(label));
  return size;
}

// `bytes` are the kMaxCapturedBytes at `offset`. If IPv6 extension headers displace the ports,
// keeps only the start of the last routing or fragment header. Returns the new number of bytes.
static __always_inline __u64 shorten_extension_headers(__u8* bytes, struct __sk_buff* packet,
                                                       __u32 offset, __u32 flags) {
  __u64 size = (flags & kRecordHasLabels) ? measure_label_stack(packet, offset) & 0x7F : 0;
  struct ipv6hdr* header = (struct ipv6hdr*)(bytes + size);
  if (header->version != 6 || !is_extension_header(header->nexthdr)) return kMaxCapturedBytes;
  size += sizeof(*header);
  union ExtensionCursor end = {{.offset = offset + size, .protocol = header->nexthdr}};
  end.bits = skip_extension_headers(packet, end.bits);
  if (end.offset <= offset + size + kMaxCapturedExtensionBytes || end.offset >= packet->len)
    return kMaxCapturedBytes;
  header->nexthdr = end.kept_offset != 0 ? end.kept_protocol : end.protocol;
  if (end.kept_offset != 0) {
    bpf_skb_load_bytes(packet, end.kept_offset, bytes + size, kMinExtensionSize);
    bytes[size] = end.protocol;
    bytes[size + 1] = 0;
    size += kMinExtensionSize;
  }
  __u64 last_index = packet->len - end.offset - 1;
  if (last_index >= kUpperLayerBytes) last_index = kUpperLayerBytes - 1;
  barrier_var(last_index);  // The verifier needs the following mask.
  const __u64 upper_layer_size = (last_index & 0x7F) + 1;
  bpf_skb_load_bytes(packet, end.offset, bytes + size, upper_layer_size);
  return size + upper_layer_size;
}

// Sets all but the interfaces and the buffer tag. Returns the record's size.
static __always_inline __u32 write_general_record(struct CaptureRecord* record,
                                                  struct __sk_buff* packet, __be16 protocol,
                                                  __u32 offset, __u32 flags) {
  __u8* bytes = (__u8*)(record + 1);
  if (protocol == bpf_htons(ETH_P_MPLS_UC)) flags |= kRecordHasLabels;
  __u32 max_size = protocol == bpf_htons(ETH_P_IP) ? kShortCaptureBytes : kMaxCapturedBytes;
  if (flags & kRecordIsOriginated) max_size = kOriginatedCaptureBytes;
  __u64 size = packet->len > offset ? packet->len - offset : 0;
  if (size > 0) {
    __u64 last_index = (size < max_size ? size : max_size) - 1;
    barrier_var(last_index);  // The verifier needs the following mask.
    size = (last_index & (kMaxCapturedBytes - 1)) + 1;
    bpf_skb_load_bytes(packet, offset, bytes, size);
  }
  if (size == kMaxCapturedBytes) size = shorten_extension_headers(bytes, packet, offset, flags);
  if (packet->gso_size && describe_aggregate(packet, offset, (void*)(bytes + size)))
    flags |= kRecordIsAggregate;
  record->captured_size = size;
  record->flags = flags;
  record->kind = kGeneralRecord;
  return get_record_size(size, flags);
}
