#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/config/deployment.h"
#include "common/net/host.h"
#include "common/protocol/state_machine.h"

namespace flowstitch {

struct RuntimeOptions {
  std::optional<Address> metrics_address;  // Serves GET /metrics and /healthz over HTTP.
  std::shared_ptr<Host> host = std::make_shared<Host>();
  // Threads that encrypt and decrypt for accepted connections. With 0, the event loop does.
  size_t connection_thread_count = 0;
};

// Runs state machines on one event loop thread, over mutual TLS connections. Controllers and
// collectors listen on their configured address from construction.
class NodeRuntime {
 public:
  NodeRuntime(const Deployment& deployment, NodeId self, const RuntimeOptions& options);
  ~NodeRuntime();

  // Replaces the host's clock. No other thread may be using the runtime yet.
  void set_clock(std::function<int64_t()> read_time_us);

  // These three are for the event loop thread only.
  Transport& get_transport();
  // Sends `message` to every collector but this node.
  void send_to_collectors(const Message& message);
  // Adopts the nodes and addresses of `deployment`, which lacks no node, and rereads the
  // certificate. Throws Error.
  void apply_deployment(const Deployment& deployment);

  // Passes every message and tick to each of `machines` until SIGINT, SIGTERM or stop().
  // Rethrows any exception of a machine or task, except an InputError caused by a message. It
  // may be called again after it has returned; the connections stay open.
  void run(const std::vector<StateMachine*>& machines, int64_t tick_interval_us);

  // The remaining methods are thread-safe.

  // Runs `task` on the event loop thread. Pending tasks wait for the next call of run().
  void post_task(std::function<void()> task);
  void stop();
  int64_t get_time_us() const;
  // Clients of etcd and of other shards must fail while this is true.
  bool is_partitioned() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowstitch
