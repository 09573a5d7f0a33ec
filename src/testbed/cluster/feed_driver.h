#pragma once

#include <string>

#include "common/base/file_descriptor.h"
#include "testbed/scenario/scenario.h"

namespace flowstitch::testbed {

// Writes the scenario's link changes and heartbeats to the standard input of `flowstitch feed`.
// Like a source that polls, it states the time at which it detects a change.
// Never blocks: the lines for a paused feed are queued and arrive late.
class FeedDriver {
 public:
  explicit FeedDriver(const Scenario& scenario) : scenario_(scenario) {}

  // Returns the input for a new feed process, which learns the current state but no history. The
  // descriptor is valid until the next call. Throws Error.
  int open_pipe();

  // Sends what has happened before Unix time `now_us`. `start_us` is the first epoch's start, or 0
  // while that is unknown.
  void send_events(int64_t now_us, int64_t start_us);

 private:
  const Scenario& scenario_;
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  size_t change_count_ = 0;
  int64_t last_event_us_ = 0;
  int64_t sent_until_us_ = read_clock_us();
  std::string queued_text_;
};

}  // namespace flowstitch::testbed
