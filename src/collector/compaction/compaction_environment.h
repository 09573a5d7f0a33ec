#pragma once

#include "collector/compaction/compaction.pb.h"
#include "collector/replication/local_store.h"
#include "common/base/log.h"
#include "common/base/task_executor.h"
#include "common/protocol/state_machine.h"

namespace flowstitch::collector {

// The references must outlive their users, and the executors must stop before those are destroyed.
struct CompactionEnvironment {
  Transport& transport;
  LocalStore& store;
  TaskExecutor& write_executor;     // The one that runs all of the store's writes.
  TaskExecutor& transfer_executor;  // Answers the peers, and writes their pages.
  TaskExecutor& verify_executor;    // Reads whole runs, at a low priority.

  void send_message(NodeId peer, const pb::Compaction& message, SharedBytes payload = {}) const {
    transport.send_message(peer, make_message(Channel::kCompaction, message, std::move(payload)));
  }
};

// Runs `task` on `executor`, and then `handle_result(now_us, result)` on the event loop. If the
// task throws Error, that is logged, and the result has its default value.
template <typename Task, typename Handler>
void submit_disk_task(TaskExecutor& executor, Task task, Handler handle_result) {
  const auto result = std::make_shared<std::invoke_result_t<Task>>();
  executor.submit_task(
      [result, task = std::move(task)] {
        try {
          *result = task();
        } catch (const Error& error) {
          log_warning("compaction will try again after this error: {}", error.what());
        }
      },
      [result, handle_result = std::move(handle_result)](int64_t now_us) {
        handle_result(now_us, std::move(*result));
      });
}

}  // namespace flowstitch::collector
