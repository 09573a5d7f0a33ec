// The ingress filter appends the headers of each IP packet to the ring of its CPU. If the packet
// leaves unchanged, on that CPU, and before the process has read the record, the egress filter adds
// the output interface to it. Otherwise it appends a departure record, which the process matches.
// The host's own packets have only a departure record. A tracepoint program marks dropped packets.
// No program changes a packet or its verdict, or assumes an order among different packets. See
// docs/internals/capture.md.

#include "router/live/record_writer.bpf.h"
#include "router/live/ring_writer.bpf.h"

#define HASH_MULTIPLIER 0x9E3779B97F4A7C15ULL

enum { kLabeledTtl = 256 };  // Above every IP TTL.

// By interface index modulo the size: that index, and the last 4 bytes of the link address to which
// the interface has recently forwarded a packet.
__u64 next_hops[kInterfaceBucketCount];

// The fields that plain forwarding keeps, and the one that it lowers.
struct Signature {
  __u64 hash;  // 0 if only the process can compare the packet.
  __u32 ttl;
};

static __always_inline __u64 add_to_hash(__u64 hash, __u64 word) {
  hash = (hash ^ word) * HASH_MULTIPLIER;
  return hash ^ hash >> 32;
}

static __always_inline struct Signature compute_signature(struct LinearBytes bytes) {
  const struct iphdr* ipv4 = (const struct iphdr*)bytes.begin;
  const struct ipv6hdr* ipv6 = (const struct ipv6hdr*)bytes.begin;
  const struct Signature none = {};
  if (IS_UNLIKELY(bytes.begin + sizeof(*ipv4) + kPortsSize > bytes.end)) return none;
  if (*bytes.begin == kIpv4WithoutOptions) {
    // The process needs the fragments of a protocol without ports in their order.
    if (IS_UNLIKELY(ipv4->frag_off & bpf_htons(kIpv4FragmentBits)) && ipv4->protocol != IPPROTO_UDP)
      return none;
    const __u64 word = (__u64) * (const __u32*)(ipv4 + 1) << 32 | *(const __u32*)&ipv4->tot_len;
    return (struct Signature){add_to_hash(ipv4->protocol, *(const __u64*)&ipv4->saddr) ^ word,
                              ipv4->ttl};
  }
  if (IS_UNLIKELY(bytes.begin + sizeof(*ipv6) + kPortsSize > bytes.end || ipv6->version != 6 ||
                  (is_extension_header(ipv6->nexthdr) && ipv6->nexthdr != IPPROTO_ROUTING))) {
    return none;
  }
  __u64 hash = ipv6->nexthdr;
#pragma unroll
  for (int index = 0; index < 4; ++index)
    hash = add_to_hash(hash, ((const __u64*)&ipv6->saddr)[index]);
  return (struct Signature){hash ^ ((__u64) * (const __u32*)(ipv6 + 1) << 32 | ipv6->payload_len),
                            ipv6->hop_limit};
}

// Returns Signature::hash of the IP packet under the labels at `offset`.
__noinline __u64 hash_labeled_packet(struct __sk_buff* packet, __u32 offset) {
  const __u64 ip_offset = (offset + measure_label_stack(packet, offset)) & kMaxLinkHeaderBytes;
  return compute_signature(get_linear_bytes(packet, ip_offset)).hash;
}

static __always_inline struct Signature read_signature(struct __sk_buff* packet, __be16 protocol,
                                                       __u64 offset) {
  if (IS_UNLIKELY(protocol == bpf_htons(ETH_P_MPLS_UC)))
    return (struct Signature){hash_labeled_packet(packet, offset), kLabeledTtl};
  return compute_signature(get_linear_bytes(packet, offset));
}

static __always_inline __u32 compute_buffer_tag(const void* buffer) {
  // The verifier allows no multiplication of a pointer, but of a difference of two.
  __u64 distance = (__u64)buffer;
  asm volatile("%0 -= %1" : "+r"(distance) : "r"(&kSettings));
  return distance * HASH_MULTIPLIER >> 32;
}

static __always_inline struct PendingArrival* find_pending_arrival(struct Ring ring, __u32 tag) {
  return &ring.state->pending_arrivals[tag >> (32 - kPendingArrivalBitCount)];
}

