// The writing end of the CPUs' rings, for capture.bpf.c. Filters run with software interrupts
// disabled, so each ring has one writer at a time.
#pragma once

#include "router/live/capture_record.h"
#include "router/live/kernel_types.bpf.h"

enum {
  // Reading the clock takes longer than the rest of a filter. While readings are less than
  // kBusyIntervalUs apart, each one also stamps the next kTimeReuseCount arrivals of its timer
  // tick.
  kBusyIntervalUs = 200,
  kTimeReuseCount = 15,
};

const volatile struct CaptureSettings kSettings = {};

// Both maps are indexed by CPU. The loader sets their sizes.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(key_size, sizeof(__u32));
} ring_states SEC(".maps"), rings SEC(".maps");

struct Ring {
  struct CaptureRingState* state;
  __u8* bytes;
};

static __always_inline int find_ring(struct Ring* ring) {
  const __u32 cpu = bpf_get_smp_processor_id();
  ring->state = bpf_map_lookup_elem(&ring_states, &cpu);
  if (IS_UNLIKELY(!ring->state)) return 0;
  ring->bytes = bpf_map_lookup_elem(&rings, &cpu);
  return !IS_UNLIKELY(!ring->bytes);
}

// `offset` may lie up to `overhang` bytes after the ring's end.
static __always_inline void* get_record(struct Ring ring, __u64 offset, __u64 overhang) {
  // Only the verifier needs this check. That of Linux 6.1 misses it if the compiler checks a copy.
  asm volatile("if %0 <= %1 goto +1; %0 = 0"
               : "+r"(offset)
               : "r"(kSettings.max_ring_offset + overhang));
  return ring.bytes + offset;
}

static __always_inline void* get_next_record(struct Ring ring) {
  return get_record(ring, ring.state->write_offset, 0);
}

static __always_inline __u64 load_read_position(struct Ring ring) {
  return *(volatile __u64*)&ring.state->read_position;
}

// True unless a ClockRecord and `record_count` records of any size fit.
static __always_inline int is_ring_full(struct Ring ring, __u32 record_count) {
  const __u64 end = ring.state->write_position + sizeof(struct ClockRecord) +
                    record_count * get_record_size(kMaxCapturedBytes, kRecordIsAggregate);
  return IS_UNLIKELY(end - load_read_position(ring) > kSettings.max_ring_offset);
}

static __always_inline void publish_record(struct Ring ring, __u32 size) {
  __u32 offset = ring.state->write_offset + size;
  if (IS_UNLIKELY(offset > kSettings.max_ring_offset)) offset -= kSettings.max_ring_offset + 1;
  ring.state->write_offset = offset;
  const __u64 end = ring.state->write_position + size;
#ifdef HOST_x86_64  // Its stores become visible in program order.
  asm volatile("" ::: "memory");
  *(volatile __u64*)&ring.state->write_position = end;
#else
  __sync_lock_test_and_set(&ring.state->write_position, end);
#endif
}

static __always_inline void append_clock_record(struct Ring ring) {
  struct CaptureRingState* state = ring.state;
  struct ClockRecord* record = get_next_record(ring);
  const __u64 time_us = bpf_ktime_get_boot_ns() / 1000;
  state->remaining_time_uses =
      time_us - state->boot_time_us < kBusyIntervalUs ? kTimeReuseCount : 0;
  state->boot_time_us = time_us;
  state->tick = bpf_jiffies64();
  *record = (struct ClockRecord){kClockRecord, time_us};
  publish_record(ring, sizeof(*record));
}

static __always_inline void stamp_record(struct Ring ring) {
  if (IS_UNLIKELY(ring.state->remaining_time_uses-- == 0 || bpf_jiffies64() != ring.state->tick)) {
    append_clock_record(ring);
  }
}
