#include "controller/planner/task_pool.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace flowstitch::controller {
namespace {

using TaskFunction = std::function<void(size_t task_index, size_t thread_index)>;

class TaskPool {
 public:
  ~TaskPool() {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    start_condition_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  // The caller is thread 0, and does not wait for threads that wake only after the last task.
  void run_batch(size_t task_count, size_t thread_count, const TaskFunction& run_task) {
    while (threads_.size() + 1 < thread_count) {
      threads_.emplace_back([this, index = threads_.size() + 1] { serve_batches(index); });
    }
    std::unique_lock lock(mutex_);
    run_task_ = &run_task;
    task_count_ = task_count;
    thread_count_ = thread_count;
    next_task_ = 0;
    start_condition_.notify_all();
    run_pending_tasks(0, lock);
    end_condition_.wait(lock, [&] { return busy_count_ == 0; });
    if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
  }

 private:
  void serve_batches(size_t thread_index) {
    std::unique_lock lock(mutex_);
    while (true) {
      start_condition_.wait(lock, [&] {
        return is_stopping_ || (thread_index < thread_count_ && next_task_ < task_count_);
      });
      if (is_stopping_) return;
      run_pending_tasks(thread_index, lock);
      if (busy_count_ == 0) end_condition_.notify_one();
    }
  }

  void run_pending_tasks(size_t thread_index, std::unique_lock<std::mutex>& lock) {
    ++busy_count_;
    lock.unlock();
    std::exception_ptr error;
    try {
      for (size_t task = next_task_++; task < task_count_; task = next_task_++) {
        (*run_task_)(task, thread_index);
      }
    } catch (...) {
      next_task_ = task_count_;
      error = std::current_exception();
    }
    lock.lock();
    if (!error_) error_ = error;
    --busy_count_;
  }

  std::vector<std::thread> threads_;
  std::mutex mutex_;
  std::condition_variable start_condition_;
  std::condition_variable end_condition_;
  // These three change only while no thread is busy.
  const TaskFunction* run_task_ = nullptr;
  size_t task_count_ = 0;
  size_t thread_count_ = 0;
  std::atomic<size_t> next_task_ = 0;
  size_t busy_count_ = 0;
  std::exception_ptr error_;
  bool is_stopping_ = false;
};

}  // namespace

void run_pooled_tasks(size_t task_count, const ThreadOptions& options,
                      const TaskFunction& run_task) {
  const size_t thread_count = std::min(options.thread_count, task_count);
  if (thread_count <= 1) {
    for (size_t task = 0; task < task_count; ++task) run_task(task, 0);
    return;
  }
  thread_local TaskPool pool;
  pool.run_batch(task_count, thread_count, run_task);
}

}  // namespace flowstitch::controller
