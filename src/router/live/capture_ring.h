#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "router/capture/byte_view.h"
#include "router/live/capture_record.h"

namespace flowstitch::router {

// Maps `size` bytes of an eBPF array, until the last copy of the result is destroyed. Throws Error.
std::shared_ptr<uint8_t> map_bpf_array(int descriptor, size_t offset, size_t size);

inline ByteView get_captured_bytes(const CaptureRecord& record) {
  return {reinterpret_cast<const uint8_t*>(&record + 1), record.captured_size};
}

// The reading end of one CPU's ring.
class CaptureRing {
 public:
  // Iterates over the records that were published when it was created.
  struct Cursor {
    const uint8_t* bytes = nullptr;
    uint64_t mask = 0;
    uint64_t position = 0;
    uint64_t end_position = 0;

    bool has_record() const { return position < end_position; }
    const CaptureRecord& get_record() const {
      return *reinterpret_cast<const CaptureRecord*>(bytes + (position & mask));
    }
    // The kernel may be changing this field.
    int load_output_index() const {
      const uint8_t* field = bytes + (position & mask) + offsetof(CaptureRecord, output_index);
      return __atomic_load_n(reinterpret_cast<const int*>(field), __ATOMIC_RELAXED);
    }
    Cursor get_successor() const {
      constexpr size_t kPrefetchDistance = 2048;
      __builtin_prefetch(bytes + (std::min(position + kPrefetchDistance, end_position) & mask));
      const CaptureRecord& record = get_record();
      return {bytes, mask, position + get_record_size(record.captured_size, record.flags),
              end_position};
    }
  };

  // `state` and `rings_descriptor` must outlive the ring. `size` is a power of two.
  CaptureRing(CaptureRingState& state, int rings_descriptor, size_t cpu, size_t size)
      : state_(state), rings_descriptor_(rings_descriptor), cpu_(cpu), size_(size) {}

  // Starts at the first unread record. Maps the ring once it has one. Throws Error.
  Cursor create_cursor();
  // Marks the records before `cursor` as read. They stay valid until release_records.
  void consume_records(const Cursor& cursor) { position_ = cursor.position; }
  void release_records() {
    std::atomic_ref(state_.read_position).store(position_, std::memory_order_release);
  }

  // Packets that the filters could not queue, since they were loaded.
  uint64_t load_drop_count() const {
    return std::atomic_ref(state_.drop_count).load(std::memory_order_relaxed);
  }

 private:
  CaptureRingState& state_;
  int rings_descriptor_;
  size_t cpu_;
  size_t size_;
  std::shared_ptr<uint8_t> bytes_;
  uint64_t position_ = 0;
};

}  // namespace flowstitch::router
