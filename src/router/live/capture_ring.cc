#include "router/live/capture_ring.h"

#include "common/base/invariant.h"
#include "router/live/bpf_objects.h"

namespace flowstitch::router {

void CaptureRing::Cursor::claim_arrival() const {
  const CompactRecord start = load_kind_and_interfaces();
  const bool is_general = start.kind == kGeneralRecord;
  uint32_t word = is_general ? 0 : start.kind | start.input_index << kCompactInputShift;
  const uint32_t claimed_word = word | static_cast<uint32_t>(kClaimedOutput)
                                           << (is_general ? 0 : kCompactOutputShift);
  uint8_t* target = record + (is_general ? offsetof(CaptureRecord, output_index) : 0);
  std::atomic_ref(*reinterpret_cast<uint32_t*>(target)).compare_exchange_strong(word, claimed_word);
}

CaptureRing::Cursor CaptureRing::create_cursor() {
  const uint64_t end_position = load_write_position();
  CHECK_INVARIANT(end_position - position_ <= size_,
                  "the ring of CPU {} is read at {} and written at {}", cpu_, position_,
                  end_position);
  if (!bytes_) {
    const size_t element_size = size_ + kRingOverhangBytes;
    bytes_ = map_bpf_array(rings_descriptor_, cpu_ * element_size, element_size);
  }
  return {bytes_.get() + position_ % size_,
          bytes_.get() + size_,
          size_,
          position_,
          end_position,
          boot_time_us_};
}

}  // namespace flowstitch::router
