// The orderly stop of a long-running client command on SIGINT or SIGTERM.
#pragma once

#include <functional>

#include "common/base/error.h"

namespace flowstitch::client {

class InterruptedError : public Error {
 public:
  using Error::Error;
};

// Whether a signal has arrived during run_sessions.
bool is_stopping();
// Throws InterruptedError if so.
void check_stop_signal();

// Calls `run_session` once. If `is_continuous`, calls it again after each UnavailableError, and
// returns after a signal.
void run_sessions(bool is_continuous, const std::function<void()>& run_session);

}  // namespace flowstitch::client
