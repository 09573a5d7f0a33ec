// Locates the headers of a packet, for the capture and the port counter programs.
#pragma once

#include "router/live/capture_record.h"
#include "router/live/kernel_types.bpf.h"

enum {
  kVlanIdBitCount = 12,
  kVlanIdMask = (1 << kVlanIdBitCount) - 1,
  kLabelSize = 4,
  kMaxLabelCount = 16,
  kMaxLinkHeaderBytes = 0xFFF,
};

// Defines a function that applies `step` up to 24 times, until it no longer changes `bits`. Two
// levels make a long loop, which the verifier would otherwise follow through every iteration.
#define DEFINE_REPETITION(name, step)                              \
  __noinline __u64 name(struct __sk_buff* packet, __u64 bits) {    \
    _Pragma("nounroll") for (int count = 0; count < 24; ++count) { \
      const __u64 next_bits = step(packet, bits);                  \
      if (next_bits == bits) break;                                \
      bits = next_bits;                                            \
    }                                                              \
    return bits;                                                   \
  }

struct VlanTag {
  __be16 control;
  __be16 protocol;
};

// What follows the link header and the VLAN tags.
union NetworkHeader {
  struct {
    __u16 offset;
    __be16 protocol;
    __u32 vlan_ids;  // Those above 0, with the innermost in the lowest kVlanIdBitCount bits.
  };
  __u64 bits;
};

static __always_inline int is_vlan_protocol(__be16 protocol) {
  return protocol == bpf_htons(ETH_P_8021Q) || protocol == bpf_htons(ETH_P_8021AD);
}

static __always_inline int is_ip_or_mpls(__be16 protocol) {
  return protocol == bpf_htons(ETH_P_IP) || protocol == bpf_htons(ETH_P_IPV6) ||
         protocol == bpf_htons(ETH_P_MPLS_UC);
}

// Has no branch, which the verifier would follow in each iteration of a loop.
static __always_inline __u32 append_vlan_id(__u32 vlan_ids, __u32 control) {
  const __u32 id = control & kVlanIdMask;
  return vlan_ids << ((id + kVlanIdMask) >> kVlanIdBitCount) * kVlanIdBitCount | id;
}

static __always_inline union NetworkHeader skip_vlan_tag(union NetworkHeader header,
                                                         struct VlanTag tag) {
  return (union NetworkHeader){{header.offset + sizeof(tag), tag.protocol,
                                append_vlan_id(header.vlan_ids, bpf_ntohs(tag.control))}};
}

// This function and the next two take and return NetworkHeader::bits.
__noinline __u64 skip_one_vlan_tag(struct __sk_buff* packet, __u64 header_bits) {
  const union NetworkHeader header = {.bits = header_bits};
  if (!is_vlan_protocol(header.protocol)) return header_bits;
  struct VlanTag tag;
  bpf_skb_load_bytes(packet, header.offset, &tag, sizeof(tag));  // A failure clears `tag`.
  return skip_vlan_tag(header, tag).bits;
}

DEFINE_REPETITION(skip_some_vlan_tags, skip_one_vlan_tag)
DEFINE_REPETITION(skip_vlan_tags, skip_some_vlan_tags)

static __always_inline union NetworkHeader find_network_header(struct __sk_buff* packet,
                                                               __u32 link_header_size) {
  union NetworkHeader header = {{link_header_size, packet->protocol}};
  if (packet->vlan_present) header.vlan_ids = packet->vlan_tci & kVlanIdMask;
  if (is_vlan_protocol(header.protocol)) header.bits = skip_vlan_tags(packet, header.bits);
  return header;
}

// The link header of a layer 3 interface is usually empty, but that of GRE is the outer header.
static __always_inline __u64 read_link_header_size(const void* packet) {
  const struct sk_buff* buffer = packet;
  const __u8* network_header = BPF_CORE_READ(buffer, head) + BPF_CORE_READ(buffer, network_header);
  return (network_header - BPF_CORE_READ(buffer, data)) & kMaxLinkHeaderBytes;
}

// Describes a packet with a gso_size, from `offset` on. Returns 0 for a datagram with UDP
// fragmentation offload, which is one packet.
static __always_inline int describe_aggregate(const void* packet, __u32 offset,
                                              struct CaptureAggregate* aggregate) {
  enum { kTcpDataOffsetOffset = 12 };
  const struct sk_buff* buffer = packet;
  const __u8* head = BPF_CORE_READ(buffer, head);
  const struct skb_shared_info* shared = (void*)(head + BPF_CORE_READ(buffer, end));
  const __u32 type = BPF_CORE_READ(shared, gso_type);
  // The offloaded checksum starts at the innermost transport header, whatever precedes that.
  const __u32 transport_offset =
      BPF_CORE_READ_BITFIELD_PROBED(buffer, ip_summed) == kChecksumPartial
          ? BPF_CORE_READ(buffer, csum_start)
          : BPF_CORE_READ(buffer, transport_header);
  __u8 transport_size = (type & kGsoUdpSegments) ? sizeof(struct udphdr) : 0;
  if ((type & kGsoTcp) && transport_offset + kTcpDataOffsetOffset < BPF_CORE_READ(buffer, tail)) {
    bpf_probe_read_kernel(&transport_size, 1, head + transport_offset + kTcpDataOffsetOffset);
    transport_size = (transport_size >> 4) * 4;
  }
  aggregate->size = BPF_CORE_READ(buffer, len) - offset;
  aggregate->segment_size = transport_size > 0 ? BPF_CORE_READ(shared, gso_size) : 0;
  aggregate->header_size =
      head + transport_offset + transport_size - (BPF_CORE_READ(buffer, data) + offset);
  return !(type & kGsoUdpFragments);
}
