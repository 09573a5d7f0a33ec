// The memory that capture.bpf.c shares with the router process. Compiled as C and as C++.
#pragma once

#include <linux/types.h>

enum {
  kMaxCapturedBytes = 256,
  kRecordAlignment = 8,
  // A record that starts near the end of a ring continues into this many further bytes.
  kRingOverhangBytes = 4096,
};

// A record without flags is the arrival of one unicast TCP or UDP packet with a plain IP header.
enum {
  kRecordIsUncommon = 1,  // Set in every other record.
  kRecordHasLabels = 2,   // The captured bytes start with an MPLS label stack.
  kRecordIsAggregate = 4,
  kRecordIsForOtherHost = 8,  // By its link address, which may also be the broadcast address.
  // A packet that left while it was not the latest arrival of the CPU.
  kRecordIsDeparture = 16,
  // The packet of the preceding record, which left with other addresses or without a lower TTL.
  kRecordIsRewrite = 32,
};

// Values of CaptureRecord::output_index that are no interface.
enum {
  kNoOutput = 0,
  kOutputInNextRecord = -1,  // Which has kRecordIsRewrite.
};

// Followed by `captured_size` bytes of the packet after its link header, by a CaptureAggregate if
// the flags say so, and by padding.
struct __attribute__((packed, aligned(4))) CaptureRecord {
  __u64 boot_time_us;  // CLOCK_BOOTTIME. At a high packet rate it may be one timer tick too early.
  __s32 input_index;
  __s32 output_index;  // Changes when the packet leaves, while this is the last record of its ring.
  __u16 captured_size;
  __u16 flags;
};

// Describes a packet that GRO or GSO has made of several segments.
struct CaptureAggregate {
  __u32 size;              // From the first captured byte to the end of the packet.
  __u16 segment_size;      // Payload bytes per segment; 0 if the kind of aggregate is unknown.
  __u16 inner_tcp_offset;  // In the captured bytes of a UDP tunnel's packet; otherwise 0.
};

// The state of one CPU's ring. Positions count bytes and never wrap.
struct CaptureRingState {
  // Written by that CPU.
  __u64 write_position;
  __u64 drop_count;
  __u64 arrival_address;  // Of the sk_buff of the last record, until it leaves; otherwise 0.
  __u64 arrival_position;
  __u64 boot_time_us;  // The latest reading of the clock, and the timer tick at that time.
  __u64 tick;
  __u64 remaining_time_uses;

  // Written by the process. Processors fetch cache lines in pairs.
  __u64 read_position __attribute__((aligned(128)));
};

static inline __u32 get_record_size(__u32 captured_size, __u32 flags) {
  const __u32 aggregate_size = (flags & kRecordIsAggregate) ? sizeof(struct CaptureAggregate) : 0;
  const __u32 size = sizeof(struct CaptureRecord) + captured_size + aggregate_size;
  return (size + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment;
}
