// Counts the IP packets of named ports by epoch: in a tc filter as they arrive, and at a tracepoint
// as the driver takes them, after every queue. Needs neither the capture rings nor the process.

#include "router/live/packet_headers.bpf.h"
#include "router/live/port_counter_maps.h"

#define PORT_MAP(map_type)              \
  __uint(type, map_type);               \
  __uint(map_flags, BPF_F_NO_PREALLOC); \
  __uint(max_entries, kMaxPortMapSize)

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct PortCounterState);
} state SEC(".maps");

struct {
  PORT_MAP(BPF_MAP_TYPE_PERCPU_HASH);
  __type(key, struct PortKey);
  __type(value, struct PortDevice);
} devices SEC(".maps");

struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __type(key, struct PortKey);
  __type(value, struct PortBinding);
} bindings SEC(".maps");

struct {
  PORT_MAP(BPF_MAP_TYPE_PERCPU_HASH);
  __type(key, __u64);
  __type(value, struct PortEpochCounters);
} counters SEC(".maps");

struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __type(key, struct PortMacvlanKey);
  __type(value, __u32);
} macvlan_addresses SEC(".maps");

// By interface index, as of the last check.
struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __type(key, __s32);
  __type(value, struct PortInterfaceName);
} interface_names SEC(".maps");

// This map and the next are sets, whose values are unused.
struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __type(key, struct PortIpv6Address);
  __type(value, __u32);
} local_addresses SEC(".maps");

struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __type(key, struct PortInterface);
  __type(value, __u32);
} unlisted_interfaces SEC(".maps");

// Only processes use the remaining maps.
struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __type(key, struct PortKey);
  __type(value, struct PortInterface);
} bound_interfaces SEC(".maps");

struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __type(key, __u64);
  __type(value, struct PortName);
} port_names SEC(".maps");

// The loader sets the value sizes of these two maps.
struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __uint(key_size, sizeof(__u64));
} histories SEC(".maps");

struct {
  PORT_MAP(BPF_MAP_TYPE_HASH);
  __uint(key_size, sizeof(struct PortKey));
} device_checks SEC(".maps");

// A packet at either hook. A filter's `packet` is a __sk_buff, and a tracepoint's an sk_buff.
struct Frame {
  void* packet;
  __u32 direction;
  __u32 size;
  __u32 is_aggregate;
};

// Returns 0 if the bytes are beyond the frame or, for a tracepoint, beyond its linear part.
static __always_inline int load_bytes(struct Frame frame, __u32 offset, void* bytes, __u32 size) {
  if (frame.direction == kPortReceives)
    return bpf_skb_load_bytes(frame.packet, offset, bytes, size) == 0;
  const struct sk_buff* buffer = frame.packet;
  return offset + size <= buffer->len - buffer->data_len &&
         bpf_probe_read_kernel(bytes, size, buffer->data + offset) == 0;
}

// Returns the offset of what follows the label stack.
static __always_inline __u32 skip_labels(struct Frame frame, __u32 offset) {
  __u8 label[kLabelSize] = {};
#pragma nounroll
  for (int count = 0; count < kMaxLabelCount && !(label[2] & 1); ++count, offset += kLabelSize) {
    if (!load_bytes(frame, offset, label, sizeof(label))) break;
  }
  return offset;
}

// The kernel forwards an arriving packet of these types if its destination is another host.
static __always_inline int is_neighbor_discovery(struct Frame frame, __u32 offset,
                                                 const struct ipv6hdr* header) {
  enum { kRouterSolicitation = 133, kRedirect = 137 };
  __u8 type = 0;
  return header->nexthdr == IPPROTO_ICMPV6 && header->hop_limit == 255 &&
         load_bytes(frame, offset + sizeof(*header), &type, 1) && type >= kRouterSolicitation &&
         type <= kRedirect &&
         (frame.direction == kPortTransmits ||
          bpf_map_lookup_elem(&local_addresses, &header->daddr));
}

struct IpSize {
  __u32 declared;      // 0 for a packet that is not counted: one that is link-local, or not IP.
  __u32 jumbo_header;  // An aggregate above 64 KiB may have this header, unlike its segments.
};

