#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "collector/query/row_formatter.h"
#include "common/api/route.h"

namespace flowstitch::collector {

// Streams the body of a response. Each thread formats rows into a buffer of its own.
class ResultWriter {
 public:
  // `query` and `sink` must outlive the writer.
  ResultWriter(const Query& query, const RowFormatter& formatter, size_t thread_count,
               const ByteSink& sink);

  // Sent with the first rows. Until then, a failure lets the client try another replica.
  void write_start(const std::string& summary_json);
  // Threads with different indexes may call these at once.
  void write_rows(std::span<const FlowRow> rows, size_t thread_index);
  void write_result(const ResultRow& result, size_t thread_index);
  void write_end();

 private:
  struct ThreadState {
    RowFormatter formatter;
    std::string buffer;
    int64_t flush_time_us = 0;
  };

  void flush_buffer(std::string& buffer);

  const Query& query_;
  const ByteSink& sink_;
  std::vector<ThreadState> threads_;
  std::mutex sink_mutex_;
  std::string unsent_start_;
  bool has_written_row_ = false;
};

}  // namespace flowstitch::collector
