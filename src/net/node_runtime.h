#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "config/deployment.h"
#include "protocol/state_machine.h"

namespace flowstitch {

// Faults that a testbed injects into one node. The defaults inject none.
struct InjectedFaults {
  int64_t clock_offset_us = 0;
  // Each message from this node to a router is delayed by a uniform draw from this interval.
  int64_t min_router_delay_us = 0;
  int64_t max_router_delay_us = 0;
  // A file of at least one byte. While its first byte is '1', all messages to and from other nodes
  // are lost. The file is mapped, so the writer must overwrite it without truncation.
  std::string partition_flag_path;
};

struct RuntimeOptions {
  std::optional<Address> metrics_address;  // Serves GET /metrics and /healthz over HTTP.
  InjectedFaults faults;
  // Threads that encrypt and decrypt for accepted connections. With 0, the event loop does.
  size_t connection_thread_count = 0;
};

// Runs state machines on one event loop thread, over mutual TLS connections. Controllers and
// collectors listen on their configured address from construction.
class NodeRuntime {
 public:
  NodeRuntime(const Deployment& deployment, NodeId self, const RuntimeOptions& options);
  ~NodeRuntime();

  // For the event loop thread only.
  Transport& get_transport();

  // Passes every message and tick to each of `machines` until SIGINT, SIGTERM or stop().
  // Rethrows any exception of a machine or task, except an InputError caused by a message. It
  // may be called again after it has returned; the connections stay open.
  void run(const std::vector<StateMachine*>& machines, int64_t tick_interval_us);

  // The remaining methods are thread-safe.

  // Runs `task` on the event loop thread. Tasks that are pending when run() returns never run.
  void post_task(std::function<void()> task);
  void stop();
  int64_t get_time_us() const;
  // True during an injected partition. Clients of etcd and of other shards must then fail too.
  bool is_partitioned() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowstitch
