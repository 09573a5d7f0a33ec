#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

namespace flowstitch::testbed {

struct ProcessCommand {
  std::vector<std::string> arguments;  // The first is the absolute path of the program.
  std::string working_directory;
  std::string log_path;       // Standard output and standard error are appended here.
  int input_descriptor = -1;  // Becomes standard input; by default that is /dev/null.
};

// Starts child processes that cannot outlive this process. On SIGINT, SIGTERM or SIGHUP it kills
// and reaps them and exits; if this process dies otherwise, the kernel kills them.
// Construct it on the main thread before any other thread starts, and call it from that thread.
class ProcessSupervisor {
 public:
  // Also raises the soft limit on open files to the hard limit.
  ProcessSupervisor();
  ~ProcessSupervisor();

  // Throws Error.
  pid_t start_process(const ProcessCommand& command);
  // Sends SIGKILL and waits for the process to end.
  void kill_process(pid_t process_id);
  void kill_all_processes();
  // If the process has ended, reaps it and returns a text such as "exited with status 1".
  std::optional<std::string> poll_exit(pid_t process_id);

  // The status with which a signal makes this process exit. Initially 1.
  void set_interrupt_status(int status) { interrupt_status_ = status; }

 private:
  void wait_for_signal(const std::stop_token& stop_token);

  std::recursive_mutex mutex_;
  std::set<pid_t> children_;
  std::atomic<int> interrupt_status_ = 1;
  std::jthread signal_thread_;
};

// Returns the absolute path of `name` in PATH. Throws Error.
std::string find_program(const std::string& name);

}  // namespace flowstitch::testbed
