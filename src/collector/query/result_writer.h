#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "collector/query/request/query.h"
#include "collector/rows/sorted_segment.h"
#include "common/api/route.h"

namespace flowstitch::collector {

// Streams the body of a response. Each thread formats rows into a buffer of its own.
class ResultWriter {
 public:
  // `query` and `sink` must outlive the writer. The query supplies all `format_options` except
  // those for routers.
  ResultWriter(const Query& query, RowFormatOptions format_options, size_t thread_count,
               const ByteSink& sink);

  // Binary rows then include the fields that only collectors read.
  void use_shard_frames() { uses_shard_frames_ = true; }
  // Sent with the first rows. Until then, a failure lets the client try another replica.
  void write_start(const std::string& summary_json);
  // Threads with different indexes may call these at once.
  void write_rows(std::span<const FlowRow> rows, size_t thread_index,
                  const SortedSegment* segment = nullptr);
  void write_result(const ResultRow& result, size_t thread_index);
  // Takes rows that are formatted already.
  void write_text(std::string text) { flush_buffer(text); }
  void write_end();

 private:
  struct ThreadState {
    RowFormatter formatter;
    std::string line;  // Has room for any row.
    std::string buffer;
    int64_t flush_time_us = 0;
  };

  static void append_line(const FlowRow& row, const DerivedValues& derived, ThreadState& thread);
  void append_routed_lines(std::span<const FlowRow> rows, ThreadState& thread) const;
  void flush_buffer(std::string& buffer);

  const Query& query_;
  const ByteSink& sink_;
  const bool needs_route_lookup_;
  std::vector<ThreadState> threads_;
  std::mutex sink_mutex_;
  std::string unsent_start_;
  bool has_written_row_ = false;
  bool uses_shard_frames_ = false;
};

}  // namespace flowstitch::collector
