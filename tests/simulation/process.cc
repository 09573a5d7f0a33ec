#include "tests/simulation/process.h"

#include "common/base/time.h"

namespace flowstitch::simulation {
namespace {

constexpr double kDuplicateProbability = 0.01;
constexpr int64_t kMaxDuplicateDelayUs = 3 * kSecondUs;

}  // namespace

FiberExecutor::FiberExecutor(Process& process, std::function<int64_t()> draw_delay_us)
    : process_(process),
      draw_delay_us_(std::move(draw_delay_us)),
      fiber_([this] { run_tasks(); }) {}

void FiberExecutor::submit_task(std::function<void()> task,
                                std::function<void(int64_t)> handle_completion) {
  tasks_.emplace_back(std::move(task), std::move(handle_completion));
  if (tasks_.size() == 1) schedule_resume(draw_delay_us_());
}

void FiberExecutor::schedule_resume(int64_t delay_us) {
  process_.schedule_event(delay_us, [this] { fiber_.resume(); });
}

void FiberExecutor::sleep_for(int64_t duration_us) {
  schedule_resume(duration_us);
  suspend();
}

void FiberExecutor::run_tasks() {
  for (;; suspend()) {
    tasks_.front().first();
    process_.schedule_event(0, [this, handle_completion = std::move(tasks_.front().second)] {
      handle_completion(process_.get_time_us());
    });
    tasks_.pop_front();
    if (!tasks_.empty()) schedule_resume(draw_delay_us_());
  }
}

Process::~Process() {
  executors_.clear();
  while (!components_.empty()) components_.pop_back();
}

FiberExecutor& Process::add_executor(int64_t max_delay_us) {
  return executors_.emplace_back(
      *this, [this, max_delay_us] { return network_.scheduler.draw_integer(0, max_delay_us); });
}

FiberExecutor& Process::add_disk_executor() {
  return executors_.emplace_back(*this, [this] {
    const int64_t max_delay_us = host_.slow_disk_count > 0 ? 3 * kSecondUs : 20 * kMillisecondUs;
    return network_.scheduler.draw_integer(0, max_delay_us);
  });
}

void Process::schedule_event(int64_t delay_us, std::function<void()> event) {
  network_.scheduler.schedule_event(delay_us, [self = weak_from_this(), event = std::move(event)] {
    const std::shared_ptr<Process> process = self.lock();
    if (!process) return;
    if (process->host_.pause_count > 0) return process->deferred_events_.push_back(event);
    event();
  });
}

void Process::schedule_periodically(int64_t interval_us, const std::function<void()>& event) {
  schedule_event(network_.scheduler.draw_integer(interval_us / 2, interval_us * 3 / 2),
                 [this, interval_us, event] {
                   event();
                   schedule_periodically(interval_us, event);
                 });
}

void Process::start_ticks(int64_t interval_us) {
  schedule_periodically(interval_us, [this] {
    for (StateMachine* machine : machines_) machine->handle_tick(get_time_us());
  });
}

int64_t Process::get_wrong_offset_us() const {
  const int64_t offset_us = get_time_us() - network_.scheduler.get_time_us();
  return std::abs(offset_us) > kSecondUs ? offset_us : 0;
}

void Process::run_deferred_events() {
  for (auto& event : std::exchange(deferred_events_, {})) schedule_event(0, std::move(event));
}

void Process::send_message(NodeId destination, Message message) {
  network_.intercept_message(destination, message);
  if (host_.outbound_block_count == 0) host_.has_closed_connections = false;
  Scheduler& scheduler = network_.scheduler;
  Process* receiver = network_.hosts.at(destination).find_process();
  if (receiver == nullptr || host_.outbound_block_count > 0 ||
      scheduler.draw_boolean(network_.loss_probability)) {
    return;
  }
  const auto deliver_message = [receiver, source = host_.id, message = std::move(message)] {
    if (receiver->host_.inbound_block_count > 0) return;
    for (StateMachine* machine : receiver->machines_) {
      machine->handle_message(receiver->get_time_us(), source, message);
    }
  };
  const bool is_assignment =
      host_.id.role == Role::kController && destination.role == Role::kRouter;
  const int64_t max_delay_us =
      is_assignment ? network_.max_assignment_delay_us : network_.max_delay_us;
  receiver->schedule_event(scheduler.draw_integer(0, max_delay_us), deliver_message);
  if (scheduler.draw_boolean(kDuplicateProbability)) {
    receiver->schedule_event(scheduler.draw_integer(0, kMaxDuplicateDelayUs), deliver_message);
  }
}

}  // namespace flowstitch::simulation