// Returns 0 if the process has read the arrival's record already.
static __always_inline int set_output(struct Ring ring, struct PendingArrival* arrival,
                                      __u32 output_index) {
  if (IS_UNLIKELY((__s32)(arrival->position - (__u32)load_read_position(ring)) < 0)) return 0;
  const __u32 word = arrival->word;
  const __u32 shift = arrival->output_shift;
  const __u32 new_word = (word & ((1U << shift) - 1)) | output_index << shift;
  __u32* target = get_record(ring, arrival->word_offset & ~(kRecordAlignment - 1),
                             sizeof(struct CaptureRecord));
  arrival->word = new_word;
  return __sync_val_compare_and_swap(target, word, new_word) == word;
}

static __always_inline __u32 count_frames(struct Ring ring, const struct __sk_buff* packet) {
  const __u32 frame_count = packet->gso_size != 0 && packet->gso_segs > 1 ? packet->gso_segs : 1;
  ring.state->frame_counts[packet->ifindex % kInterfaceBucketCount] += frame_count;
  return frame_count;
}

// Returns the protocol, and moves `offset` past tags with the VLAN id 0. Returns 0 for a packet
// with another VLAN id, which passes the filters of its VLAN interface too.
static __always_inline __be16 read_protocol(struct __sk_buff* packet, __u64* offset) {
  const __be16 protocol = packet->protocol;
  if (IS_UNLIKELY(packet->vlan_present) && (packet->vlan_tci & kVlanIdMask)) return 0;
  if (!IS_UNLIKELY(is_vlan_protocol(protocol))) return protocol;
  const union NetworkHeader header = find_network_header(packet, *offset);
  *offset = header.offset & kMaxLinkHeaderBytes;
  return header.vlan_ids == 0 ? header.protocol : 0;
}

// Returns the record's size. It is not published yet.
__noinline __u32 write_next_general_record(struct __sk_buff* packet, __u32 protocol, __u32 offset,
                                           __u32 flags, __u32 tag) {
  struct Ring ring;
  if (!find_ring(&ring)) return 0;
  struct CaptureRecord* record = get_next_record(ring);
  __u32 interface_index = packet->ifindex;
  barrier_var(interface_index);  // The verifier refuses a variable offset into `packet`.
  record->input_index = (flags & kRecordIsDeparture) ? packet->ingress_ifindex : interface_index;
  record->output_index = (flags & kRecordIsDeparture) ? interface_index : kNoOutput;
  record->buffer_tag = tag;
  return write_general_record(record, packet, protocol, offset, flags);
}

static __always_inline void capture_arrival(struct __sk_buff* packet, __u64 offset) {
  struct Ring ring;
  if (!find_ring(&ring)) return;
  const __u32 frame_count = count_frames(ring, packet);
  const __u32 tag = ring.state->latest_tag = compute_buffer_tag(packet);
  ring.state->latest_event = kArrivalEvent;
  struct PendingArrival* arrival = find_pending_arrival(ring, tag);
  const int was_waiting = arrival->buffer_tag == tag && arrival->state == kArrivalIsWaiting;
  arrival->buffer_tag = tag;
  arrival->state = kArrivalIsClosed;
  const __be16 protocol = read_protocol(packet, &offset);
  if (IS_UNLIKELY(!is_ip_or_mpls(protocol) && !is_vlan_protocol(protocol))) return;
  // The second record is a reserve for departures.
  if (is_ring_full(ring, 2) || IS_UNLIKELY(is_vlan_protocol(protocol))) {
    arrival->state = kArrivalIsLost;
    ring.state->drop_count += frame_count;
    return;
  }
  stamp_record(ring);
  const struct Signature signature = read_signature(packet, protocol, offset);
  if (IS_UNLIKELY(was_waiting) && signature.hash != 0 && signature.hash == arrival->signature &&
      signature.ttl == arrival->ttl && packet->ifindex != arrival->input_index) {
    set_output(ring, arrival, kRepeatedOutput);
  }
  arrival->signature = signature.hash;
  arrival->ttl = signature.ttl;
  arrival->input_index = packet->ifindex;
  arrival->position = ring.state->write_position;
  arrival->word_offset = ring.state->write_offset;
  arrival->state = kArrivalIsWaiting;
  struct CompactRecord* record = get_next_record(ring);
  const __u32 kind =
      write_compact_record(record, packet, protocol, get_linear_bytes(packet, offset));
  if (!IS_UNLIKELY(kind == 0)) {
    *(__u32*)record = arrival->word = kind | packet->ifindex << kCompactInputShift;
    record->buffer_tag = tag;
    arrival->output_shift = kCompactOutputShift;
    return publish_record(ring, get_compact_record_size(kind));
  }
  arrival->word = arrival->output_shift = 0;
  arrival->word_offset += __builtin_offsetof(struct CaptureRecord, output_index);
  const __u32 type = packet->pkt_type;
  const __u32 flags =
      type == PACKET_OTHERHOST || type == PACKET_BROADCAST ? kRecordIsForOtherHost : 0;
  publish_record(ring, write_next_general_record(packet, protocol, offset, flags, tag));
}

