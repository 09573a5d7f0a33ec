#pragma once

#include <ucontext.h>

#include <exception>
#include <functional>
#include <memory>

namespace flowstitch::simulation {

// Runs blocking production code on its own stack, interleaved deterministically on one thread.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  // Unwinds the stack of a suspended body.
  ~Fiber();

  // Runs the body until it suspends or returns, and rethrows its exception.
  void resume();
  // Called by the body.
  void suspend();

 private:
  struct Cancellation {};

  static void run_body();
  void switch_to_body();

  std::function<void()> body_;
  std::unique_ptr<char[]> stack_;
  ucontext_t context_{};
  ucontext_t caller_context_{};
  const void* caller_stack_ = nullptr;
  size_t caller_stack_size_ = 0;
  std::exception_ptr exception_;
  bool is_suspended_ = false;
  bool is_cancelled_ = false;
};

}  // namespace flowstitch::simulation
