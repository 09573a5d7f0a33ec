#pragma once

#include <algorithm>
#include <cstring>
#include <optional>

#include "router/capture/packet_source.h"
#include "testbed/traffic/ring_layout.h"

namespace flowstitch::testbed {

// The generator's end of one lane. Times are by the router's clock. Ingress times and the
// beginnings of drops must not decrease.
class RingWriter {
 public:
  RingWriter(const RingMemory& memory, size_t lane_index)
      : lane_(&memory.get_lane(lane_index)), lane_bytes_(memory.get_lane_bytes()) {}

  // Reads `data` up to the next multiple of 8 bytes. Returns its copy, which the caller may modify
  // until the next watermark, or null if the lane is full.
  uint8_t* try_write_packet(const RingEntry& entry, const uint8_t* data) {
    return !pending_drop_ || try_write_drop() ? try_write_entry(entry, data) : nullptr;
  }

  // Declares lost packets. Never fails: drops are merged until a later packet or watermark
  // follows them and the lane has room.
  void add_drop(const router::CaptureDrop& drop) {
    if (!pending_drop_) pending_drop_ = router::CaptureDrop{drop.begin_us};
    pending_drop_->end_us = std::max(pending_drop_->end_us, drop.end_us);
    pending_drop_->packet_count += drop.packet_count;
  }

  // Makes the written packets visible and promises that no later one precedes `watermark_us`.
  void publish_watermark(int64_t watermark_us) {
    if (pending_drop_ && (watermark_us < pending_drop_->end_us || !try_write_drop())) {
      watermark_us = std::min(watermark_us, pending_drop_->begin_us);
    }
    lane_->write_position.store(position_, std::memory_order_release);
    lane_->watermark_us.store(watermark_us, std::memory_order_release);
  }

 private:
  // The hardware prefetcher cannot follow hundreds of rings.
  static constexpr size_t kPrefetchBytes = 3 * kCacheLineBytes;

  uint8_t* try_write_entry(const RingEntry& entry, const uint8_t* data) {
    const size_t entry_bytes = get_entry_bytes(entry.size);
    if (position_ + entry_bytes > end_position_) {
      end_position_ = lane_->read_position.load(std::memory_order_acquire) + lane_bytes_;
      if (position_ + entry_bytes > end_position_) return nullptr;
    }
    uint8_t* destination = lane_->get_data() + offset_;
    __builtin_prefetch(destination + kPrefetchBytes, /*rw=*/1);
    *reinterpret_cast<RingEntry*>(destination) = entry;
    memcpy(destination + sizeof(entry), data, entry_bytes - sizeof(entry));
    position_ += entry_bytes;
    offset_ += entry_bytes;
    if (offset_ >= lane_bytes_) offset_ -= lane_bytes_;
    return destination + sizeof(entry);
  }

  bool try_write_drop() {
    const auto* data = reinterpret_cast<const uint8_t*>(&*pending_drop_);
    const RingEntry entry = {.ingress_us = pending_drop_->begin_us,
                             .size = sizeof(router::CaptureDrop),
                             .link_type = kDropLinkType};
    if (try_write_entry(entry, data) != nullptr) pending_drop_.reset();
    return !pending_drop_;
  }

  RingLane* lane_;
  size_t lane_bytes_;
  size_t offset_ = 0;
  uint64_t position_ = 0;
  uint64_t end_position_ = 0;  // Of the space that is known to be free.
  std::optional<router::CaptureDrop> pending_drop_;
};

}  // namespace flowstitch::testbed
