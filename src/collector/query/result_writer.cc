#include "collector/query/result_writer.h"

#include <utility>

#include "common/api/row_stream.h"
#include "common/batch/byte_io.h"

namespace flowstitch::collector {
namespace {

constexpr size_t kFlushSizeBytes = size_t{64} << 10;
// A search over a long period shows its first matches before they fill a buffer.
constexpr int64_t kFlushIntervalUs = 100 * kMillisecondUs;

}  // namespace

ResultWriter::ResultWriter(const Query& query, RowFormatOptions format_options, size_t thread_count,
                           const ByteSink& sink)
    : query_(query),
      sink_(sink),
      needs_route_lookup_(!query.has_groups() &&
                          std::ranges::any_of(query.fields, is_route_field)) {
  format_options.format = query.format;
  format_options.fields = query.fields;
  if (const RouteHistory* history = query.source.routes.history.get())
    format_options.find_route_text = std::bind_front(&RouteHistory::find_text, history);
  for (const KeyField& key : query.grouping.keys) {
    if (key.field == Field::kSrcAddr) format_options.source_lengths = key.prefix_lengths;
    if (key.field == Field::kDstAddr) format_options.destination_lengths = key.prefix_lengths;
  }
  const RowFormatter formatter(std::move(format_options));
  threads_.assign(thread_count, {formatter, std::string(formatter.get_max_row_size(), ' ')});
}

void ResultWriter::append_line(const FlowRow& row, const DerivedValues& derived,
                               ThreadState& thread) {
  const char* end = thread.formatter.write_row(row, derived, thread.line.data());
  thread.buffer.append(thread.line.data(), end - thread.line.data());
}

void ResultWriter::append_routed_lines(std::span<const FlowRow> rows, ThreadState& thread) const {
  constexpr size_t kMaxLookedUpRowCount = 128;
  std::vector<ResultRow> results;
  for (; !rows.empty(); rows = rows.subspan(results.size())) {
    results.clear();
    for (const FlowRow& row : rows.first(std::min(rows.size(), kMaxLookedUpRowCount)))
      results.push_back({row});
    query_.source.routes.add_values(query_.fields, results);
    for (const auto& [row, derived] : results) append_line(row, derived, thread);
  }
}

void ResultWriter::write_start(const std::string& summary_json) {
  std::string start;
  if (query_.format == ResultFormat::kBinary) {
    if (query_.has_summary) append_frame(FrameType::kSummary, summary_json, start);
  } else {
    start = (query_.has_summary ? summary_json + '\n' : "") + threads_[0].formatter.get_header();
  }
  if (query_.format == ResultFormat::kJson)
    start += R"({"summary":)" + summary_json + R"(,"rows":[)" + '\n';
  unsent_start_ = std::move(start);
}

void ResultWriter::write_rows(std::span<const FlowRow> rows, size_t thread_index,
                              const SortedSegment* segment) {
  ThreadState& thread = threads_[thread_index];
  if (query_.format == ResultFormat::kBinary) {
    const auto append_frames = uses_shard_frames_ ? append_shard_row_frames : append_row_frames;
    const bool names_segment = uses_shard_frames_ && segment != nullptr;
    if (names_segment) {
      std::string payload;
      append_value(*segment, payload);
      append_frame(FrameType::kSegment, payload, thread.buffer);
    }
    append_frames(rows, query_.source.kind, thread.buffer);
    if (names_segment) append_frame(FrameType::kSegment, {}, thread.buffer);
  } else if (needs_route_lookup_) {
    append_routed_lines(rows, thread);
  } else {
    for (const FlowRow& row : rows) append_line(row, {}, thread);
  }
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC_COARSE);
  if (thread.buffer.size() >= kFlushSizeBytes || now_us >= thread.flush_time_us) {
    flush_buffer(thread.buffer);
    thread.flush_time_us = now_us + kFlushIntervalUs;
  }
}

void ResultWriter::write_result(const ResultRow& result, size_t thread_index) {
  if (query_.format == ResultFormat::kBinary || needs_route_lookup_)
    return write_rows({&result.row, 1}, thread_index);
  ThreadState& thread = threads_[thread_index];
  append_line(result.row, result.derived, thread);
  if (thread.buffer.size() >= kFlushSizeBytes) flush_buffer(thread.buffer);
}

void ResultWriter::write_end() {
  for (ThreadState& thread : threads_) flush_buffer(thread.buffer);
  std::string end = unsent_start_ + (query_.format == ResultFormat::kJson ? "]}\n" : "");
  if (query_.format == ResultFormat::kBinary) append_frame(FrameType::kEnd, {}, end);
  if (!end.empty()) sink_(end);
}

void ResultWriter::flush_buffer(std::string& buffer) {
  if (buffer.empty()) return;
  const std::lock_guard lock(sink_mutex_);
  if (!std::exchange(has_written_row_, true)) {
    const size_t leading_comma_size = query_.format == ResultFormat::kJson ? 1 : 0;
    buffer.replace(0, leading_comma_size, std::exchange(unsent_start_, {}));
  }
  sink_(buffer);
  buffer.clear();
}

}  // namespace flowstitch::collector
