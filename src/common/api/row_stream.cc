#include "common/api/row_stream.h"

#include <algorithm>

#include "common/batch/byte_io.h"

namespace flowstitch {
namespace {

constexpr uint16_t kRowStreamVersion = 1;
constexpr size_t kMaxPayloadSize = size_t{16} << 20;
constexpr size_t kMaxFrameRowCount = 4096;

struct FrameHeader {
  uint16_t version = kRowStreamVersion;
  FrameType type = FrameType::kEnd;
  uint32_t payload_size = 0;
};

// The values are sent on the wire.
enum class RowLayout : uint8_t { kFlow = 0, kRecord = 1, kFlowWithUnprovenBytes = 2 };

// Calls `copy(field_address, size)` for each field of `row`, in wire order.
template <typename Row, typename Copier>
void visit_wire_fields(Row& row, RowLayout layout, Copier copy) {
  const auto copy_fields = [&](auto&... fields) { (copy(&fields, sizeof fields), ...); };
  if (row.key.ip_version == 4) {
    copy(&row.key.src_addr, sizeof(uint32_t));
    copy(&row.key.dst_addr, sizeof(uint32_t));
  } else {
    copy_fields(row.key.src_addr, row.key.dst_addr);
  }
  copy_fields(row.key.src_port, row.key.dst_port, row.key.protocol, row.tcp_flags, row.status,
              row.context, row.version, row.counters);
  if (layout == RowLayout::kRecord) copy_fields(row.merged_packets, row.merged_bytes);
  if (layout == RowLayout::kFlowWithUnprovenBytes) {
    copy_fields(row.merged_packets, row.unproven_bytes);
  }
}

size_t get_wire_size(const FlowRow& row, RowLayout layout) {
  size_t row_size = 0;
  visit_wire_fields(row, layout, [&](const void* /*field*/, size_t size) { row_size += size; });
  return row_size;
}

// All of `rows` have one epoch and one IP version.
void append_row_frame(std::span<const FlowRow> rows, RowLayout layout, std::string& output) {
  const size_t rows_size = rows.size() * get_wire_size(rows.front(), layout);
  const std::array<uint8_t, 2> row_type = {rows.front().key.ip_version,
                                           static_cast<uint8_t>(layout)};
  const auto payload_size = static_cast<uint32_t>(sizeof(Epoch) + sizeof row_type + rows_size);
  append_value(FrameHeader{.type = FrameType::kRows, .payload_size = payload_size}, output);
  append_value(rows.front().epoch, output);
  append_value(row_type, output);
  output.resize(output.size() + rows_size);
  char* position = output.data() + output.size() - rows_size;
  for (const FlowRow& row : rows) {
    visit_wire_fields(row, layout, [&](const void* field, size_t size) {
      std::memcpy(position, field, size);
      position += size;
    });
  }
}

void split_into_frames(std::span<const FlowRow> rows, RowLayout layout, std::string& output) {
  while (!rows.empty()) {
    const auto end = std::ranges::find_if(
        rows.first(std::min(rows.size(), kMaxFrameRowCount)), [&](const FlowRow& row) {
          return row.epoch != rows[0].epoch || row.key.ip_version != rows[0].key.ip_version;
        });
    append_row_frame({rows.begin(), end}, layout, output);
    rows = {end, rows.end()};
  }
}

}  // namespace

void append_frame(FrameType type, std::string_view payload, std::string& output) {
  append_value(FrameHeader{.type = type, .payload_size = static_cast<uint32_t>(payload.size())},
               output);
  output += payload;
}

void append_row_frames(std::span<const FlowRow> rows, RowKind kind, std::string& output) {
  split_into_frames(rows, kind == RowKind::kRecords ? RowLayout::kRecord : RowLayout::kFlow,
                    output);
}

void append_shard_row_frames(std::span<const FlowRow> rows, RowKind kind, std::string& output) {
  if (std::ranges::none_of(rows, &FlowRow::unproven_bytes)) {
    return append_row_frames(rows, kind, output);
  }
  split_into_frames(rows, RowLayout::kFlowWithUnprovenBytes, output);
}

RowStreamDecoder::RowStreamDecoder(FlowRowHandler handle_rows, FrameHandler handle_frame)
    : handle_rows_(std::move(handle_rows)), handle_frame_(std::move(handle_frame)) {}

void RowStreamDecoder::add_bytes(std::string_view bytes) {
  if (pending_bytes_.empty()) {
    pending_bytes_ = bytes.substr(decode_frames(bytes));
  } else {
    pending_bytes_ += bytes;
    pending_bytes_.erase(0, decode_frames(pending_bytes_));
  }
}

void RowStreamDecoder::check_end() const {
  if (!has_ended_ || !pending_bytes_.empty()) throw Error("the row stream is incomplete");
}

size_t RowStreamDecoder::decode_frames(std::string_view bytes) {
  size_t offset = 0;
  while (bytes.size() - offset >= sizeof(FrameHeader)) {
    const auto header = load_value<FrameHeader>(bytes.data() + offset);
    if (header.version != kRowStreamVersion) {
      throw Error("row stream version is {}, expected {}", header.version, kRowStreamVersion);
    }
    if (has_ended_ || header.payload_size > kMaxPayloadSize) {
      throw Error("unexpected frame with payload_size {} in a row stream", header.payload_size);
    }
    const std::string_view payload = bytes.substr(offset + sizeof header, header.payload_size);
    if (payload.size() < header.payload_size) break;
    if (header.type == FrameType::kRows) {
      decode_rows(payload);
    } else if (header.type == FrameType::kEnd) {
      has_ended_ = true;
    } else if (handle_frame_) {
      handle_frame_(header.type, payload);
    }
    offset += sizeof header + payload.size();
  }
  return offset;
}

void RowStreamDecoder::decode_rows(std::string_view payload) {
  ByteCursor cursor(payload);
  FlowRow shared_fields{.epoch = cursor.read_value<Epoch>()};
  const auto ip_version = cursor.read_value<uint8_t>();
  const auto layout = cursor.read_value<RowLayout>();
  shared_fields.key.ip_version = ip_version;
  const size_t row_size = get_wire_size(shared_fields, layout);
  if ((ip_version != 4 && ip_version != 6) || layout > RowLayout::kFlowWithUnprovenBytes ||
      cursor.get_remaining_size() % row_size != 0) {
    throw Error("invalid row frame with ip_version {} and {} bytes", ip_version, payload.size());
  }
  rows_.assign(cursor.get_remaining_size() / row_size, shared_fields);
  const char* position = cursor.read_bytes(cursor.get_remaining_size());
  for (FlowRow& row : rows_) {
    visit_wire_fields(row, layout, [&](void* field, size_t size) {
      std::memcpy(field, position, size);
      position += size;
    });
    if (layout == RowLayout::kRecord) continue;
    row.merged_packets = row.counters.packets;
    row.merged_bytes = row.counters.bytes;
  }
  if (!rows_.empty()) handle_rows_(rows_);
}

}  // namespace flowstitch