// Returns PendingArrival::signature of a packet that has left.
static __always_inline __u64 sign_departure(__u64 hash, __u32 length) {
  return (hash ^ hash >> 32) << 32 | length;
}

// The same for any packet. One without a Signature::hash may be a fragment, which its
// identification tells from others.
__noinline __u64 sign_general_departure(struct __sk_buff* packet, __u32 protocol, __u32 offset) {
  enum { kIpv4IdentificationOffset = 4, kIpv6IdentificationOffset = 44 };
  __u64 hash = read_signature(packet, protocol, offset & kMaxLinkHeaderBytes).hash;
  if (hash == 0) {
    offset +=
        protocol == bpf_htons(ETH_P_IP) ? kIpv4IdentificationOffset : kIpv6IdentificationOffset;
    bpf_skb_load_bytes(packet, offset, &hash, sizeof(__u32));
  }
  return sign_departure(hash, packet->len);
}

// Returns 0 if the departure needs a record. The buffer tag alone does not identify a packet,
// because the kernel reuses an sk_buff.
static __always_inline int complete_arrival(struct Ring ring, struct PendingArrival* arrival,
                                            struct __sk_buff* packet, __be16 protocol,
                                            __u64 offset) {
  if (IS_UNLIKELY(arrival->state != kArrivalIsWaiting)) return 0;
  const struct Signature signature = read_signature(packet, protocol, offset);
  const __u32 output_index = packet->ifindex;
  if (IS_UNLIKELY(signature.hash == 0 || signature.hash != arrival->signature ||
                  (signature.ttl >= arrival->ttl && signature.ttl != kLabeledTtl) ||
                  (output_index > kMaxCompactInterfaceIndex && arrival->output_shift != 0) ||
                  !set_output(ring, arrival, output_index))) {
    return 0;
  }
  arrival->signature = sign_departure(signature.hash, packet->len);
  arrival->input_index = packet->ingress_ifindex;  // A VRF has changed it.
  arrival->state = kArrivalHasLeft;
  return 1;
}

// A packet that this host originated, or that a tunnel interface encapsulated, has no input
// interface. Neither have the IPv6 fragments that it makes of a reassembled packet.
static __always_inline int may_be_forwarded(struct __sk_buff* packet, __be16 protocol,
                                            __u32 offset) {
  if (!IS_UNLIKELY(packet->ingress_ifindex == 0)) return 1;
  if (protocol != bpf_htons(ETH_P_IPV6)) return 0;
  __u8 next_protocol;
  bpf_skb_load_bytes(packet, offset + __builtin_offsetof(struct ipv6hdr, nexthdr), &next_protocol,
                     1);
  return is_extension_header(next_protocol);
}

// Returns the record flags of an Ethernet departure. It is for another host than the neighbor if it
// goes to a group, or if it is the host's own and has another link address than forwarded packets.
static __always_inline __u32 classify_next_hop(struct Ring ring, struct __sk_buff* packet) {
  const struct LinearBytes frame = get_linear_bytes(packet, 0);
  if (IS_UNLIKELY(frame.begin + ETH_ALEN > frame.end || (*frame.begin & 1)))
    return kRecordIsForOtherHost;
  const __u32 index = packet->ifindex;
  const __u64 next_hop = (__u64)index << 32 | *(const __u32*)(frame.begin + 2);
  __u64* known_hop = &next_hops[index % kInterfaceBucketCount];
  if (!IS_UNLIKELY(*known_hop != next_hop)) return kRecordIsUnicastFrame;
  if (packet->ingress_ifindex == 0)
    return kRecordIsUnicastFrame | (*known_hop >> 32 == index ? kRecordIsForOtherHost : 0);
  // An interface with many hosts would otherwise make all CPUs write for each packet.
  if (ring.state->next_hop_tick != ring.state->tick) *known_hop = next_hop;
  ring.state->next_hop_tick = ring.state->tick;
  return kRecordIsUnicastFrame;
}

