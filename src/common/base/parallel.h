#pragma once

#include <cstddef>
#include <functional>

namespace flowstitch {

struct ThreadOptions {
  size_t thread_count = 1;
  int nice_increment = 0;  // Lowers the CPU and disk priority of the threads.
};

// The number of cores that this process may use, but at most `limit`.
size_t get_usable_core_count(size_t limit);

// Affects the calling thread only. It cannot be undone without a privilege, which is why run_tasks
// starts new threads instead of using a pool.
void lower_thread_priority(int nice_increment);

// Runs each task in [0, task_count) on one of the threads [0, options.thread_count) and waits for
// them. The first exception cancels the tasks that have not started and is rethrown. At the
// system's limit of threads it uses fewer. If none can start, the caller runs the tasks, or with a
// nice_increment gets an UnavailableError.
void run_tasks(size_t task_count, const ThreadOptions& options,
               const std::function<void(size_t task_index, size_t thread_index)>& run_task);

}  // namespace flowstitch
