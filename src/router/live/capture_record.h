// The ring buffer record that capture.bpf.c writes. Compiled as C and as C++.
#pragma once

#include <linux/types.h>

enum { kMaxCapturedBytes = 256 };

// Followed by up to kMaxCapturedBytes of the packet, from its IP header on.
struct CaptureRecord {
  __u64 boot_time_ns;  // CLOCK_BOOTTIME, read before the record was reserved.
  __u32 input_index;
  __u32 output_index;
  __u32 ip_size;        // From the IP header to the end of the packet.
  __u16 segment_size;   // Payload bytes per segment of a GSO packet, otherwise 0.
  __u16 segment_count;  // Of a GSO packet; 0 if the kernel has not computed it.
};