// Appends a departure record, and puts it in the place of the buffer's arrival.
__noinline int append_departure(struct __sk_buff* packet, __u32 protocol, __u32 offset, __u32 flags,
                                __u32 tag) {
  struct Ring ring;
  if (!find_ring(&ring)) return 0;
  struct PendingArrival* entry = find_pending_arrival(ring, tag);
  const __u64 signature = sign_general_departure(packet, protocol, offset);
  const __u32 input_index = packet->ingress_ifindex;
  const __u32 output_index = packet->ifindex;
  if (entry->buffer_tag == tag) {
    // The packet has left on an interface above this one, such as a macvlan or a bridge. The copies
    // of a multicast packet would look the same if they reuse the buffers of an earlier one's.
    if ((flags & kRecordIsUnicastFrame) && entry->state == kArrivalHasLeft &&
        entry->signature == signature && entry->input_index == input_index &&
        entry->word >> entry->output_shift != output_index) {
      return 0;
    }
    const int is_lost = entry->state == kArrivalIsLost && !(flags & kRecordIsOriginated);
    entry->state = kArrivalIsClosed;
    if (is_lost) return 0;
  } else {
    ring.state->remaining_time_uses = 0;  // Another CPU may have stamped the arrival.
  }
  if (is_ring_full(ring, (flags & kRecordIsOriginated) ? 2 : 1)) {
    ++ring.state->lost_departure_count;
    return 0;
  }
  stamp_record(ring);
  *entry =
      (struct PendingArrival){.signature = signature,
                              .buffer_tag = tag,
                              .input_index = input_index,
                              .position = ring.state->write_position,
                              .word_offset = ring.state->write_offset +
                                             __builtin_offsetof(struct CaptureRecord, output_index),
                              .word = output_index,
                              .state = kArrivalHasLeft};
  publish_record(ring, write_next_general_record(packet, protocol, offset, flags, tag));
  if (!(flags & kRecordIsOriginated)) ring.state->departure_position = ring.state->write_position;
  return 0;
}

static __always_inline void capture_departure(struct __sk_buff* packet, __u64 offset,
                                              int is_ethernet) {
  const __be16 protocol = read_protocol(packet, &offset);
  struct Ring ring;
  if (IS_UNLIKELY(!is_ip_or_mpls(protocol)) || !find_ring(&ring)) return;
  const __u32 tag = ring.state->latest_tag = compute_buffer_tag(packet);
  ring.state->latest_event = packet->gso_size != 0 ? kAggregateDepartureEvent : kDepartureEvent;
  __u32 flags = kRecordIsDeparture;
  if (is_ethernet) flags |= classify_next_hop(ring, packet);
  if (IS_UNLIKELY(!may_be_forwarded(packet, protocol, offset))) {
    flags |= kRecordIsOriginated;
  } else {
    struct PendingArrival* arrival = find_pending_arrival(ring, tag);
    if (!IS_UNLIKELY(arrival->buffer_tag != tag) &&
        complete_arrival(ring, arrival, packet, protocol, offset)) {
      return;
    }
  }
  append_departure(packet, protocol, offset, flags, tag);
}

