// Two tc filters. The ingress filter appends the headers of each IP packet to the ring of its CPU.
// The kernel forwards a packet before that CPU receives the next one, so the egress filter only
// adds the output interface to the last record. Neither changes a packet or its verdict.
//
// Filters run with software interrupts disabled, so each ring has one writer at a time.

// The libbpf headers need the types of the kernel headers.
// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_core_read.h>
// clang-format on

#include "router/live/capture_record.h"

// The kernel lets only programs with a GPL-compatible license read its structures.
const char kLicense[] SEC("license") = "Dual BSD/GPL";

// libbpf replaces the offsets of these fields by those of the running kernel.
struct sk_buff {
  unsigned char* head;
  unsigned char* data;
  unsigned int end;
  __u16 network_header;
  __u16 inner_transport_header;
} __attribute__((preserve_access_index));

struct skb_shared_info {
  unsigned int gso_type;
} __attribute__((preserve_access_index));

// The kernel's SKB_GSO_* bits.
enum {
  kGsoTcp = 1 << 0 | 1 << 4,
  kGsoUdpTunnel = 1 << 10 | 1 << 11,
  kGsoUdpFragments = 1 << 16,
};

enum {
  // These end after the ports or the TCP flags, and leave no padding in the record.
  kIpv4UdpBytes = 28,
  kIpv4TcpBytes = 36,
  kIpv6UdpBytes = 44,
  kIpv6TcpBytes = 60,
  kShortCaptureBytes = 124,  // Enough unless there are IPv6 extension headers or a tunnel.

  kIpv4WithoutOptions = 0x45,
  kIpv4FragmentBits = 0x3FFF,
  kFirstIpv4MulticastByte = 224,
  kIpv6MulticastByte = 0xFF,
  kMaxLinkHeaderBytes = 0xFF,

  // Reading the clock takes longer than the rest of a filter. While readings are less than
  // kBusyIntervalUs apart, each one also stamps the next kTimeReuseCount arrivals of its timer
  // tick.
  kBusyIntervalUs = 200,
  kTimeReuseCount = 15,
};

const volatile __u64 kRingMask = 0;  // The loader sets this and the sizes of the maps.

// Both maps are indexed by CPU.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(key_size, sizeof(__u32));
} ring_states SEC(".maps"), rings SEC(".maps");

struct Ring {
  struct CaptureRingState* state;
  __u8* bytes;
};

static __always_inline int find_ring(struct Ring* ring) {
  const __u32 cpu = bpf_get_smp_processor_id();
  ring->state = bpf_map_lookup_elem(&ring_states, &cpu);
  if (!ring->state) return 0;
  ring->bytes = bpf_map_lookup_elem(&rings, &cpu);
  return ring->bytes != 0;
}

static __always_inline struct CaptureRecord* get_record(struct Ring ring, __u64 position) {
  return (struct CaptureRecord*)(ring.bytes + (position & kRingMask));
}

static __always_inline __u64 load_read_position(struct Ring ring) {
  return *(volatile __u64*)&ring.state->read_position;
}

static __always_inline void count_drop(struct Ring ring, const struct __sk_buff* packet) {
  const __u32 segment_count = packet->gso_segs;
  ring.state->drop_count += segment_count > 1 ? segment_count : 1;
}

// Returns the next record if the ring has room for one of any size.
static __always_inline struct CaptureRecord* reserve_record(struct Ring ring) {
  const __u64 position = ring.state->write_position;
  const __u64 end = position + get_record_size(kMaxCapturedBytes, kRecordIsAggregate);
  return end - load_read_position(ring) > kRingMask ? 0 : get_record(ring, position);
}

static __always_inline void publish_record(struct Ring ring, const struct CaptureRecord* record) {
  const __u64 end =
      ring.state->write_position + get_record_size(record->captured_size, record->flags);
#ifdef HOST_x86_64  // Its stores become visible in program order.
  asm volatile("" ::: "memory");
  *(volatile __u64*)&ring.state->write_position = end;
#else
  __sync_lock_test_and_set(&ring.state->write_position, end);
#endif
}

