// Simulated hosts, the processes on them and the network between them.
#pragma once

#include <deque>
#include <list>
#include <optional>

#include "common/base/task_executor.h"
#include "common/clock/admitted_clock.h"
#include "common/protocol/state_machine.h"
#include "tests/simulation/fiber.h"
#include "tests/simulation/scheduler.h"
#include "tests/support/memory_disk.h"

namespace flowstitch::simulation {

class Process;

// What outlives a process. Faults may overlap, so each is a count.
struct Host {
  NodeId id;
  MemoryDisk disk;
  int64_t clock_offset_us = 0;
  int64_t clock_step_us = 0;  // A further offset, which the node does not know.
  int64_t first_step_us = 0;  // Since when clock_step_us has not been 0.
  int64_t proposal_us = 0;    // When a collector may last have voted for a wrong system clock.
  int64_t min_time_us = 0;    // Its admitted time must not be earlier.
  int64_t boot_us = 0;
  int boot_count = 0;
  int stop_count = 0;
  int pause_count = 0;
  int inbound_block_count = 0;
  int outbound_block_count = 0;
  int slow_disk_count = 0;
  bool has_closed_connections = false;  // Its peers have seen the end of its last process.
  std::shared_ptr<Process> process;
  std::shared_ptr<Process> waiting_process;  // Becomes `process` once its time is admitted.

  Process* find_process() const { return process ? process.get() : waiting_process.get(); }
};

struct Network {
  Scheduler& scheduler;
  double loss_probability = 0;
  int64_t max_delay_us = 0;
  int64_t max_assignment_delay_us = 0;
  // Sees, and may change, each message as it is sent.
  std::function<void(NodeId destination, Message& message)> intercept_message;
  std::map<NodeId, Host> hosts;
};

// Runs each task after a random delay. A task may block by calling suspend or sleep_for.
class FiberExecutor final : public TaskExecutor {
 public:
  FiberExecutor(Process& process, std::function<int64_t()> draw_delay_us);

  void submit_task(std::function<void()> task,
                   std::function<void(int64_t now_us)> handle_completion) override;
  void suspend() { fiber_.suspend(); }
  void schedule_resume(int64_t delay_us);
  void sleep_for(int64_t duration_us);

 private:
  void run_tasks();

  Process& process_;
  std::function<int64_t()> draw_delay_us_;
  std::deque<std::pair<std::function<void()>, std::function<void(int64_t)>>> tasks_;
  Fiber fiber_;
};

// The counterpart of NodeRuntime. Its pending events end with it, and wait while it is paused.
class Process final : public Transport, public std::enable_shared_from_this<Process> {
 public:
  Process(Network& network, Host& host) : network_(network), host_(host) {}
  ~Process() override;

  // The components are destroyed in reverse order, after the executors.
  template <typename Component, typename... Arguments>
  Component& add_component(Arguments&&... arguments) {
    const auto component = std::make_shared<Component>(std::forward<Arguments>(arguments)...);
    components_.push_back(component);
    if constexpr (std::is_base_of_v<StateMachine, Component>) machines_.push_back(component.get());
    return *component;
  }
  FiberExecutor& add_executor(int64_t max_delay_us);
  FiberExecutor& add_disk_executor();

  void schedule_event(int64_t delay_us, std::function<void()> event);
  void schedule_periodically(int64_t interval_us, const std::function<void()>& event);
  void start_ticks(int64_t interval_us);
  void run_deferred_events();

  // Must precede the other calls. With `uses_system_clock`, get_time_us ignores `clock`.
  void set_clock(AdmittedClock& clock, bool uses_system_clock) {
    clock_ = &clock;
    uses_system_clock_ = uses_system_clock;
  }
  AdmittedClock& get_clock() const { return *clock_; }
  int64_t get_system_time_us() const {
    return network_.scheduler.get_time_us() + host_.clock_offset_us + host_.clock_step_us;
  }
  int64_t get_time_us() const {
    return uses_system_clock_ ? get_system_time_us() : clock_->get_time_us();
  }
  // The offset of get_time_us from true time if it exceeds any known error, and otherwise 0.
  int64_t get_wrong_offset_us() const;
  Host& get_host() const { return host_; }

  void send_message(NodeId destination, Message message) override;
  size_t get_queued_bytes(NodeId /*destination*/) const override { return 0; }
  bool has_peer_closed(NodeId peer) const override {
    return network_.hosts.at(peer).has_closed_connections;
  }

 private:
  Network& network_;
  Host& host_;
  AdmittedClock* clock_ = nullptr;
  bool uses_system_clock_ = false;
  std::vector<std::shared_ptr<void>> components_;
  std::vector<StateMachine*> machines_;
  std::list<FiberExecutor> executors_;
  std::vector<std::function<void()>> deferred_events_;
};

}  // namespace flowstitch::simulation
