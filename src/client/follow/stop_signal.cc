#include "client/follow/stop_signal.h"

#include <unistd.h>

#include <csignal>

#include "common/base/log.h"

namespace flowstitch::client {
namespace {

volatile std::sig_atomic_t has_stop_signal = 0;

}  // namespace

bool is_stopping() { return has_stop_signal != 0; }

void check_stop_signal() {
  if (is_stopping()) throw InterruptedError("the command was interrupted");
}

void run_sessions(bool is_continuous, const std::function<void()>& run_session) {
  // A second signal ends the process, in case a write is blocked.
  struct sigaction action {};
  action.sa_handler = [](int) { has_stop_signal = 1; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal_number : {SIGINT, SIGTERM}) sigaction(signal_number, &action, nullptr);

  if (!is_continuous) return run_session();
  while (has_stop_signal == 0) {
    try {
      run_session();
    } catch (const UnavailableError& error) {
      log_warning("{}; retrying", error.what());
      sleep(1);
    } catch (const InterruptedError&) {
      return;
    }
  }
}

}  // namespace flowstitch::client