static __always_inline __u64 read_boot_time_us(void) { return bpf_ktime_get_boot_ns() / 1000; }

static __always_inline __u64 get_arrival_time_us(struct CaptureRingState* state) {
  const __u64 tick = bpf_jiffies64();
  if (state->remaining_time_uses > 0 && tick == state->tick) {
    --state->remaining_time_uses;
    return state->boot_time_us;
  }
  const __u64 time_us = read_boot_time_us();
  state->remaining_time_uses =
      time_us - state->boot_time_us < kBusyIntervalUs ? kTimeReuseCount : 0;
  state->boot_time_us = time_us;
  state->tick = tick;
  return time_us;
}

// The part of a packet, from its network header on, that a filter can read without a call.
struct LinearBytes {
  const __u8* begin;
  const __u8* end;
};

static __always_inline struct LinearBytes get_linear_bytes(const struct __sk_buff* packet,
                                                           __u64 offset) {
  return (struct LinearBytes){(__u8*)(long)packet->data + offset, (__u8*)(long)packet->data_end};
}

// `size` is a constant, and 4 more than a multiple of 8.
static __always_inline int copy_words(struct CaptureRecord* record, struct LinearBytes bytes,
                                      int size) {
  if (bytes.begin + size > bytes.end) return 0;
  __u8* output = (__u8*)(record + 1);
  *(__u32*)output = *(const __u32*)bytes.begin;
#pragma unroll
  for (int offset = 4; offset < size; offset += 8) {
    *(__u64*)(output + offset) = *(const __u64*)(bytes.begin + offset);
  }
  record->captured_size = size;
  record->flags = 0;
  return 1;
}

