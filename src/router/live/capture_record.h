// The memory that capture.bpf.c shares with the router process. Compiled as C and as C++.
#pragma once

#include <linux/types.h>

enum {
  kMaxCapturedBytes = 256,
  kRecordAlignment = 4,
  // A record that starts near the end of a ring continues into this many further bytes.
  kRingOverhangBytes = 4096,
};

// The first field of every record.
enum {
  kClockRecord = 0,
  kGeneralRecord = 1,  // A CaptureRecord. The following kinds are CompactRecords.
  kIpv6Record = 2,
  kIpv4Record = 4,
  kIpv4DontFragmentRecord = 6,
  kExtendedKindBit = 1,  // Without it, a CompactRecord describes a UDP packet.
  kRecordKindCount = 8,
};

// Values of `output_index` that are no interface.
enum {
  kNoOutput = 0,
  kOutputInNextRecord = -1,  // Which has kRecordIsRewrite.
  kDroppedOutput = -2,       // The kernel has dropped the packet. Other discards keep kNoOutput.
};

// The time of the following records. At a high packet rate it may be one timer tick too early.
struct __attribute__((packed, aligned(4))) ClockRecord {
  __u32 kind;
  __u64 boot_time_us;  // CLOCK_BOOTTIME.
};

// The arrival of one unicast packet with a plain IP header and a common protocol. Followed by its
// key: the two addresses and the next 4 bytes of the packet. An extended kind also has the 4 bytes
// after those, where TCP's sequence number includes the acknowledgment number.
struct CompactRecord {
  __u32 kind : 3;
  __u32 input_index : 14;
  __s32 output_index : 15;     // Changes while this is the last arrival of its ring.
  __be16 length;               // The field of the IP header.
  __be16 identification;       // Only for IPv4.
  __u16 checksum_or_protocol;  // UDP's checksum field, or the protocol of an extended kind.
  __u8 ttl;
  __u8 tcp_flags;
};

enum {
  kMaxCompactInterfaceIndex = (1 << 14) - 1,
  kIpv4KeySize = 12,
  kIpv6KeySize = 36,
  kExtensionSize = 4,
};

// Bits of CaptureRecord::flags.
enum {
  kRecordHasLabels = 1,  // The captured bytes start with an MPLS label stack.
  kRecordIsAggregate = 2,
  kRecordIsForOtherHost = 4,  // By its link address, which may also be the broadcast address.
  // A packet that left while it was not the latest arrival of the CPU.
  kRecordIsDeparture = 8,
  // The packet of the preceding record, which left with another key, without a lower TTL, or
  // through an interface whose index does not fit that record.
  kRecordIsRewrite = 16,
};

// Any packet. Followed by `captured_size` bytes of it after its link header, by a CaptureAggregate
// if the flags say so, and by padding.
struct CaptureRecord {
  __u8 kind : 3;
  __u8 flags;
  __u16 captured_size;
  __s32 input_index;
  __s32 output_index;  // Changes like that of a CompactRecord.
};

// Describes a packet that GRO or GSO has made of several segments.
struct CaptureAggregate {
  __u32 size;              // From the first captured byte to the end of the packet.
  __u16 segment_size;      // Payload bytes per segment; 0 if the kind of aggregate is unknown.
  __u16 inner_tcp_offset;  // In the captured bytes of a UDP tunnel's packet; otherwise 0.
};

// The state of one CPU's ring. A position counts bytes and never wraps. An offset is a position
// modulo the ring's size.
struct CaptureRingState {
  // Written by that CPU.
  __u64 write_position;
  __u64 arrival_address;    // Of the sk_buff of the last arrival, until it leaves; otherwise 0.
  __u64 departure_address;  // The same from then on, if the record names its output.
  __u64 arrival_position;
  __u64 boot_time_us;  // Of the last ClockRecord, and the timer tick at that time.
  __u64 tick;
  __u32 remaining_time_uses;
  __u32 write_offset;
  __u32 arrival_offset;
  __u32 departure_input_index;  // Of that sk_buff. It differs from the record's in a VRF.
  __u64 drop_count;

  // Written by the process. Processors fetch cache lines in pairs.
  __u64 read_position __attribute__((aligned(128)));
};

// The constants of the eBPF programs, which the loader sets.
struct CaptureSettings {
  __u64 max_ring_offset;
  __u64 namespace_cookie;  // SO_NETNS_COOKIE of the captured interfaces.
};

static inline __u32 get_compact_record_size(__u32 kind) {
  return sizeof(struct CompactRecord) + (kind < kIpv4Record ? kIpv6KeySize : kIpv4KeySize) +
         ((kind & kExtendedKindBit) ? kExtensionSize : 0);
}

static inline __u32 get_record_size(__u32 captured_size, __u32 flags) {
  const __u32 aggregate_size = (flags & kRecordIsAggregate) ? sizeof(struct CaptureAggregate) : 0;
  const __u32 size = sizeof(struct CaptureRecord) + captured_size + aggregate_size;
  return (size + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment;
}
