// The maps of port_counters.bpf.c, which outlive the router process. Compiled as C and as C++. See
// docs/formats/port-counters.md.
#pragma once

#include <linux/types.h>

enum {
  kPortFormatVersion = 2,  // Must change with the programs, too.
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
  // Version 1 lacks the following fields.
  __u64 router_key;  // Identifies the router, whatever its name is.
  __u64 resume_us;   // Nothing is counted before this time, which the clock repeats.
};

// The key of `bindings`, and with `vlan_ids` 0, of `devices` and `device_checks`.
struct PortKey {
  __u32 interface_index;
  __u32 direction;
  __u32 vlan_ids;  // As in NetworkHeader.
};

enum {
  kPortAcceptsOtherHosts = 1,  // The port's link address is not that of the interface in the key.
  kPortHasMacvlans = 2,        // `macvlan_addresses` has entries for the key.
};

// The value of `bindings`.
struct PortBinding {
  __u64 port_id;  // The key of `counters`, `histories` and `port_names`.
  __u64 flags;
};

// The key of `macvlan_addresses`. Its __u32 value is 1 if the frames to and from `link_address`
// count for the port of `binding_key`, and otherwise 0.
struct PortMacvlanKey {
  struct PortKey binding_key;
  __u8 link_address[8];  // Padded with zeros.
};

// The key of `local_addresses`.
struct PortIpv6Address {
  __u8 bytes[16];
};

// The value of `interface_names`.
struct PortInterfaceName {
  char text[16];  // Padded with zeros.
};

// The value of `bound_interfaces`, and the key of `unlisted_interfaces`.
struct PortInterface {
  __s32 index;
  struct PortInterfaceName name;
};

// The value of `port_names`.
struct PortName {
  __s64 removed_us;  // 0 while the interface map has the port.
  char text[256];    // Padded with zeros.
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
