// The kernel's headers and structures, for the eBPF programs.
#pragma once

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

#define IS_UNLIKELY(condition) __builtin_expect(!!(condition), 0)

// The kernel lets only programs with a GPL-compatible license read its structures.
const char kLicense[] SEC("license") = "Dual BSD/GPL";

// libbpf replaces the offsets of these fields by those of the running kernel.
struct net {
  __u64 net_cookie;
} __attribute__((preserve_access_index));

typedef struct {
  struct net* net;
} __attribute__((preserve_access_index)) possible_net_t;

struct rb_node {
  struct rb_node* rb_right;
  struct rb_node* rb_left;
} __attribute__((preserve_access_index));

struct rb_root {
  struct rb_node* rb_node;
} __attribute__((preserve_access_index));

struct netdev_hw_addr {
  struct rb_node node;
  unsigned char addr[32];
} __attribute__((preserve_access_index));

struct netdev_hw_addr_list {
  struct rb_root tree;
} __attribute__((preserve_access_index));

struct net_device {
  char name[16];
  unsigned long state;
  int ifindex;
  unsigned short type;
  unsigned char upper_level;  // 1 if no interface is above this one.
  possible_net_t nd_net;
  struct netdev_hw_addr_list uc;
} __attribute__((preserve_access_index));

struct sk_buff {
  struct net_device* dev;
  int skb_iif;
  unsigned int len;
  unsigned int data_len;
  unsigned char* head;
  unsigned char* data;
  unsigned int tail;
  unsigned int end;
  __be16 protocol;
  __be16 vlan_proto;
  __u16 vlan_tci;
  __u16 network_header;
  __u16 transport_header;
  __u16 csum_start;
  __u8 active_extensions;
  __u8 pkt_type : 3;
  __u8 ip_summed : 2;
  __u8 vlan_present : 1;  // Up to Linux 6.1.
} __attribute__((preserve_access_index));

struct skb_shared_info {
  unsigned short gso_size;
  unsigned short gso_segs;
  unsigned int gso_type;
} __attribute__((preserve_access_index));

// libbpf replaces these values too.
enum skb_drop_reason { SKB_DROP_REASON_NOT_SPECIFIED };
enum skb_ext_id { SKB_EXT_SEC_PATH };

// The kernel's __LINK_STATE_* bits.
enum {
  kLinkIsStarted = 1 << 0,
  kLinkHasNoCarrier = 1 << 2,
};

// The kernel's SKB_GSO_* bits.
enum {
  kGsoTcp = 1 << 0 | 1 << 4,
  kGsoUdpFragments = 1 << 16,
  kGsoUdpSegments = 1 << 17,
};

enum { kChecksumPartial = 3 };  // A value of sk_buff::ip_summed.
