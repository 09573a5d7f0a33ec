#include "common/base/parallel.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>

#include "common/base/error.h"

namespace flowstitch {
namespace {

// No stack of the size that it sets can be mapped, so pthread_create fails with EAGAIN.
class ThreadCreationFailure {
 public:
  ThreadCreationFailure() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_size_);
    set_stack_size(size_t{1} << 60);
  }
  ~ThreadCreationFailure() {
    set_stack_size(stack_size_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_size(size_t size) {
    pthread_attr_setstacksize(&attributes_, size);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t stack_size_ = 0;
};

TEST(ParallelTest, TheCallerRunsTheTasksIfNoThreadCanStart) {
  const ThreadCreationFailure failure;
  std::atomic<size_t> index_sum = 0;
  run_tasks(10, {4}, [&](size_t index, size_t /*thread_index*/) { index_sum += index; });
  EXPECT_EQ(index_sum, 45);
}

// The caller could not restore its own priority.
TEST(ParallelTest, TasksWithALowerPriorityAreUnavailableIfNoThreadCanStart) {
  const ThreadCreationFailure failure;
  EXPECT_THROW(run_tasks(10, {4, 1}, [](size_t, size_t) { ADD_FAILURE(); }), UnavailableError);
}

}  // namespace
}  // namespace flowstitch
