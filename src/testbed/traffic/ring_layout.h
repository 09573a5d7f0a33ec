// The shared memory through which the testbed passes packets to one router.
//
// A ring has one single-producer, single-consumer lane per generator thread. A lane holds
// variable-length entries in the order in which their packets entered the network.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/base/context.h"
#include "common/base/file_descriptor.h"

namespace flowstitch::testbed {

// Followed by `size` bytes of data, padded to a multiple of 8.
struct RingEntry {
  int64_t ingress_us = 0;  // By the router's clock.
  uint32_t delay_us = 0;   // From the ingress to this router.
  RouterId previous = kNoRouter;
  RouterId next = kNoRouter;
  uint16_t size = 0;
  uint16_t link_type = 0;
  uint16_t input_port = 1;  // Each applies only if its hop is kNoRouter.
  uint16_t output_port : 14 = 1;
  bool is_reentering : 1 = false;
  bool is_diverted : 1 = false;

  int64_t get_arrival_us() const { return ingress_us + delay_us; }
  const uint8_t* get_data() const { return reinterpret_cast<const uint8_t*>(this + 1); }
};

inline constexpr uint16_t kDropLinkType = 0xFFFF;  // The entry's data is a CaptureDrop.
inline constexpr uint16_t kMaxRingDataBytes = 488;
inline constexpr size_t kCacheLineBytes = 64;

constexpr size_t get_entry_bytes(size_t data_bytes) {
  return sizeof(RingEntry) + (data_bytes + 7) / 8 * 8;
}

// A position counts bytes since the ring's creation. Its entry starts at position % lane_bytes and
// may extend into the spare bytes after the lane's end, so no entry is split.
struct RingLane {
  alignas(kCacheLineBytes) std::atomic<uint64_t> write_position;
  std::atomic<int64_t> watermark_us;  // No entry after write_position has an earlier time.
  alignas(kCacheLineBytes) std::atomic<uint64_t> read_position;
  // Packets before read_position that arrive before this time may exist only in the reader's
  // memory.
  std::atomic<int64_t> held_end_us;

  uint8_t* get_data() { return reinterpret_cast<uint8_t*>(this + 1); }
};

// A mapping of a ring. The memory is anonymous: it is never written to a disk, and the kernel
// frees it when the last process that uses it exits.
class RingMemory {
 public:
  // Creates an empty ring. `lane_bytes` is rounded up. Throws Error.
  RingMemory(size_t lane_count, size_t lane_bytes, size_t edge_port_count = 1);
  // Maps an existing ring, such as /proc/self/fd/3. Throws InputError.
  explicit RingMemory(const std::string& path);
  ~RingMemory();
  RingMemory(const RingMemory&) = delete;
  RingMemory& operator=(const RingMemory&) = delete;

  int get_descriptor() const { return descriptor_.get(); }
  size_t get_lane_count() const { return header_.lane_count; }
  size_t get_lane_bytes() const { return header_.lane_bytes; }
  size_t get_edge_port_count() const { return header_.edge_port_count; }
  RingLane& get_lane(size_t index) const;

 private:
  struct alignas(kCacheLineBytes) Header {
    uint64_t format_tag = 0;
    uint64_t lane_count = 0;
    uint64_t lane_bytes = 0;
    uint64_t edge_port_count = 0;
  };

  size_t get_lane_offset(size_t index) const;
  size_t get_total_bytes() const { return get_lane_offset(header_.lane_count); }
  void map_memory();

  Header header_;
  FileDescriptor descriptor_;
  uint8_t* memory_ = nullptr;
};

}  // namespace flowstitch::testbed
