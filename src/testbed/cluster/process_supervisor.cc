#include "testbed/cluster/process_supervisor.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <functional>
#include <sstream>

#include "common/base/descriptor_limit.h"
#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::testbed {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr timespec kSignalPollInterval = {0, 50'000'000};

sigset_t make_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&signals, number);
  // A blocked signal is delivered even if it is ignored, which would defeat nohup.
  struct sigaction action {};
  sigaction(SIGHUP, nullptr, &action);
  if (action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  return signals;
}

// Runs in the parent's memory after vfork, so it makes only system calls. posix_spawn cannot set a
// parent-death signal, and fork would copy the page tables of the running generator.
[[noreturn]] void execute_child(const ProcessCommand& command, char* const* arguments,
                                pid_t parent_id) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  const int log = open(command.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  const int input = command.input_descriptor >= 0 ? command.input_descriptor
                                                  : open("/dev/null", O_RDONLY | O_CLOEXEC);
  // A separate process group keeps the terminal's Ctrl-C from the child.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id && setpgid(0, 0) == 0 &&
      dup2(input, STDIN_FILENO) >= 0 && dup2(log, STDOUT_FILENO) >= 0 &&
      dup2(log, STDERR_FILENO) >= 0 && chdir(command.working_directory.c_str()) == 0 &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0) {
    closefrom(STDERR_FILENO + 1);
    execv(arguments[0], arguments);
  }
  _exit(kExecFailureStatus);
}

}  // namespace

ProcessSupervisor::ProcessSupervisor() {
  raise_open_file_limit();
  signal(SIGPIPE, SIG_IGN);
  const sigset_t signals = make_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  signal_thread_ = std::jthread(std::bind_front(&ProcessSupervisor::wait_for_signal, this));
}

ProcessSupervisor::~ProcessSupervisor() { kill_all_processes(); }

pid_t ProcessSupervisor::start_process(const ProcessCommand& command) {
  std::vector<char*> arguments;
  for (const std::string& argument : command.arguments) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  const std::lock_guard lock(mutex_);
  const pid_t parent_id = getpid();
  const pid_t process_id = vfork();
  if (process_id == 0) execute_child(command, arguments.data(), parent_id);
  if (process_id < 0) throw Error("cannot start {}: {}", command.arguments[0], strerror(errno));
  children_.insert(process_id);
  return process_id;
}

void ProcessSupervisor::kill_process(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  if (children_.erase(process_id) == 0) return;
  kill(process_id, SIGKILL);
  waitpid(process_id, nullptr, 0);
}

void ProcessSupervisor::kill_all_processes() {
  const std::lock_guard lock(mutex_);
  for (const pid_t process_id : children_) kill(process_id, SIGKILL);
  for (const pid_t process_id : children_) waitpid(process_id, nullptr, 0);
  children_.clear();
}

std::optional<std::string> ProcessSupervisor::poll_exit(pid_t process_id) {
  const std::lock_guard lock(mutex_);
  int status = 0;
  if (waitpid(process_id, &status, WNOHANG) != process_id) return std::nullopt;
  children_.erase(process_id);
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

void ProcessSupervisor::wait_for_signal(const std::stop_token& stop_token) {
  const sigset_t signals = make_termination_signals();
  while (!stop_token.stop_requested()) {
    if (sigtimedwait(&signals, nullptr, &kSignalPollInterval) < 0) continue;
    const std::lock_guard lock(mutex_);
    log_info("interrupted; stopping {} processes", children_.size());
    kill_all_processes();
    _exit(interrupt_status_);
  }
}

std::string find_program(const std::string& name) {
  const char* search_path = getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/usr/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const auto path = std::filesystem::absolute(std::filesystem::path(directory) / name);
    if (access(path.c_str(), X_OK) == 0 && !std::filesystem::is_directory(path)) return path;
  }
  throw Error("cannot find the program {} in PATH", name);
}

}  // namespace flowstitch::testbed
