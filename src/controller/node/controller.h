// Keeps the routers' ranges matched to routes and load. See docs/controller.md.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/protocol/link_states_merger.h"
#include "controller/node/endpoint_directory.h"
#include "controller/node/leader.h"

namespace flowstitch::controller {

// Everything through which a controller acts. All executors must stop before it is destroyed.
struct ControllerEnvironment {
  Transport& transport;
  EtcdChannel lease_channel;
  EtcdChannel write_channel;
  TaskExecutor& planner_executor;
  TaskExecutor& solver_executor;
  DeadlineFactory start_deadline;  // May be empty.
};

// A controller was elected, but the current version has routers that its deployment lacks.
class OutdatedDeploymentError : public InputError {
 public:
  using InputError::InputError;
};

// Every controller follows routes and load. The elected one also publishes versions.
class Controller : public StateMachine {
 public:
  Controller(ControllerConfig config, const ControllerEnvironment& environment);

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

  bool is_leader() const { return leader_ != nullptr; }

  // Lets the executors stop without waiting for the time limit of a solve.
  void cancel_solves() { solver_.cancel_solves(); }
  // For a clean shutdown, after the executors have stopped. Blocks.
  void resign_leadership() { election_.resign_leadership(); }

 private:
  void handle_term(int64_t now_us, const std::optional<Term>& term);
  void handle_report(int64_t now_us, RouterId router, pb::RouterReport report);
  void handle_feed_update(int64_t now_us, const pb::TopologyUpdate& update);
  bool is_feed_silent(int64_t now_us) const;
  void apply_topology(const pb::TopologyUpdate& update);
  void start_planning(int64_t now_us);
  void send_status(int64_t now_us);

  const ControllerConfig config_;
  Transport& transport_;
  ObjectSaver saver_;
  TaskExecutor& planner_executor_;
  RouterTracker routers_;
  EndpointDirectory endpoints_{config_.retired_routers};
  Election election_;
  Replanner replanner_;  // For the tasks of planner_executor_ only.
  BackgroundSolver solver_;
  std::unique_ptr<Leader> leader_;

  RoutesPointer routes_;
  LinkStatesMerger feeds_;
  FeedPosition feed_position_;  // In force.
  int64_t last_feed_update_us_ = 0;
  int64_t feed_clock_offset_us_ = 0;
  std::vector<LoadSample> samples_;  // Not yet passed to the replanner.
  bool is_planning_ = false;
  bool has_deferred_search_ = false;
  // The routes have changed since the last start of planning. The planner's threads read it.
  std::atomic<bool> has_newer_routes_ = false;
  int64_t planning_start_us_ = 0;

  pb::ControllerStatus status_;  // As last sent.
  std::map<VersionCause, uint64_t> version_counts_;
};

}  // namespace flowstitch::controller
