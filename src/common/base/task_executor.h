#pragma once

#include <cstdint>
#include <functional>

namespace flowstitch {

// Lets a state machine run blocking or slow work off its event loop. A simulation supplies an
// executor that runs both steps itself, at times of its choice.
class TaskExecutor {
 public:
  virtual ~TaskExecutor() = default;

  // Runs `task`, and later `handle_completion` on the event loop, never from within this call.
  // Tasks run one at a time in the order of submission and must not touch the caller's state.
  virtual void submit_task(std::function<void()> task,
                           std::function<void(int64_t now_us)> handle_completion) = 0;
};

}  // namespace flowstitch
