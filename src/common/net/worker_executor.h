#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "common/base/task_executor.h"
#include "common/net/node_runtime.h"

namespace flowstitch {

// Runs tasks on one thread and their completions on the event loop of `runtime`. An exception of
// a task ends NodeRuntime::run(). No completion runs after the executor's destruction.
class WorkerExecutor : public TaskExecutor {
 public:
  explicit WorkerExecutor(NodeRuntime& runtime);

  void submit_task(std::function<void()> task,
                   std::function<void(int64_t now_us)> handle_completion) override;

  // Waits for the running task and discards the others. The destructor does the same.
  void stop() { thread_ = {}; }

 private:
  void run_tasks(const std::stop_token& stop_token);

  NodeRuntime& runtime_;
  const std::shared_ptr<void> lifetime_ = std::make_shared<char>();
  std::mutex mutex_;
  std::condition_variable_any task_condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace flowstitch
