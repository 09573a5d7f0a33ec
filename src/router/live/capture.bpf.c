// Two tc filters. The ingress filter appends the headers of each IP packet to the ring of its CPU.
// The kernel forwards a packet before that CPU receives the next one, so the egress filter only
// adds the output interface to the last record. Neither changes a packet or its verdict. A
// tracepoint program marks that record if the kernel drops the packet.

// The libbpf headers need the types of the kernel headers.
// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
#include <linux/tcp.h>
#include <linux/udp.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_core_read.h>
// clang-format on

#include "router/live/ring_writer.bpf.h"

// The kernel lets only programs with a GPL-compatible license read its structures.
const char kLicense[] SEC("license") = "Dual BSD/GPL";

// libbpf replaces the offsets of these fields by those of the running kernel.
struct net {
  __u64 net_cookie;
} __attribute__((preserve_access_index));

typedef struct {
  struct net* net;
} __attribute__((preserve_access_index)) possible_net_t;

struct net_device {
  unsigned long state;
  int ifindex;
  possible_net_t nd_net;
} __attribute__((preserve_access_index));

struct sk_buff {
  struct net_device* dev;
  int skb_iif;
  unsigned char* head;
  unsigned char* data;
  unsigned int end;
  __u16 network_header;
  __u16 inner_transport_header;
} __attribute__((preserve_access_index));

struct skb_shared_info {
  unsigned int gso_type;
} __attribute__((preserve_access_index));

// libbpf replaces this value too.
enum skb_drop_reason { SKB_DROP_REASON_NOT_SPECIFIED };

// The kernel's __LINK_STATE_* bits.
enum {
  kLinkIsStarted = 1 << 0,
  kLinkHasNoCarrier = 1 << 2,
};

// The kernel's SKB_GSO_* bits.
enum {
  kGsoTcp = 1 << 0 | 1 << 4,
  kGsoUdpTunnel = 1 << 10 | 1 << 11,
  kGsoUdpFragments = 1 << 16,
};

enum {
  kShortCaptureBytes = 124,  // Enough unless there are IPv6 extension headers or a tunnel.

  kIpv4WithoutOptions = 0x45,
  kIpv4FragmentBits = 0x3FFF,
  kIpv4DontFragmentBit = 0x4000,
  kFirstIpv4MulticastByte = 224,
  kIpv6LinkLocalByte = 0xFE,  // The next value is multicast.
  kPortsSize = 4,
  kTcpFlagsOffset = 13,
  kMaxLinkHeaderBytes = 0xFF,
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

// Returns the record's size, or 0 if the packet does not fit it.
static __always_inline __u32 write_compact_record(struct CompactRecord* record,
                                                  const struct __sk_buff* packet, __u64 offset) {
  const __u32 input_index = packet->ifindex;
  const __u32 protocol = packet->protocol;
  if (IS_UNLIKELY(packet->pkt_type != PACKET_HOST || packet->gso_size != 0 ||
                  input_index > kMaxCompactInterfaceIndex ||
                  protocol == bpf_htons(ETH_P_MPLS_UC))) {
    return 0;
  }
  const struct LinearBytes bytes = get_linear_bytes(packet, offset);
  const int is_ipv4 = protocol == bpf_htons(ETH_P_IP);
  const __u32 kind = is_ipv4 ? copy_ipv4_fields(record, bytes) : copy_ipv6_fields(record, bytes);
  if (IS_UNLIKELY(kind == 0)) return 0;
  record->kind = kind;
  record->input_index = input_index;
  record->output_index = kNoOutput;
  return get_compact_record_size(kind);
}

// Returns 0 for a datagram with UDP fragmentation offload, which has arrived as one packet.
static __always_inline int describe_aggregate(struct __sk_buff* packet, __u32 offset,
                                              struct CaptureAggregate* aggregate) {
  aggregate->size = packet->len - offset;
  aggregate->segment_size = packet->gso_size;
  const struct sk_buff* buffer = (const struct sk_buff*)packet;
  const struct skb_shared_info* shared =
      (void*)(BPF_CORE_READ(buffer, head) + BPF_CORE_READ(buffer, end));
  const __u32 type = BPF_CORE_READ(shared, gso_type);
  if (type & kGsoUdpTunnel) {
    aggregate->inner_tcp_offset =
        BPF_CORE_READ(buffer, inner_transport_header) - BPF_CORE_READ(buffer, network_header);
    if (!(type & kGsoTcp)) aggregate->segment_size = 0;
  }
  return !(type & kGsoUdpFragments);
}

// Sets all but the interfaces. Returns the record's size, or 0 if the packet is unreadable.
static __always_inline __u32 write_general_record(struct CaptureRecord* record,
                                                  struct __sk_buff* packet, __u32 offset,
                                                  __u32 flags) {
  const __u32 protocol = packet->protocol;
  struct CaptureAggregate aggregate = {};
  if (packet->gso_size && describe_aggregate(packet, offset, &aggregate))
    flags |= kRecordIsAggregate;
  if (protocol == bpf_htons(ETH_P_MPLS_UC)) flags |= kRecordHasLabels;
  __u64 size = packet->len - offset;
  if (size > kShortCaptureBytes && protocol != bpf_htons(ETH_P_IPV6) &&
      !(flags & kRecordIsAggregate)) {
    size = kShortCaptureBytes;
  }
  barrier_var(size);  // Keeps the following bounds checks, which the verifier needs.
  if (size > kMaxCapturedBytes) size = kMaxCapturedBytes;
  barrier_var(size);
  if (size > 1 && bpf_skb_load_bytes(packet, offset, record + 1, size) != 0) return 0;
  *(struct CaptureAggregate*)((__u8*)(record + 1) + size) = aggregate;
  record->captured_size = size;
  record->flags = flags;
  record->kind = kGeneralRecord;
  return get_record_size(size, flags);
}

// A packet with a VLAN tag passes the filters of its VLAN interface too.
static __always_inline int is_captured(const struct __sk_buff* packet) {
  enum { kVlanIdMask = 0xFFF };
  const __u32 protocol = packet->protocol;
  if (IS_UNLIKELY(packet->vlan_present) && (packet->vlan_tci & kVlanIdMask)) return 0;
  return protocol == bpf_htons(ETH_P_IP) || protocol == bpf_htons(ETH_P_IPV6) ||
         protocol == bpf_htons(ETH_P_MPLS_UC);
}

static __always_inline __u32 write_general_arrival(struct CaptureRecord* record,
                                                   struct __sk_buff* packet, __u64 offset) {
  const __u32 type = packet->pkt_type;
  const int is_for_other_host = type == PACKET_OTHERHOST || type == PACKET_BROADCAST;
  record->input_index = packet->ifindex;
  record->output_index = kNoOutput;
  return write_general_record(record, packet, offset,
                              is_for_other_host ? kRecordIsForOtherHost : 0);
}

static __always_inline void capture_arrival(struct __sk_buff* packet, __u64 offset) {
  struct Ring ring;
  if (!find_ring(&ring)) return;
  ring.state->arrival_address = ring.state->departure_address = 0;
  if (IS_UNLIKELY(!is_captured(packet))) return;
  if (is_ring_full(ring)) return count_drop(ring, packet);
  stamp_arrival(ring);
  void* record = get_next_record(ring);
  __u32 size = write_compact_record(record, packet, offset);
  if (IS_UNLIKELY(size == 0)) size = write_general_arrival(record, packet, offset);
  if (IS_UNLIKELY(size == 0)) return count_drop(ring, packet);
  ring.state->arrival_address = (__u64)packet;
  ring.state->arrival_position = ring.state->write_position;
  ring.state->arrival_offset = ring.state->write_offset;
  publish_record(ring, size);
}

// `key` holds the addresses, and the ports if `has_ports` is set.
static __always_inline int has_other_key(const __u32* arrival_key, const void* key, int size,
                                         int has_ports, struct LinearBytes bytes) {
  const int ports_index = (size - kPortsSize) / 4;
  __u32 difference = 0;
#pragma unroll
  for (int index = 0; index < ports_index; ++index) {
    difference |= ((const __u32*)key)[index] ^ arrival_key[index];
  }
  if (has_ports && !IS_UNLIKELY((const __u8*)key + size > bytes.end)) {
    difference |= ((const __u32*)key)[ports_index] ^ arrival_key[ports_index];
  }
  return IS_UNLIKELY(difference != 0);
}

// True if an unlabeled packet has other addresses or ports than on its arrival, or no lower TTL.
static __always_inline int is_rewritten(const void* arrival_key, int has_ports, __u8 arrival_ttl,
                                        const struct __sk_buff* packet, __u64 offset) {
  const struct LinearBytes bytes = get_linear_bytes(packet, offset);
  const __u32 protocol = packet->protocol;
  if (protocol == bpf_htons(ETH_P_IP)) {
    const struct iphdr* header = (const struct iphdr*)bytes.begin;
    if (IS_UNLIKELY(bytes.begin + sizeof(*header) > bytes.end)) return 0;
    return IS_UNLIKELY(header->ttl >= arrival_ttl) ||
           has_other_key(arrival_key, &header->saddr, kIpv4KeySize, has_ports, bytes);
  }
  const struct ipv6hdr* header = (const struct ipv6hdr*)bytes.begin;
  if (protocol != bpf_htons(ETH_P_IPV6) || bytes.begin + sizeof(*header) > bytes.end) return 0;
  return IS_UNLIKELY(header->hop_limit >= arrival_ttl) ||
         has_other_key(arrival_key, &header->saddr, kIpv6KeySize, has_ports, bytes);
}

// This function and the next return the new `output_index` of `arrival`.
static __always_inline int complete_compact_arrival(struct CompactRecord* arrival,
                                                    const struct __sk_buff* packet, __u64 offset) {
  int output_index = packet->ifindex;
  if (IS_UNLIKELY(output_index > kMaxCompactInterfaceIndex ||
                  is_rewritten(arrival + 1, 1, arrival->ttl, packet, offset))) {
    output_index = kOutputInNextRecord;
  }
  arrival->output_index = output_index;
  return output_index;
}

static __always_inline int complete_general_arrival(struct CaptureRecord* arrival,
                                                    const struct __sk_buff* packet, __u64 offset) {
  const struct iphdr* ipv4 = (const struct iphdr*)(arrival + 1);
  const struct ipv6hdr* ipv6 = (const struct ipv6hdr*)(arrival + 1);
  const void* key = ipv4->version == 4 ? (const void*)&ipv4->saddr : &ipv6->saddr;
  const __u8 ttl = ipv4->version == 4 ? ipv4->ttl : ipv6->hop_limit;
  const int has_ports =
      ipv4->version == 4 ? has_ipv4_ports(ipv4) : is_common_protocol(ipv6->nexthdr);
  const int needs_record =
      !(arrival->flags & kRecordHasLabels) && is_rewritten(key, has_ports, ttl, packet, offset);
  return arrival->output_index = needs_record ? kOutputInNextRecord : packet->ifindex;
}

static __always_inline void capture_departure(struct __sk_buff* packet, __u64 offset) {
  struct Ring ring;
  // A packet that this host originated, or that a tunnel interface encapsulated, has no input.
  if (IS_UNLIKELY(packet->ingress_ifindex == 0 || !is_captured(packet)) || !find_ring(&ring))
    return;
  __u32 flags = kRecordIsRewrite;
  if (IS_UNLIKELY(ring.state->arrival_address != (__u64)packet ||
                  load_read_position(ring) > ring.state->arrival_position)) {
    if (is_ring_full(ring)) return;   // The arrival has been counted, as a record or as a drop.
    ring.state->arrival_address = 0;  // Its rewrite could no longer be the next record.
    append_clock_record(ring);
    flags = kRecordIsDeparture;
  } else {
    ring.state->arrival_address = 0;
    struct CompactRecord* arrival = get_record(ring, ring.state->arrival_offset);
    const int output_index = IS_UNLIKELY(arrival->kind == kGeneralRecord)
                                 ? complete_general_arrival((void*)arrival, packet, offset)
                                 : complete_compact_arrival(arrival, packet, offset);
    if (!IS_UNLIKELY(output_index == kOutputInNextRecord)) {
      ring.state->departure_input_index = packet->ingress_ifindex;
      ring.state->departure_address = (__u64)packet;
      return;
    }
  }
  struct CaptureRecord* record = get_next_record(ring);
  *record =
      (struct CaptureRecord){kGeneralRecord, flags, 0, packet->ingress_ifindex, packet->ifindex};
  publish_record(ring,
                 write_general_record(record, packet, offset, flags) ?: get_record_size(0, 0));
}

// The link header of a layer 3 interface is usually empty, but that of GRE is the outer header.
static __always_inline __u64 read_link_header_size(const struct __sk_buff* packet) {
  const struct sk_buff* buffer = (const struct sk_buff*)packet;
  const __u8* network_header = BPF_CORE_READ(buffer, head) + BPF_CORE_READ(buffer, network_header);
  return (network_header - BPF_CORE_READ(buffer, data)) & kMaxLinkHeaderBytes;
}

SEC("tc")
int capture_ethernet_ingress(struct __sk_buff* packet) {
  capture_arrival(packet, ETH_HLEN);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int capture_ethernet_egress(struct __sk_buff* packet) {
  capture_departure(packet, ETH_HLEN);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int capture_layer3_ingress(struct __sk_buff* packet) {
  capture_arrival(packet, read_link_header_size(packet));
  return TC_ACT_UNSPEC;
}

SEC("tc")
int capture_layer3_egress(struct __sk_buff* packet) {
  capture_departure(packet, read_link_header_size(packet));
  return TC_ACT_UNSPEC;
}

// Many drivers also release the packets that they have sent through kfree_skb, without a reason.
static __always_inline int is_transmission_failure(const struct net_device* device, __u32 reason) {
  return reason != bpf_core_enum_value(enum skb_drop_reason, SKB_DROP_REASON_NOT_SPECIFIED) ||
         (device->state & (kLinkIsStarted | kLinkHasNoCarrier)) != kLinkIsStarted;
}

// A packet that another record follows may have left as a copy.
static __always_inline void mark_input_drop(struct Ring ring, struct CompactRecord* arrival,
                                            const struct sk_buff* buffer) {
  if (arrival->kind != kGeneralRecord && arrival->input_index == buffer->skb_iif &&
      ring.state->arrival_position + get_compact_record_size(arrival->kind) ==
          ring.state->write_position) {
    arrival->output_index = kDroppedOutput;
  }
}

static __always_inline void mark_output_drop(struct Ring ring, struct CompactRecord* arrival,
                                             const struct sk_buff* buffer, __u32 reason) {
  if (ring.state->departure_input_index != buffer->skb_iif) return;
  const struct net_device* device = buffer->dev;
  if (device->nd_net.net->net_cookie != kSettings.namespace_cookie ||
      !is_transmission_failure(device, reason)) {
    return;
  }
  if (arrival->kind == kGeneralRecord) {
    struct CaptureRecord* record = (struct CaptureRecord*)arrival;
    if (record->output_index == device->ifindex) record->output_index = kDroppedOutput;
  } else if (arrival->output_index == device->ifindex) {
    arrival->output_index = kDroppedOutput;
  }
}

// Runs for each packet that the host drops, in any namespace. The address alone does not identify
// a packet, because the kernel reuses it, and a veth passes the same sk_buff to its peer.
SEC("tp_btf/kfree_skb")
int capture_drop(const __u64* arguments) {
  const struct sk_buff* buffer = (const struct sk_buff*)arguments[0];
  struct Ring ring;
  if (!find_ring(&ring) || load_read_position(ring) > ring.state->arrival_position) return 0;
  // A filter may interrupt this program. It then changes the addresses, which are compared
  // afterwards.
  struct CompactRecord* arrival = get_record(ring, ring.state->arrival_offset);
  asm volatile("" ::: "memory");
  if (ring.state->arrival_address == (__u64)buffer) {
    mark_input_drop(ring, arrival, buffer);
  } else if (ring.state->departure_address == (__u64)buffer) {
    mark_output_drop(ring, arrival, buffer, arguments[2]);
  }
  return 0;
}
