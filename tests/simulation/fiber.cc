#include "tests/simulation/fiber.h"

#include <utility>

#ifdef HAS_ADDRESS_SANITIZER
#include <sanitizer/common_interface_defs.h>
#endif

namespace flowstitch::simulation {
namespace {

constexpr size_t kStackBytes = size_t{1} << 20;

thread_local Fiber* starting_fiber = nullptr;

// AddressSanitizer must be told of each change of stack.
#ifdef HAS_ADDRESS_SANITIZER
constexpr auto start_switch = __sanitizer_start_switch_fiber;
constexpr auto finish_switch = __sanitizer_finish_switch_fiber;
#else
void start_switch(void**, const void*, size_t) {}
void finish_switch(void*, const void**, size_t*) {}
#endif

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)), stack_(std::make_unique_for_overwrite<char[]>(kStackBytes)) {
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  context_.uc_link = &caller_context_;
  makecontext(&context_, run_body, 0);
  // Only makecontext needs it. AddressSanitizer would clear this stack's shadow at every switch.
  context_.uc_stack = {};
}

Fiber::~Fiber() {
  is_cancelled_ = true;
  if (is_suspended_) switch_to_body();
}

void Fiber::resume() {
  switch_to_body();
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

void Fiber::suspend() {
  void* fake_stack = nullptr;
  is_suspended_ = true;
  start_switch(&fake_stack, caller_stack_, caller_stack_size_);
  swapcontext(&context_, &caller_context_);
  finish_switch(fake_stack, &caller_stack_, &caller_stack_size_);
  is_suspended_ = false;
  if (is_cancelled_) throw Cancellation();
}

void Fiber::run_body() {
  Fiber& fiber = *starting_fiber;
  finish_switch(nullptr, &fiber.caller_stack_, &fiber.caller_stack_size_);
  try {
    fiber.body_();
  } catch (...) {
    fiber.exception_ = std::current_exception();
  }
  start_switch(nullptr, fiber.caller_stack_, fiber.caller_stack_size_);
}

void Fiber::switch_to_body() {
  void* fake_stack = nullptr;
  starting_fiber = this;
  start_switch(&fake_stack, stack_.get(), kStackBytes);
  swapcontext(&caller_context_, &context_);
  finish_switch(fake_stack, nullptr, nullptr);
}

}  // namespace flowstitch::simulation
