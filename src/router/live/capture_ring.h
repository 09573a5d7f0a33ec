#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "router/capture/byte_view.h"
#include "router/live/capture_record.h"

namespace flowstitch::router {

inline ByteView get_captured_bytes(const CaptureRecord& record) {
  return {reinterpret_cast<const uint8_t*>(&record + 1), record.captured_size};
}

// Its least significant bits are the record's kind. The kernel may be changing the others.
inline uint32_t load_first_word(const uint8_t* record) {
  static_assert(std::endian::native == std::endian::little);
  return __atomic_load_n(reinterpret_cast<const uint32_t*>(record), __ATOMIC_RELAXED);
}

// The reading end of one CPU's ring.
class CaptureRing {
 public:
  // Iterates over the records that were published when it was created.
  struct Cursor {
    uint8_t* record = nullptr;
    const uint8_t* ring_end = nullptr;
    uint64_t ring_size = 0;
    uint64_t position = 0;
    uint64_t end_position = 0;
    int64_t boot_time_us = 0;  // Of the last ClockRecord before `record`.

    bool has_record() const { return position < end_position; }
    template <typename Record>
    const Record& get_record() const {
      return *reinterpret_cast<const Record*>(record);
    }
    // The kind is valid for every record.
    CompactRecord load_kind_and_interfaces() const {
      return std::bit_cast<CompactRecord>(std::array<uint32_t, 4>{load_first_word(record)});
    }
    // The following three functions need a CompactRecord or a CaptureRecord.
    size_t get_record_size() const {
      const uint32_t kind = load_kind_and_interfaces().kind;
      const auto& general = get_record<CaptureRecord>();
      return kind == kGeneralRecord ? ::get_record_size(general.captured_size, general.flags)
                                    : get_compact_record_size(kind);
    }
    int load_output_index() const {
      const CompactRecord start = load_kind_and_interfaces();
      if (start.kind != kGeneralRecord) return start.output_index;
      return __atomic_load_n(&get_record<CaptureRecord>().output_index, __ATOMIC_RELAXED);
    }
    // Changes kNoOutput to kClaimedOutput, unless the kernel sets an output first.
    void claim_arrival() const;

    // The records that start within this many bytes follow each other in memory.
    size_t get_contiguous_size() const {
      return std::min<size_t>(end_position - position, ring_end - record);
    }
    void skip_bytes(size_t size) {
      position += size;
      record += size;
      if (record >= ring_end) [[unlikely]]
        record -= ring_size;
    }
  };

  // `state` and `rings_descriptor` must outlive the ring.
  CaptureRing(CaptureRingState& state, int rings_descriptor, size_t cpu, size_t size)
      : state_(state), rings_descriptor_(rings_descriptor), cpu_(cpu), size_(size) {}

  // Starts at the first unread record. The first call maps the ring. Throws Error.
  Cursor create_cursor();
  // Lets the kernel overwrite the records before `cursor`.
  void release_records(const Cursor& cursor) {
    if (cursor.position == position_) return;
    position_ = cursor.position;
    boot_time_us_ = cursor.boot_time_us;
    std::atomic_ref(state_.read_position).store(position_, std::memory_order_release);
  }

  double load_used_share() const {
    return static_cast<double>(load_write_position() - position_) / static_cast<double>(size_);
  }
  // Packets that the filters could not queue, since they were loaded.
  uint64_t load_drop_count() const {
    return std::atomic_ref(state_.drop_count).load(std::memory_order_relaxed);
  }

  uint64_t load_lost_departure_count() const {
    return std::atomic_ref(state_.lost_departure_count).load(std::memory_order_relaxed);
  }
  uint64_t load_frame_count(size_t interface_bucket) const {
    return std::atomic_ref(state_.frame_counts[interface_bucket]).load(std::memory_order_relaxed);
  }

 private:
  uint64_t load_write_position() const {
    return std::atomic_ref(state_.write_position).load(std::memory_order_acquire);
  }

  CaptureRingState& state_;
  int rings_descriptor_;
  size_t cpu_;
  size_t size_;
  std::shared_ptr<uint8_t> bytes_;
  uint64_t position_ = 0;
  int64_t boot_time_us_ = 0;
};

}  // namespace flowstitch::router