static __always_inline struct IpSize read_ip_size(struct Frame frame, __u32 offset) {
  const struct IpSize none = {};
  union {
    struct iphdr ipv4;
    struct ipv6hdr ipv6;
  } header;
  if (!load_bytes(frame, offset, &header, sizeof(header.ipv4))) return none;
  if (header.ipv4.version == 4) {
    if (bpf_ntohl(header.ipv4.daddr) >> 8 == INADDR_UNSPEC_GROUP >> 8) return none;
    return (struct IpSize){bpf_ntohs(header.ipv4.tot_len) ?: frame.size - offset};
  }
  if (header.ipv4.version != 6 || !load_bytes(frame, offset, &header, sizeof(header))) return none;
  const __u16 prefix = bpf_ntohs(header.ipv6.daddr.in6_u.u6_addr16[0]);
  if (prefix == 0xFE80 || prefix == 0xFF02 || is_neighbor_discovery(frame, offset, &header.ipv6))
    return none;
  const int is_jumbogram = header.ipv6.payload_len == 0 && header.ipv6.nexthdr == IPPROTO_HOPOPTS;
  return (struct IpSize){bpf_ntohs(header.ipv6.payload_len) + sizeof(header), is_jumbogram ? 8 : 0};
}

// The result has no bytes if the segments of an aggregate are unknown.
static __always_inline struct PortTraffic measure_frame(struct Frame frame,
                                                        union NetworkHeader header) {
  __u32 offset = header.offset;
  if (header.protocol == bpf_htons(ETH_P_MPLS_UC)) offset = skip_labels(frame, offset);
  const struct IpSize size = read_ip_size(frame, offset);
  if (size.declared == 0) return (struct PortTraffic){};
  struct CaptureAggregate aggregate;
  if (!frame.is_aggregate || !describe_aggregate(frame.packet, offset, &aggregate)) {
    const __u32 present_size = frame.size - offset;
    return (struct PortTraffic){1, size.declared < present_size ? size.declared : present_size};
  }
  if (aggregate.segment_size == 0 || aggregate.header_size >= aggregate.size)
    return (struct PortTraffic){1, 0};
  const __u64 payload_size = aggregate.size - aggregate.header_size;
  const __u64 count = (payload_size + aggregate.segment_size - 1) / aggregate.segment_size;
  return (struct PortTraffic){count,
                              payload_size + count * (aggregate.header_size - size.jumbo_header)};
}

// Sets the binding and the epoch of `device`, or returns 0 if `key` has no port or counting is
// suspended. Both take longer than the rest, so they also serve further packets of the timer tick,
// except near an epoch's end.
static __always_inline int update_device(struct PortDevice* device, struct PortKey key) {
  enum { kReuseCount = 63, kEpochEndUs = 50000 };
  const int is_current = device->remaining_uses != 0 && device->tick == bpf_jiffies64();
  if (!is_current || device->vlan_ids != key.vlan_ids) {
    const struct PortBinding* binding = bpf_map_lookup_elem(&bindings, &key);
    if (!binding) return 0;
    device->binding = *binding;
    device->vlan_ids = key.vlan_ids;
  }
  if (is_current) {
    --device->remaining_uses;
    return 1;
  }
  const __u32 index = 0;
  const struct PortCounterState* settings = bpf_map_lookup_elem(&state, &index);
  if (!settings) return 0;
  const __u64 time_us = settings->boot_us + bpf_ktime_get_boot_ns() / 1000;
  if (IS_UNLIKELY(time_us < settings->resume_us)) return 0;
  device->epoch = time_us / settings->epoch_us;
  device->tick = bpf_jiffies64();
  const int is_near_end = time_us + kEpochEndUs >= (device->epoch + 1) * settings->epoch_us;
  device->remaining_uses = is_near_end ? 0 : kReuseCount;
  return 1;
}

static __always_inline struct PortEpochCounter* find_counter(__u64 port_id, __u64 epoch) {
  struct PortEpochCounters* port = bpf_map_lookup_elem(&counters, &port_id);
  if (!port) return 0;
  struct PortEpochCounter* counter = &port->epochs[epoch % kPortEpochCount];
  if (IS_UNLIKELY(counter->epoch != epoch)) *counter = (struct PortEpochCounter){epoch};
  return counter;
}

static __always_inline void count_frame(struct PortDevice* device, struct Frame frame,
                                        union NetworkHeader header) {
  struct PortTraffic traffic = {is_vlan_protocol(header.protocol)};  // Too many tags.
  if (is_ip_or_mpls(header.protocol)) traffic = measure_frame(frame, header);
  if (traffic.packet_count == 0) return;
  struct PortEpochCounter* counter = find_counter(device->binding.port_id, device->epoch);
  if (!counter) return;
  if (IS_UNLIKELY(traffic.byte_count == 0)) {
    ++counter->unsized_packet_count;
    return;
  }
  counter->traffic[frame.direction].packet_count += traffic.packet_count;
  counter->traffic[frame.direction].byte_count += traffic.byte_count;
  device->last_traffic = traffic;
}

