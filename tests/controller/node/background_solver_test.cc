#include "controller/node/background_solver.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/base/log.h"
#include "tests/controller/planner/test_networks.h"

namespace flowstitch::controller {
namespace {

class BackgroundSolverTest : public testing::Test, public TaskExecutor {
 protected:
  BackgroundSolverTest() { set_log_level(LogLevel::kOff); }

  void submit_task(std::function<void()> task,
                   std::function<void(int64_t)> handle_completion) override {
    ++task_count_;
    task();
    handle_completion(0);
  }

  // Returns whether the alternatives were solved too.
  bool run_solve(double budget) {
    Planner planner;
    task_count_ = 0;
    solver_.start_solve({.network = make_plan_input(planner, make_line({{0, 2, 240}}), budget),
                         .compares_alternatives = true});
    return task_count_ == 2;
  }

  std::atomic<int> task_count_ = 0;
  std::atomic<int> check_count_ = 0;
  BackgroundSolver solver_{
      {}, *this, [this](int64_t /*duration_us*/) { return [this] { return ++check_count_ < 0; }; }};
};

TEST_F(BackgroundSolverTest, RepeatsTheAlternativesOnlyAfterAChangeOrManySolves) {
  EXPECT_TRUE(run_solve(/*budget=*/50));
  EXPECT_TRUE(run_solve(/*budget=*/60));
  for (int index = 0; index < 15; ++index) EXPECT_FALSE(run_solve(/*budget=*/60));
  EXPECT_TRUE(run_solve(/*budget=*/60));
}

TEST_F(BackgroundSolverTest, WaitsForAnUrgentTask) {
  std::jthread thread;
  solver_.run_urgent_task([&] {
    thread = std::jthread([this] { run_solve(/*budget=*/50); });
    while (task_count_ == 0) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    EXPECT_EQ(check_count_, 0);
  });
  thread.join();
  EXPECT_GT(check_count_, 0);
}

}  // namespace
}  // namespace flowstitch::controller
