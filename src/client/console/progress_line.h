#pragma once

#include <mutex>

#include "common/api/route.h"
#include "common/base/time.h"

namespace flowstitch::client {

// One line on standard error, if that is a terminal. Thread-safe.
class ProgressLine {
 public:
  explicit ProgressLine(bool is_enabled);
  ~ProgressLine() { clear_line(); }

  void show_progress(const RequestProgress& progress);
  void clear_line();
  // Passes `bytes` to `sink`, which writes to standard output, without mixing them with the line.
  void write_output(const ByteSink& sink, std::string_view bytes);

 private:
  const bool is_enabled_;
  const bool shares_terminal_;
  const int64_t start_us_ = read_clock_us(CLOCK_MONOTONIC);
  std::recursive_mutex mutex_;
  bool is_shown_ = false;
  bool has_partial_line_ = false;  // Of standard output.
};

}  // namespace flowstitch::client