// Returns `default_result` unless the local link address of `frame` is that of a macvlan.
static __always_inline int is_port_frame(const struct PortDevice* device, struct PortKey key,
                                         struct Frame frame, int default_result) {
  if (!IS_UNLIKELY(device->binding.flags & kPortHasMacvlans)) return default_result;
  struct PortMacvlanKey macvlan_key = {key};
  load_bytes(frame, frame.direction == kPortReceives ? 0 : ETH_ALEN, macvlan_key.link_address,
             ETH_ALEN);
  const __u32* belongs_to_port = bpf_map_lookup_elem(&macvlan_addresses, &macvlan_key);
  return belongs_to_port ? *belongs_to_port : default_result;
}

// Returns the 6 bytes as a number whose order is that of memcmp.
static __always_inline __u64 read_link_address(const void* bytes) {
  __u64 address = 0;
  bpf_probe_read_kernel(&address, ETH_ALEN, bytes);
  return bpf_be64_to_cpu(address);
}

// True if the destination of `packet` is a further unicast address of its interface. A macvlan adds
// its own while it is up, also from another network namespace.
__noinline int is_for_secondary_address(struct __sk_buff* packet) {
  enum { kMaxTreeHeight = 32 };
  const struct sk_buff* buffer = (const void*)packet;
  const __u64 destination = read_link_address(BPF_CORE_READ(buffer, data));
  const struct rb_node* node = BPF_CORE_READ(buffer, dev, uc.tree.rb_node);
#pragma nounroll
  for (int height = 0; height < kMaxTreeHeight && node; ++height) {
    const struct netdev_hw_addr* entry =
        (const void*)node - bpf_core_field_offset(struct netdev_hw_addr, node);
    const __u64 address = read_link_address(entry->addr);
    if (destination == address) return 1;
    node = destination < address ? BPF_CORE_READ(node, rb_left) : BPF_CORE_READ(node, rb_right);
  }
  return 0;
}

// A new interface may be deleted, and a rename undone, before a process lists the interfaces.
// `device` is null if `interface` counts no port. Otherwise one comparison serves a timer tick.
static __always_inline void record_unlisted_interface(const struct net_device* interface, int index,
                                                      const struct PortDevice* device) {
  if (device && device->tick == bpf_jiffies64()) return;
  struct PortInterface key = {index};
  bpf_probe_read_kernel_str(key.name.text, sizeof(key.name.text), interface->name);
  const __u32* listed_words = bpf_map_lookup_elem(&interface_names, &key.index);
  const __u32* words = (const __u32*)&key.name;
  if (listed_words && listed_words[0] == words[0] && listed_words[1] == words[1] &&
      listed_words[2] == words[2] && listed_words[3] == words[3]) {
    return;
  }
  const __u32 unused_value = 0;
  if (!bpf_map_lookup_elem(&unlisted_interfaces, &key))
    bpf_map_update_elem(&unlisted_interfaces, &key, &unused_value, BPF_NOEXIST);
}

// IPsec passes a packet to the same ingress filter again after it has decrypted it.
static __always_inline int is_decrypted(const struct sk_buff* buffer) {
  return bpf_core_enum_value_exists(enum skb_ext_id, SKB_EXT_SEC_PATH) &&
         (BPF_CORE_READ(buffer, active_extensions) >>
              bpf_core_enum_value(enum skb_ext_id, SKB_EXT_SEC_PATH) &
          1);
}

static __always_inline void count_arrival(struct __sk_buff* packet, __u32 link_header_size) {
  struct PortKey key = {packet->ifindex, kPortReceives};
  struct PortDevice* device = bpf_map_lookup_elem(&devices, &key);
  if (!device) return;
  const struct sk_buff* buffer = (const void*)packet;
  record_unlisted_interface(BPF_CORE_READ(buffer, dev), packet->ifindex, device);
  const struct Frame frame = {packet, kPortReceives, packet->len, packet->gso_size};
  device->frame_count += frame.is_aggregate && packet->gso_segs > 1 ? packet->gso_segs : 1;
  const union NetworkHeader header = find_network_header(packet, link_header_size);
  key.vlan_ids = header.vlan_ids;
  if (!update_device(device, key) || packet->pkt_type == PACKET_BROADCAST) return;
  const int is_accepted = packet->pkt_type != PACKET_OTHERHOST ||
                          (device->binding.flags & kPortAcceptsOtherHosts) ||
                          is_for_secondary_address(packet);
  if (is_port_frame(device, key, frame, is_accepted)) count_frame(device, frame, header);
}

