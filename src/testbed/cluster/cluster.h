#pragma once

#include <array>
#include <future>
#include <map>
#include <string>
#include <vector>

#include "common/config/deployment.h"
#include "testbed/cluster/feed_driver.h"
#include "testbed/cluster/memory_directory.h"
#include "testbed/cluster/process_supervisor.h"
#include "testbed/cluster/testbed.h"
#include "testbed/traffic/replay.h"

namespace flowstitch::testbed {

class PortReservation;

// The processes of a deployment that run on this host. For the main thread only.
class Cluster {
 public:
  struct Node {
    std::string name;  // As in a scenario.
    ProcessCommand command;
    std::string metrics_address;  // Empty if it has none.
    pid_t process_id = 0;         // 0 while there is no process.
    std::multiset<FaultKind> faults;
    bool is_wiped = false;
    std::future<void> replacement;  // Of a wiped etcd member, which starts when this is ready.

    std::string get_data_directory() const { return command.working_directory + "/data"; }
  };

  // Creates the nodes' directories. All references must outlive the cluster. `replay` may be null
  // if this host has no routers.
  Cluster(const Scenario& scenario, const Deployment& deployment, const TestbedOptions& options,
          PortReservation& ports, ProcessSupervisor& supervisor, Replay* replay);
  // Kills the routers, so that they write no more files.
  ~Cluster();

  const std::map<ProcessId, Node>& get_nodes() const { return nodes_; }

  void start_nodes();

  // Faults may overlap. `process` must run on this host.
  void begin_fault(ProcessId process, FaultKind kind);
  void end_fault(ProcessId process, FaultKind kind);

  // Call every few milliseconds. `start_us` is as in FeedDriver::send_events. Returns a message
  // for each process that has ended without a fault since the last call.
  std::vector<std::string> poll_nodes(int64_t start_us);

 private:
  void add_node(ProcessId process, const TestbedOptions& options, PortReservation& ports);
  std::vector<std::string> make_arguments(ProcessId process, const Node& node) const;
  void start_node(ProcessId process, Node& node);
  void wipe_data_directory(Node& node);
  void apply_fault_state(ProcessId process, const Node& node);

  const Scenario& scenario_;
  const Deployment& deployment_;
  ProcessSupervisor& supervisor_;
  Replay* replay_;
  MemoryDirectory memory_directory_;
  FeedDriver feed_driver_;
  std::map<ProcessId, Node> nodes_;
  std::vector<std::future<void>> deletions_;
  int64_t next_exit_poll_us_ = 0;
};

// The routers that this worker runs.
std::vector<RouterId> list_local_routers(const Scenario& scenario, const TestbedOptions& options);

}  // namespace flowstitch::testbed
