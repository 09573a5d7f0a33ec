#include "query/result_writer.h"

#include <utility>

#include "query/row_stream.h"

namespace flowstitch {
namespace {

constexpr size_t kFlushSizeBytes = size_t{64} << 10;
// A search over a long period shows its first matches before they fill a buffer.
constexpr int64_t kFlushIntervalUs = 100 * kMillisecondUs;

}  // namespace

ResultWriter::ResultWriter(const Query& query, const RowFormatter& formatter, size_t thread_count,
                           const ByteSink& sink)
    : query_(query), sink_(sink), threads_(thread_count, {formatter}) {}

void ResultWriter::write_start(const std::string& summary_json) {
  std::string start;
  if (query_.format == ResultFormat::kBinary) {
    if (query_.has_summary) append_frame(FrameType::kSummary, summary_json, start);
  } else {
    start = (query_.has_summary ? summary_json + '\n' : "") + threads_[0].formatter.get_header();
  }
  if (query_.format == ResultFormat::kJson)
    start += R"({"summary":)" + summary_json + R"(,"rows":[)" + '\n';
  if (!start.empty()) sink_(start);
}

void ResultWriter::write_rows(std::span<const FlowRow> rows, size_t thread_index) {
  ThreadState& thread = threads_[thread_index];
  if (query_.format == ResultFormat::kBinary) {
    append_row_frames(rows, query_.kind, thread.buffer);
  } else {
    for (const FlowRow& row : rows) thread.formatter.append_row(row, {}, thread.buffer);
  }
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC_COARSE);
  if (thread.buffer.size() >= kFlushSizeBytes || now_us >= thread.flush_time_us) {
    flush_buffer(thread.buffer);
    thread.flush_time_us = now_us + kFlushIntervalUs;
  }
}

void ResultWriter::write_result(const ResultRow& result, size_t thread_index) {
  if (query_.format == ResultFormat::kBinary) return write_rows({&result.row, 1}, thread_index);
  ThreadState& thread = threads_[thread_index];
  thread.formatter.append_row(result.row, result.counts, thread.buffer);
  if (thread.buffer.size() >= kFlushSizeBytes) flush_buffer(thread.buffer);
}

void ResultWriter::write_end() {
  for (ThreadState& thread : threads_) flush_buffer(thread.buffer);
  std::string end = query_.format == ResultFormat::kJson ? "]}\n" : "";
  if (query_.format == ResultFormat::kBinary) append_frame(FrameType::kEnd, {}, end);
  if (!end.empty()) sink_(end);
}

void ResultWriter::flush_buffer(std::string& buffer) {
  if (buffer.empty()) return;
  const std::lock_guard lock(sink_mutex_);
  const bool is_first = !std::exchange(has_written_row_, true);
  const bool has_excess_comma = is_first && query_.format == ResultFormat::kJson;
  sink_(std::string_view(buffer).substr(has_excess_comma ? 1 : 0));
  buffer.clear();
}

}  // namespace flowstitch
