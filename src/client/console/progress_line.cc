#include "client/console/progress_line.h"

#include <unistd.h>

#include <cstdio>
#include <utility>

namespace flowstitch::client {
namespace {

constexpr const char* kEraseLine = "\r\x1B[K";

}  // namespace

ProgressLine::ProgressLine(bool is_enabled)
    : is_enabled_(is_enabled && isatty(STDERR_FILENO)),
      shares_terminal_(is_enabled_ && isatty(STDOUT_FILENO)) {}

void ProgressLine::show_progress(const RequestProgress& progress) {
  const std::unique_lock lock(mutex_, std::try_to_lock);  // The terminal may block a write.
  if (!is_enabled_ || !lock || has_partial_line_) return;
  fputs(fmt::format("{}Searching: {:.0f}%{}, {} s", kEraseLine, 100 * progress.share,
                    progress.pass > 1 ? fmt::format(" of pass {}", progress.pass) : "",
                    (read_clock_us(CLOCK_MONOTONIC) - start_us_) / kSecondUs)
            .c_str(),
        stderr);
  is_shown_ = true;
}

void ProgressLine::clear_line() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_shown_, false)) fputs(kEraseLine, stderr);
}

void ProgressLine::write_output(const ByteSink& sink, std::string_view bytes) {
  if (!shares_terminal_ || bytes.empty()) return sink(bytes);
  const std::lock_guard lock(mutex_);
  clear_line();
  sink(bytes);
  has_partial_line_ = bytes.back() != '\n';
}

}  // namespace flowstitch::client
