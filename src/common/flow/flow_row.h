#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "common/base/time.h"
#include "common/flow/record.h"

namespace flowstitch {

// The values are sent in the binary row format.
enum class RecordStatus : uint8_t {
  kUnique = 0,     // The only record that contributes to its merged flow.
  kJoined = 1,     // One of several that contribute.
  kDuplicate = 2,  // Contributes nothing.
};

// Indexed by RecordStatus.
inline constexpr std::array<std::string_view, 3> kRecordStatusNames = {"unique", "joined",
                                                                       "duplicate"};

// A merged flow or a saved record. A merged flow has the context, version and status of the record
// that contributes the most bytes, and the union of the TCP flags of all its records.
struct FlowRow {
  FlowKey key;
  Counters counters;
  Epoch epoch = 0;
  uint64_t merged_packets = 0;  // A record's contribution. For a merged flow, its counters.
  uint64_t merged_bytes = 0;
  uint32_t version = 0;
  Context context;
  uint8_t tcp_flags = 0;
  RecordStatus status = RecordStatus::kUnique;
  // Of a merged flow: recorded bytes that `counters` omits, because they may repeat counted ones.
  uint64_t unproven_bytes = 0;

  bool operator==(const FlowRow&) const = default;
};

enum class RowKind { kFlows, kRecords, kSamples };

// Receives rows of one epoch, in no particular order. They are valid only during the call.
using FlowRowHandler = std::function<void(std::span<const FlowRow> rows)>;

}  // namespace flowstitch
