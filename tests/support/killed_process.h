// Kills a child process at an arbitrary instruction.
#pragma once

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <ctime>
#include <functional>
#include <memory>
#include <new>

namespace flowstitch {

// A value that child processes share with this one.
template <typename Value>
std::shared_ptr<Value> make_process_shared() {
  void* memory =
      mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return {new (memory) Value(), [](Value* value) { munmap(value, sizeof(Value)); }};
}

// The kernel sends SIGKILL to the calling process after `delay_ns`, which is 1 to 999,999,999.
inline void schedule_own_kill(int64_t delay_ns) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  timer_t timer{};
  const itimerspec expiry{.it_value = {.tv_nsec = delay_ns}};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0 ||
      timer_settime(timer, 0, &expiry, nullptr) != 0)
    _exit(1);
}

// Runs `task` in a child process. Returns its wait status: 0 if it finished, SIGKILL if that ended
// it.
inline int run_in_child_process(const std::function<void()>& task) noexcept {
  const pid_t process_id = fork();
  if (process_id == 0) {
    task();
    _exit(0);
  }
  int status = -1;
  if (process_id > 0) waitpid(process_id, &status, 0);
  return status;
}

}  // namespace flowstitch
