#pragma once

#include <memory>
#include <vector>

#include "common/clock/clock_agreement.h"
#include "common/net/node_options.h"
#include "common/net/worker_executor.h"

namespace flowstitch {

// Makes the time of a NodeRuntime an admitted one, which the node's data directory keeps. Each call
// of NodeRuntime::run must include get_agreement().
class NodeClock {
 public:
  // `runtime` must outlive it. Throws InputError.
  NodeClock(NodeRuntime& runtime, const Deployment& deployment, NodeId self,
            const NodeOptions& options);
  ~NodeClock() { executor_.stop(); }

  // Runs `machines` until the time is admitted, which it is at once unless the host has booted or
  // the data directory is new. Their time may step in either direction at that moment. Returns
  // false if a signal came first.
  bool wait_for_admission(std::vector<StateMachine*> machines);

  AdmittedClock& get_clock() { return *clock_; }
  ClockAgreement& get_agreement() { return agreement_; }

 private:
  NodeRuntime& runtime_;
  const std::shared_ptr<AdmittedClock> clock_;
  WorkerExecutor executor_;
  ClockAgreement agreement_;
};

}  // namespace flowstitch
