#pragma once

#include "common/base/parallel.h"

namespace flowstitch::controller {

// Like run_tasks without ThreadOptions::nice_increment, but on threads that live as long as the
// calling thread and inherit its priority. A search runs hundreds of short passes per second, for
// which starting threads would take too long. A task must not call this function.
void run_pooled_tasks(size_t task_count, const ThreadOptions& options,
                      const std::function<void(size_t task_index, size_t thread_index)>& run_task);

}  // namespace flowstitch::controller