// Returns 0 unless the packet fits a record without flags.
static __always_inline int copy_common_headers(struct CaptureRecord* record,
                                               struct LinearBytes bytes, __u32 protocol) {
  if (protocol == bpf_htons(ETH_P_IP)) {
    const struct iphdr* header = (const struct iphdr*)bytes.begin;
    if (bytes.begin + sizeof(*header) > bytes.end || bytes.begin[0] != kIpv4WithoutOptions ||
        (header->frag_off & bpf_htons(kIpv4FragmentBits)) ||
        *(const __u8*)&header->daddr >= kFirstIpv4MulticastByte) {
      return 0;
    }
    if (header->protocol == IPPROTO_TCP) return copy_words(record, bytes, kIpv4TcpBytes);
    return header->protocol == IPPROTO_UDP && copy_words(record, bytes, kIpv4UdpBytes);
  }
  const struct ipv6hdr* header = (const struct ipv6hdr*)bytes.begin;
  if (protocol != bpf_htons(ETH_P_IPV6) || bytes.begin + sizeof(*header) > bytes.end ||
      *(const __u8*)&header->daddr == kIpv6MulticastByte) {
    return 0;
  }
  if (header->nexthdr == IPPROTO_TCP) return copy_words(record, bytes, kIpv6TcpBytes);
  return header->nexthdr == IPPROTO_UDP && copy_words(record, bytes, kIpv6UdpBytes);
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

static __always_inline int copy_any_headers(struct CaptureRecord* record, struct __sk_buff* packet,
                                            __u32 offset, __u32 flags) {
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
  record->flags = flags | kRecordIsUncommon;
  return 1;
}

// A packet with a VLAN tag passes the filters of its VLAN interface too.
static __always_inline int is_captured(const struct __sk_buff* packet) {
  enum { kVlanIdMask = 0xFFF };
  const __u32 protocol = packet->protocol;
  if (packet->vlan_present && (packet->vlan_tci & kVlanIdMask)) return 0;
  return protocol == bpf_htons(ETH_P_IP) || protocol == bpf_htons(ETH_P_IPV6) ||
         protocol == bpf_htons(ETH_P_MPLS_UC);
}

static __always_inline int copy_arrival(struct CaptureRecord* record, struct __sk_buff* packet,
                                        __u64 offset) {
  const __u32 type = packet->pkt_type;
  if (type == PACKET_HOST && packet->gso_size == 0 &&
      copy_common_headers(record, get_linear_bytes(packet, offset), packet->protocol)) {
    return 1;
  }
  const int is_for_other_host = type == PACKET_OTHERHOST || type == PACKET_BROADCAST;
  return copy_any_headers(record, packet, offset, is_for_other_host ? kRecordIsForOtherHost : 0);
}

static __always_inline void capture_arrival(struct __sk_buff* packet, __u64 offset) {
  struct Ring ring;
  if (!find_ring(&ring)) return;
  ring.state->arrival_address = 0;
  if (!is_captured(packet)) return;
  struct CaptureRecord* record = reserve_record(ring);
  if (!record || !copy_arrival(record, packet, offset)) return count_drop(ring, packet);
  record->boot_time_us = get_arrival_time_us(ring.state);
  record->input_index = packet->ifindex;
  record->output_index = kNoOutput;
  ring.state->arrival_address = (__u64)packet;
  ring.state->arrival_position = ring.state->write_position;
  publish_record(ring, record);
}

// True if an unlabeled packet has other addresses than on its arrival, or no lower TTL.
static __always_inline int is_rewritten(const struct CaptureRecord* arrival,
                                        struct LinearBytes bytes, __u32 protocol) {
  const __u8* original = (const __u8*)(arrival + 1);
  if (arrival->flags & kRecordHasLabels) return 0;
  if (protocol == bpf_htons(ETH_P_IP)) {
    const int offset = __builtin_offsetof(struct iphdr, saddr);
    if (bytes.begin + sizeof(struct iphdr) > bytes.end) return 0;
    return *(const __u64*)(bytes.begin + offset) != *(const __u64*)(original + offset) ||
           ((const struct iphdr*)bytes.begin)->ttl >= ((const struct iphdr*)original)->ttl;
  }
  if (protocol != bpf_htons(ETH_P_IPV6) || bytes.begin + sizeof(struct ipv6hdr) > bytes.end)
    return 0;
  __u64 difference = 0;
#pragma unroll
  for (int offset = __builtin_offsetof(struct ipv6hdr, saddr); offset < sizeof(struct ipv6hdr);
       offset += 8) {
    difference |= *(const __u64*)(bytes.begin + offset) ^ *(const __u64*)(original + offset);
  }
  return difference != 0 || ((const struct ipv6hdr*)bytes.begin)->hop_limit >=
                                ((const struct ipv6hdr*)original)->hop_limit;
}

static __always_inline void capture_departure(struct __sk_buff* packet, __u64 offset) {
  struct Ring ring;
  // A packet that this host originated, or that a tunnel interface encapsulated, has no input.
  if (packet->ingress_ifindex == 0 || !is_captured(packet) || !find_ring(&ring)) return;
  struct CaptureRecord* arrival = get_record(ring, ring.state->arrival_position);
  __u32 flags = kRecordIsDeparture;
  if (ring.state->arrival_address == (__u64)packet &&
      load_read_position(ring) <= ring.state->arrival_position) {
    ring.state->arrival_address = 0;
    if (!is_rewritten(arrival, get_linear_bytes(packet, offset), packet->protocol)) {
      arrival->output_index = packet->ifindex;
      return;
    }
    flags = kRecordIsRewrite;
  }
  struct CaptureRecord* record = reserve_record(ring);
  if (!record || !copy_any_headers(record, packet, offset, flags)) {
    if (flags == kRecordIsRewrite) count_drop(ring, packet);
    return;  // The arrival has been counted, as a record or as a drop.
  }
  record->boot_time_us = read_boot_time_us();
  record->input_index = packet->ingress_ifindex;
  record->output_index = packet->ifindex;
  if (flags == kRecordIsRewrite) arrival->output_index = kOutputInNextRecord;
  publish_record(ring, record);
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
