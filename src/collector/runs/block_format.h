// What the encoder and the decoder of a run's blocks share. See docs/formats/run.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "collector/runs/run_row.h"

namespace flowstitch::collector {

inline constexpr uint32_t kRunBlockRowCount = 2048;
inline constexpr uint32_t kStripeBlockCount = 64;
inline constexpr uint32_t kStripeRowCount = kStripeBlockCount * kRunBlockRowCount;

// A value per row of a block. The padding keeps a row's values in different cache sets.
template <typename Value>
using BlockValues = std::array<Value, kRunBlockRowCount + 192 / sizeof(Value)>;

// The parts of a block that are decoded separately, in stored order.
enum class ColumnGroup : uint8_t {
  kLeadingAddresses,  // The distinct ones.
  kServerPorts,       // The distinct ones, so that a search can skip the block.
  kRowTypes,
  kTransports,
  kPeers,
  kEpochs,
  kCounters,
  kTcpFlags,
  kTimes,
  kContexts,
  kMergeResults,
  kRecordDetails,  // TTLs, batches and parts.
};
inline constexpr size_t kColumnGroupCount = static_cast<size_t>(ColumnGroup::kRecordDetails) + 1;

// One bit per ColumnGroup.
using GroupMask = uint32_t;
constexpr GroupMask get_group_bit(ColumnGroup group) { return 1U << static_cast<unsigned>(group); }
inline constexpr GroupMask kAllGroups = (1U << kColumnGroupCount) - 1;

// The first part of the sort key in which a row differs from the previous row of its block.
enum KeyChange : uint8_t { kSameEpoch, kNewEpoch, kNewTransport, kNewPeer, kNewLeading };

// A row's type is these bits plus 2 times its KeyChange.
inline constexpr uint8_t kReplyBit = 1;
inline constexpr uint8_t kSecondaryBit = 16;
inline KeyChange get_key_change(uint8_t row_type) {
  return static_cast<KeyChange>(row_type >> 1 & 7);
}

// A reply's first time is stored relative to the previous row's if it is less than this later.
inline constexpr uint64_t kMaxReplyDelayUs = 1 << 20;
inline constexpr uint64_t kHasMergeValuesBit = 4;

// Selects the sequence for a value that correlates with a packet count.
inline unsigned classify_packets(uint64_t packets) { return (packets > 1) + (packets > 15); }

// Bytes are stored as their quotient and remainder by this.
inline uint64_t get_byte_divisor(uint64_t packets) {
  return static_cast<int64_t>(packets) > 0 ? packets : 1;
}
inline unsigned get_remainder_width(uint64_t divisor) {
  return std::bit_width(2 * divisor - 1) - 1;
}

// The latest value of each direction, from which a row's value is predicted.
class DirectionHistory {
 public:
  // Returns 1 if an earlier row of the conversation has the direction of this one, or else 0.
  unsigned begin_row(uint8_t row_type) {
    direction_ = row_type & kReplyBit;
    seen_directions_ &= -static_cast<unsigned>(get_key_change(row_type) < kNewTransport);
    const unsigned is_seen = seen_directions_ >> direction_ & 1;
    seen_directions_ |= 1U << direction_;
    return is_seen;
  }
  uint64_t& get_value() { return values_[direction_]; }

 private:
  std::array<uint64_t, 2> values_{};
  unsigned seen_directions_ = 0;
  unsigned direction_ = 0;
};

// Where a run's epoch offsets lie in time.
struct EpochScale {
  Epoch first_epoch = 0;
  int64_t epoch_us = 0;

  uint64_t get_start_us(uint64_t epoch_offset) const {
    return (first_epoch + epoch_offset) * epoch_us;
  }
};

struct EncodingOptions {
  RunOrder order = RunOrder::kByServer;
  EpochScale scale;
  bool uses_bins = true;  // See Binning.
};

}  // namespace flowstitch::collector
