#include "common/base/parallel.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <system_error>
#include <vector>

#include "common/base/background_pause.h"
#include "common/base/error.h"
#include "common/base/snapshot_scope.h"

namespace flowstitch {

size_t get_usable_core_count(size_t limit) {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return limit;  // More than CPU_SETSIZE.
  return std::min<size_t>(CPU_COUNT(&cores), limit);
}

void lower_thread_priority(int nice_increment) { std::ignore = nice(nice_increment); }

void run_tasks(size_t task_count, const ThreadOptions& options,
               const std::function<void(size_t task_index, size_t thread_index)>& run_task) {
  std::atomic<size_t> next_task = 0;
  const auto run_thread = [&, snapshot = SnapshotScope::get_snapshot(),
                           pause = PauseScope::get_pause()](size_t thread_index) {
    const SnapshotScope scope(snapshot);
    const PauseScope pause_scope(pause);
    lower_thread_priority(options.nice_increment);
    try {
      for (size_t task = next_task++; task < task_count; task = next_task++) {
        run_task(task, thread_index);
      }
    } catch (...) {
      next_task = task_count;
      throw;
    }
  };
  const size_t thread_count = std::min(options.thread_count, task_count);
  if (thread_count == 1 && options.nice_increment == 0) return run_thread(0);
  std::vector<std::future<void>> threads;
  try {
    for (size_t index = 0; index < thread_count; ++index)
      threads.push_back(std::async(std::launch::async, run_thread, index));
  } catch (const std::system_error& error) {
    if (threads.empty() && options.nice_increment == 0) return run_thread(0);
    if (threads.empty()) throw UnavailableError("cannot start a thread: {}", error.what());
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace flowstitch
