// The maps of port_counters.bpf.c, which outlive the router process. Compiled as C and as C++. See
// docs/formats/port-counters.md.
#pragma once

#include <linux/types.h>

enum {
  kPortFormatVersion = 1,  // Must change with the programs, too.
  kPortEpochCount = 16,
  kMaxPortMapSize = 16384,
};

enum { kPortReceives = 0, kPortTransmits = 1 };

// The only element of the map `state`.
struct PortCounterState {
  __u64 format_version;
  __u64 namespace_cookie;
  __u64 epoch_us;
  __s64 boot_us;     // The wall time at which CLOCK_BOOTTIME was 0.
  __s64 checked_us;  // Of the last comparison of the maps with the interfaces.
  __u64 first_unsaved_epoch;
};

// The key of `bindings`, and with `vlan_ids` 0, of `devices` and `device_checks`.
struct PortKey {
  __u32 interface_index;
  __u32 direction;
  __u32 vlan_ids;  // As in NetworkHeader.
};

// The value of `bindings`.
struct PortBinding {
  __u64 port_id;              // The key of `counters` and `histories`.
  __u64 accepts_other_hosts;  // The port's link address is not that of the interface in the key.
};

struct PortTraffic {
  __u64 packet_count;
  __u64 byte_count;
};

struct PortEpochCounter {
  __u64 epoch;
  __u64 unsized_packet_count;
  struct PortTraffic traffic[2];  // By direction.
};

// A CPU's value of `counters`.
struct PortEpochCounters {
  struct PortEpochCounter epochs[kPortEpochCount];  // By epoch modulo the size.
};

// A CPU's value of `devices`.
struct PortDevice {
  __u64 frame_count;  // Of any protocol and VLAN.
  // Looked up for an earlier packet, and the timer tick at that time.
  __u64 epoch;
  __u64 vlan_ids;
  struct PortBinding binding;
  __u64 tick;
  __u64 remaining_uses;
  // What the last packet added, which the driver may still refuse.
  __u64 last_frame_count;
  struct PortTraffic last_traffic;
};
