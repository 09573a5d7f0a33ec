#include "controller/planner/task_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <stdexcept>
#include <vector>

namespace flowstitch::controller {
namespace {

TEST(TaskPool, RunsEachTaskOnceOnThePermittedThreads) {
  for (size_t batch = 0; batch < 2000; ++batch) {
    const size_t thread_count = 1 + batch % 5;
    std::vector<int> run_counts(batch % 23);
    std::vector<size_t> threads(run_counts.size());
    run_pooled_tasks(run_counts.size(), {thread_count}, [&](size_t task, size_t thread) {
      ++run_counts[task];
      threads[task] = thread;
    });
    ASSERT_EQ(run_counts, std::vector(run_counts.size(), 1));
    for (const size_t thread : threads) ASSERT_LT(thread, thread_count);
  }
}

TEST(TaskPool, RethrowsTheErrorOfAnotherThreadAndStaysUsable) {
  std::latch all_started(3);
  const auto fail_on_last_thread = [&](size_t, size_t thread) {
    all_started.arrive_and_wait();
    if (thread == 2) throw std::range_error("task failed");
  };
  EXPECT_THROW(run_pooled_tasks(3, {3}, fail_on_last_thread), std::range_error);
  std::atomic<int> run_count = 0;
  run_pooled_tasks(10, {3}, [&](size_t, size_t) { ++run_count; });
  EXPECT_EQ(run_count, 10);
}

}  // namespace
}  // namespace flowstitch::controller
