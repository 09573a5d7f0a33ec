#include "client/bgp/child_process.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "common/base/error.h"
#include "common/base/file.h"
#include "common/formats/text.h"

namespace flowstitch::client {

FileDescriptor create_memory_file(std::string_view content) {
  FileDescriptor file(memfd_create("flowstitch", MFD_CLOEXEC));
  if (pwrite(file.get(), content.data(), content.size(), 0) != std::ssize(content)) {
    throw Error("cannot write {} bytes to a file in memory: {}", content.size(), strerror(errno));
  }
  return file;
}

std::string read_memory_file(const FileDescriptor& file) {
  return read_file(fmt::format("/proc/self/fd/{}", file.get()), SIZE_MAX);
}

ChildProcess::ChildProcess(std::vector<std::string> arguments, int input_descriptor,
                           int output_descriptor) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input_descriptor, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_file_.get(), STDERR_FILENO);
  const int error =
      posix_spawnp(&process_id_, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw Error("cannot run {0}: {1}; install it with `apt-get install {0}`", arguments[0],
                strerror(error));
  }
}

ChildProcess::~ChildProcess() {
  if (process_id_ == 0) return;
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

std::string ChildProcess::wait_for_error() {
  int status = 0;
  while (waitpid(process_id_, &status, 0) < 0 && errno == EINTR) {
  }
  process_id_ = 0;
  const std::string errors = read_memory_file(error_file_);
  std::string_view lines = trim_spaces(errors);
  if (!lines.empty() || status == 0) return std::string(take_line(lines));
  return WIFEXITED(status) ? fmt::format("exit status {}", WEXITSTATUS(status))
                           : strsignal(WTERMSIG(status));
}

}  // namespace flowstitch::client
