// The binary format of query results. See docs/formats/row-stream.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/flow/flow_row.h"

namespace flowstitch {

// The values are sent on the wire.
enum class FrameType : uint16_t {
  kSummary = 1,
  kRows = 2,
  kGroups = 3,
  kEnd = 4,
  kNarrowValues = 5,
  kWideValues = 6,
  kScanSummary = 7,
  kSegment = 8,
};

void append_frame(FrameType type, std::string_view payload, std::string& output);
void append_row_frames(std::span<const FlowRow> rows, RowKind kind, std::string& output);
// The same for another collector, which also gets each flow's unproven_bytes.
void append_shard_row_frames(std::span<const FlowRow> rows, RowKind kind, std::string& output);

// Decodes a response body that arrives in pieces of any size.
class RowStreamDecoder {
 public:
  using FrameHandler = std::function<void(FrameType type, std::string_view payload)>;

  // `handle_frame`, if set, receives all frames except those of rows and the last one.
  explicit RowStreamDecoder(FlowRowHandler handle_rows, FrameHandler handle_frame = {});

  // Throws Error for a malformed stream.
  void add_bytes(std::string_view bytes);
  // Throws Error unless the end frame has been read.
  void check_end() const;

 private:
  // Returns the size of the complete frames at the start of `bytes`.
  size_t decode_frames(std::string_view bytes);
  void decode_rows(std::string_view payload);

  FlowRowHandler handle_rows_;
  FrameHandler handle_frame_;
  std::string pending_bytes_;
  std::vector<FlowRow> rows_;
  bool has_ended_ = false;
};

}  // namespace flowstitch