SEC("tc")
int count_ethernet(struct __sk_buff* packet) {
  if (!is_decrypted((const void*)packet)) count_arrival(packet, ETH_HLEN);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int count_layer3(struct __sk_buff* packet) {
  count_arrival(packet, read_link_header_size(packet));
  return TC_ACT_UNSPEC;
}

static __always_inline union NetworkHeader find_sent_header(struct Frame frame,
                                                            const struct net_device* interface) {
  enum { kEthernetType = 1, kMaxSentTagCount = 4 };
  const struct sk_buff* buffer = frame.packet;
  union NetworkHeader header = {
      {interface->type == kEthernetType ? ETH_HLEN : read_link_header_size(buffer),
       buffer->protocol}};
  const int has_tag = bpf_core_field_exists(buffer->vlan_present)
                          ? BPF_CORE_READ_BITFIELD_PROBED(buffer, vlan_present)
                          : buffer->vlan_proto;
  if (has_tag) header.vlan_ids = buffer->vlan_tci & kVlanIdMask;
  for (int count = 0; count < kMaxSentTagCount && is_vlan_protocol(header.protocol); ++count) {
    struct VlanTag tag = {};
    load_bytes(frame, header.offset, &tag, sizeof(tag));
    header = skip_vlan_tag(header, tag);
  }
  return header;
}

// The tracepoints run for the interfaces of all namespaces.
static __always_inline int is_in_own_namespace(const struct net_device* interface) {
  const __u32 index = 0;
  const struct PortCounterState* settings = bpf_map_lookup_elem(&state, &index);
  return settings && interface->nd_net.net->net_cookie == settings->namespace_cookie;
}

static __always_inline struct PortDevice* find_transmitter(const struct net_device* interface) {
  const struct PortKey key = {interface->ifindex, kPortTransmits};
  return bpf_map_lookup_elem(&devices, &key);
}

SEC("tp_btf/net_dev_start_xmit")
int count_transmission(const __u64* arguments) {
  struct sk_buff* buffer = (struct sk_buff*)arguments[0];
  const struct net_device* interface = (const struct net_device*)arguments[1];
  if (!is_in_own_namespace(interface)) return 0;
  struct PortDevice* device = find_transmitter(interface);
  record_unlisted_interface(interface, interface->ifindex, device);
  if (!device) return 0;
  const struct skb_shared_info* shared = (void*)(buffer->head + buffer->end);
  const struct Frame frame = {buffer, kPortTransmits, buffer->len, BPF_CORE_READ(shared, gso_size)};
  device->last_frame_count = frame.is_aggregate ? BPF_CORE_READ(shared, gso_segs) ?: 1 : 1;
  device->frame_count += device->last_frame_count;
  device->last_traffic = (struct PortTraffic){};
  const union NetworkHeader header = find_sent_header(frame, interface);
  const struct PortKey key = {interface->ifindex, kPortTransmits, header.vlan_ids};
  if (update_device(device, key) && is_port_frame(device, key, frame, 1))
    count_frame(device, frame, header);
  return 0;
}

// Subtracts a packet that the driver has dropped, or that a busy driver will get again. The packet
// itself may have been freed.
SEC("tp_btf/net_dev_xmit")
int subtract_refusal(const __u64* arguments) {
  enum { kSent = 0, kSentWithCongestion = 2 };
  const int result = arguments[1];
  const struct net_device* interface = (const struct net_device*)arguments[2];
  if (result == kSent || result == kSentWithCongestion || !is_in_own_namespace(interface)) return 0;
  struct PortDevice* device = find_transmitter(interface);
  if (!device) return 0;
  device->frame_count -= device->last_frame_count;
  if (device->last_traffic.packet_count == 0) return 0;  // device->epoch may be outdated.
  struct PortEpochCounter* counter = find_counter(device->binding.port_id, device->epoch);
  if (!counter) return 0;
  counter->traffic[kPortTransmits].packet_count -= device->last_traffic.packet_count;
  counter->traffic[kPortTransmits].byte_count -= device->last_traffic.byte_count;
  return 0;
}
