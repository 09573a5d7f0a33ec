#include "common/net/worker_executor.h"

#include <string>

#include "common/base/error.h"

namespace flowstitch {

WorkerExecutor::WorkerExecutor(NodeRuntime& runtime)
    : runtime_(runtime), thread_([this](const std::stop_token& token) { run_tasks(token); }) {}

void WorkerExecutor::submit_task(std::function<void()> task,
                                 std::function<void(int64_t now_us)> handle_completion) {
  const std::scoped_lock lock(mutex_);
  tasks_.emplace_back([&runtime = runtime_, lifetime = std::weak_ptr(lifetime_),
                       task = std::move(task), handle_completion = std::move(handle_completion)] {
    try {
      task();
      runtime.post_task([&runtime, lifetime, handle_completion] {
        if (!lifetime.expired()) handle_completion(runtime.get_time_us());
      });
    } catch (const InputError& error) {
      // A task's input is the node's own state, which a restart replaces. The exit status of an
      // InputError would keep the service manager from restarting the node.
      runtime.post_task([message = std::string(error.what())] { throw Error("{}", message); });
    } catch (...) {
      runtime.post_task([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  });
  task_condition_.notify_one();
}

void WorkerExecutor::run_tasks(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    task_condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); });
    if (stop_token.stop_requested()) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace flowstitch