SEC("tc")
int capture_ethernet_ingress(struct __sk_buff* packet) {
  capture_arrival(packet, ETH_HLEN);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int capture_ethernet_egress(struct __sk_buff* packet) {
  capture_departure(packet, ETH_HLEN, 1);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int capture_layer3_ingress(struct __sk_buff* packet) {
  capture_arrival(packet, read_link_header_size(packet));
  return TC_ACT_UNSPEC;
}

SEC("tc")
int capture_layer3_egress(struct __sk_buff* packet) {
  capture_departure(packet, read_link_header_size(packet), 0);
  return TC_ACT_UNSPEC;
}

// For the ignored parent of a captured VLAN interface, whose counters show what bypasses both.
SEC("tc")
int count_ingress_frames(struct __sk_buff* packet) {
  struct Ring ring;
  if (find_ring(&ring)) count_frames(ring, packet);
  return TC_ACT_UNSPEC;
}

// Many drivers also release the packets that they have sent through kfree_skb, without a reason.
static __always_inline int is_transmission_failure(const struct net_device* device, __u32 reason) {
  return reason != bpf_core_enum_value(enum skb_drop_reason, SKB_DROP_REASON_NOT_SPECIFIED) ||
         (device->state & (kLinkIsStarted | kLinkHasNoCarrier)) != kLinkIsStarted;
}

// Unless `needs_hash` is set, the length suffices for a packet without a Signature::hash.
static __always_inline int has_departure_signature(struct Ring ring, const struct sk_buff* buffer,
                                                   __u64 signature, int needs_hash) {
  if ((__u32)signature != buffer->len) return 0;
  if (buffer->protocol != bpf_htons(ETH_P_IP) && buffer->protocol != bpf_htons(ETH_P_IPV6))
    return !needs_hash;
  __u8* header = ring.state->dropped_header;
  bpf_probe_read_kernel(header, kMaxSignedHeaderBytes, buffer->head + buffer->network_header);
  const __u64 hash =
      compute_signature((struct LinearBytes){header, header + kMaxSignedHeaderBytes}).hash;
  return hash == 0 ? !needs_hash : sign_departure(hash, buffer->len) == signature;
}

// Segments, and copies for a packet socket or a mirror, pass no filter. They reuse the buffers of
// packets that have left, and can equal those in every field. So a drop is certain only for the
// CPU's latest packet. Beneath the output, such as on a port of a flooding bridge, a clone of that
// packet may have left. Returns the record's new output, or kNoOutput to keep the record.
static __always_inline int classify_departure_drop(struct Ring ring,
                                                   const struct PendingArrival* departure,
                                                   const struct sk_buff* buffer) {
  // Only the copy for a packet socket has this type.
  if (BPF_CORE_READ_BITFIELD_PROBED(buffer, pkt_type) == PACKET_OUTGOING) return kNoOutput;
  const struct net_device* device = buffer->dev;
  const __u32 event = ring.state->latest_event;
  const int is_latest = departure->buffer_tag == ring.state->latest_tag;
  const int is_on_output = device->ifindex == departure->word >> departure->output_shift;
  const int may_be_beneath_output = device->upper_level > 1 && event != kArrivalEvent;
  const int may_be_segment = !is_latest && event == kAggregateDepartureEvent;
  if ((!is_on_output && !may_be_beneath_output) ||
      !has_departure_signature(ring, buffer, departure->signature, may_be_segment)) {
    return kNoOutput;
  }
  // A write to a clone clears sk_buff.cloned, so any forwarded packet may have one.
  if (!is_on_output && departure->input_index != 0) return kDroppedCloneOutput;
  return is_latest ? kDroppedOutput : kPossiblyDroppedOutput;
}

// Returns the record's new output, or kNoOutput to keep the record.
static __always_inline int classify_drop(struct Ring ring, const struct PendingArrival* arrival,
                                         const struct sk_buff* buffer, __u32 reason) {
  const struct net_device* device = buffer->dev;
  if (arrival->input_index != buffer->skb_iif ||
      device->nd_net.net->net_cookie != kSettings.namespace_cookie) {
    return kNoOutput;
  }
  if (arrival->state == kArrivalHasLeft) {
    if (!is_transmission_failure(device, reason)) return kNoOutput;
    return classify_departure_drop(ring, arrival, buffer);
  }
  // A packet that has reached its output interface may have a departure record on another CPU.
  if (device->ifindex != buffer->skb_iif) return kNoOutput;
  // A packet that a departure record follows may have left as a copy.
  const __u32 age = (__u32)ring.state->write_position - arrival->position;
  const int is_dropped = arrival->state == kArrivalIsWaiting &&
                         ring.state->write_position - ring.state->departure_position >= age;
  return is_dropped ? kDroppedOutput : kNoOutput;
}

// Runs for each packet that the host drops, in any namespace. A veth passes the same sk_buff to its
// peer.
SEC("tp_btf/kfree_skb")
int capture_drop(const __u64* arguments) {
  const struct sk_buff* buffer = (const struct sk_buff*)arguments[0];
  struct Ring ring;
  if (!find_ring(&ring)) return 0;
  const __u32 tag = compute_buffer_tag(buffer);
  volatile struct PendingArrival* entry = find_pending_arrival(ring, tag);
  if (entry->buffer_tag != tag || entry->input_index != buffer->skb_iif) return 0;
  // A filter may interrupt this program. It then changes the tag, which is compared again.
  asm volatile("" ::: "memory");
  struct PendingArrival arrival = *(struct PendingArrival*)entry;
  asm volatile("" ::: "memory");
  if (entry->buffer_tag != tag) return 0;
  const int output_index = classify_drop(ring, &arrival, buffer, arguments[2]);
  if (output_index != kNoOutput) set_output(ring, &arrival, output_index);
  return 0;
}
