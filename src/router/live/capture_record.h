// The memory that capture.bpf.c shares with the router process. Compiled as C and as C++.
#pragma once

#include <linux/types.h>

enum {
  kMaxCapturedBytes = 256,
  kMaxSignedHeaderBytes = 44,  // An IPv6 header and two ports.
  kRecordAlignment = 4,
  // A record that starts near the end of a ring continues into this many further bytes.
  kRingOverhangBytes = 4096,
  kPendingArrivalBitCount = 11,
  kInterfaceBucketCount = 1024,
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

// Values of `output_index` that are no interface. Both sides change it by compare-and-swap.
enum {
  kNoOutput = 0,
  kClaimedOutput = -1,   // The process has read kNoOutput, so a departure needs its own record.
  kDroppedOutput = -2,   // The kernel has dropped the packet. Other discards keep kNoOutput.
  kRepeatedOutput = -3,  // The packet has another arrival, on an interface above this one.
  kPossiblyDroppedOutput = -4,  // The kernel has dropped the packet, or an equal one in its buffer.
  kDroppedCloneOutput =
      -5,  // A queue beneath the output has dropped it, but a clone may have left.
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
  __s32 output_index : 15;
  __u32 buffer_tag;            // A hash of the address of the packet's sk_buff.
  __be16 length;               // The field of the IP header.
  __be16 identification;       // Only for IPv4.
  __u16 checksum_or_protocol;  // UDP's checksum field, or the protocol of an extended kind.
  __u8 ttl;
  __u8 tcp_flags;
};

enum {
  kCompactInputShift = 3,  // In the record's first word.
  kCompactOutputShift = 17,
  kMaxCompactInterfaceIndex = (1 << 14) - 1,
  kIpv4KeySize = 12,
  kIpv6KeySize = 36,
  kExtensionSize = 4,
};

// Bits of CaptureRecord::flags.
enum {
  kRecordHasLabels = 1,  // The captured bytes start with an MPLS label stack.
  kRecordIsAggregate = 2,
  kRecordIsForOtherHost = 4,   // By its link address, which may also be the broadcast address.
  kRecordIsDeparture = 8,      // The egress filter could not complete the record of the arrival.
  kRecordIsMatched = 16,       // Set by the process in a departure that it has read ahead.
  kRecordIsOriginated = 32,    // A departure that has no arrival, such as a tunnel's outer packet.
  kRecordIsUnicastFrame = 64,  // A departure on Ethernet, to one host.
};

// Any packet. Followed by `captured_size` bytes of it after its link header, by a CaptureAggregate
// if the flags say so, and by padding.
struct CaptureRecord {
  __u8 kind : 3;
  __u8 flags;
  __u16 captured_size;
  __s32 input_index;
  __s32 output_index;
  __u32 buffer_tag;
};

// Describes a packet that GRO or GSO has made of several segments.
struct CaptureAggregate {
  __u32 size;          // From the first captured byte to the end of the packet.
  __u16 segment_size;  // Payload bytes per segment; 0 if the kind of aggregate is unknown.
  __u16 header_size;   // From the first captured byte to the payload.
};

// Values of PendingArrival::state.
enum {
  kArrivalIsClosed = 0,
  kArrivalIsLost = 1,  // The ring was full.
  kArrivalIsWaiting = 2,
  kArrivalHasLeft = 3,  // The output queue may still drop it.
};

// What a CPU remembers of a recent arrival, so that later hooks can complete its record. If the
// packet has a departure record, that takes the arrival's place.
struct PendingArrival {
  // Of the headers, or 0. After the packet has left, the low half is the length of the sk_buff.
  __u64 signature;
  __u32 buffer_tag;
  __u32 input_index;
  __u32 position;     // The low bits of the record's.
  __u32 word_offset;  // In the ring, of the word that holds `output_index`.
  __u32 word;         // Its value.
  __u16 ttl;
  __u8 output_shift;  // Of `output_index` in the word.
  __u8 state;
};

// Values of CaptureRingState::latest_event.
enum {
  kArrivalEvent = 0,
  kDepartureEvent = 1,
  kAggregateDepartureEvent = 2,
};

// The state of one CPU's ring. A position counts bytes and never wraps. An offset is a position
// modulo the ring's size.
struct CaptureRingState {
  // Written by that CPU.
  __u64 write_position;
  __u64 departure_position;  // The end of the last departure record that is not originated.
  __u64 boot_time_us;        // Of the last ClockRecord, and the timer tick at that time.
  __u64 tick;
  __u64 next_hop_tick;  // When this CPU last changed a next hop's link address.
  __u32 remaining_time_uses;
  __u32 write_offset;
  __u32 latest_tag;  // The buffer tag of the packet that has last passed a filter.
  __u32 latest_event;
  __u64 drop_count;
  __u64 lost_departure_count;
  // Scratch space of the drop program, because the stack allows no unaligned access.
  __u8 dropped_header[kMaxSignedHeaderBytes];
  // Frames of any protocol, by interface index modulo the size.
  __u64 frame_counts[kInterfaceBucketCount] __attribute__((aligned(128)));
  // By the high bits of the buffer tag. A collision costs only a departure record.
  struct PendingArrival pending_arrivals[1 << kPendingArrivalBitCount];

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
