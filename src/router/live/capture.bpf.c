// A tc egress filter that copies the headers of forwarded IP packets to a ring buffer. It never
// changes a packet or its verdict.

// The libbpf headers need the types of the kernel headers.
// clang-format off
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/mpls.h>
#include <linux/pkt_cls.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>
// clang-format on

#include "router/live/capture_record.h"

enum {
  kPlainHeaderBytes = 64,  // Enough for TCP or UDP directly after a fixed IP header.
  kMaxLabelCount = 16,
  kIpv4WithoutOptions = 0x45,
  kIpv4ProtocolOffset = 9,
  kIpv6NextHeaderOffset = 6,
};

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);  // The loader sets the size.
} records SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, __u64);
} drop_counts SEC(".maps");

static __always_inline void count_drop(const struct __sk_buff* packet) {
  const __u32 key = 0;
  __u64* drop_count = bpf_map_lookup_elem(&drop_counts, &key);
  if (drop_count) *drop_count += packet->gso_segs > 1 ? packet->gso_segs : 1;
}

// Returns the offset after the MPLS label stack at `offset`, or the packet's size if it has no end.
static __always_inline __u32 skip_labels(const struct __sk_buff* packet, __u32 offset) {
  for (int index = 0; index < kMaxLabelCount; ++index) {
    __be32 label = 0;
    if (bpf_skb_load_bytes(packet, offset, &label, sizeof(label)) != 0) break;
    offset += sizeof(label);
    if (label & bpf_htonl(MPLS_LS_S_MASK)) return offset;
  }
  return packet->len;
}

// Returns 0 if the packet is lost to the sampler.
static __always_inline int copy_headers(const struct __sk_buff* packet, __u32 offset, int is_mpls) {
  struct {
    struct CaptureRecord record;
    __u8 bytes[kMaxCapturedBytes];
  } output = {};
  if (offset >= packet->len) return 0;
  output.record.ip_size = packet->len - offset;
  __u64 size = output.record.ip_size;
  barrier_var(size);  // Keeps the following bounds checks, which the verifier needs.
  if (size > kMaxCapturedBytes) size = kMaxCapturedBytes;
  barrier_var(size);
  if (size < 2 || bpf_skb_load_bytes(packet, offset, output.bytes, size) != 0) return 0;

  const __u8 version = output.bytes[0] >> 4;
  if (version != 4 && version != 6) return is_mpls;  // A pseudowire has no outer IP header.
  const __u8 protocol = output.bytes[version == 4 ? kIpv4ProtocolOffset : kIpv6NextHeaderOffset];
  if ((version == 6 || output.bytes[0] == kIpv4WithoutOptions) &&
      (protocol == IPPROTO_TCP || protocol == IPPROTO_UDP) && size > kPlainHeaderBytes) {
    size = kPlainHeaderBytes;
  }
  output.record.boot_time_ns = bpf_ktime_get_boot_ns();
  output.record.input_index = packet->ingress_ifindex;
  output.record.output_index = packet->ifindex;
  output.record.segment_size = packet->gso_size;
  output.record.segment_count = packet->gso_segs;
  return bpf_ringbuf_output(&records, &output, sizeof(output.record) + size, BPF_RB_NO_WAKEUP) == 0;
}

static __always_inline void capture_packet(const struct __sk_buff* packet, __u32 offset) {
  // A packet that this host originated or encapsulated has no input interface. A packet with a tag
  // has passed the filter of its VLAN interface already.
  if (packet->ingress_ifindex == 0 || packet->vlan_present) return;
  const __u16 protocol = bpf_ntohs(packet->protocol);
  const int is_mpls = protocol == ETH_P_MPLS_UC;
  if (protocol != ETH_P_IP && protocol != ETH_P_IPV6 && !is_mpls) return;
  if (is_mpls) offset = skip_labels(packet, offset);
  if (!copy_headers(packet, offset, is_mpls)) count_drop(packet);
}

SEC("tc")
int capture_ethernet(struct __sk_buff* packet) {
  capture_packet(packet, ETH_HLEN);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int capture_raw_ip(struct __sk_buff* packet) {
  capture_packet(packet, 0);
  return TC_ACT_UNSPEC;
}
