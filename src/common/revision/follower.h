#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/base/error.h"
#include "common/net/worker_executor.h"
#include "common/revision/node_files.h"
#include "common/revision/revision.h"

namespace flowstitch {

class RevisionServer;

// A DeploymentHandler throws this once it has applied all that a running process can. The revision
// then counts as applied, and the text is the node's problem.
class UnappliedChange : public InputError {
 public:
  using InputError::InputError;
};

// Gives a role the deployment of a new revision, on the event loop. Returns false to be called
// again at the next tick. An exception is reported to the collectors, and the call is repeated
// later.
using DeploymentHandler = std::function<bool(const LoadedDeployment& loaded)>;

// Every node's side of revision.proto: reports to the collectors, and obtains, installs and applies
// their newest revision, or one that was copied to the host.
class RevisionFollower final : public StateMachine {
 public:
  // A collector passes its own `server`. Both references must outlive the follower.
  RevisionFollower(LoadedDeployment loaded, NodeId self, NodeRuntime& runtime,
                   DeploymentHandler handle_deployment, RevisionServer* server = nullptr);

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  const LoadedDeployment& get_installed() const { return pending_ ? *pending_ : applied_; }
  // This node has no use for revisions up to this number.
  uint64_t get_settled_number() const;
  uint64_t get_received_number() const;
  // Whether to request the revision that `source` has offered.
  bool accept_offer(int64_t now_us, NodeId source);
  // Runs `task` on the worker, and then `handle_result` with the text of its exception, if any.
  void start_task(std::function<void()> task,
                  std::function<void(const std::string& error)> handle_result);
  // Installs received_bytes_ or copied_revision_, or else the revision of server_.
  void start_installation();
  // Returns the host's revision if its file has changed and this node needs it.
  RevisionPointer read_copied_revision();
  // Empty if the process can apply all of `deployment`.
  std::string find_restart_reason(const Deployment& deployment) const;
  void apply_pending_deployment();
  void record_failure(const std::string& problem);
  void start_report(int64_t now_us);
  void send_report(const Message& message);

  const NodeId self_;
  NodeRuntime& runtime_;
  const DeploymentHandler handle_deployment_;
  RevisionServer* const server_;
  const std::shared_ptr<RevisionServer> relay_;  // Only on a controller.
  const Timing timing_;                          // As at the start of the process.
  const std::string start_name_;                 // The same.

  LoadedDeployment applied_;
  std::optional<SharedBytes> received_bytes_;  // A revision that is not verified yet.
  RevisionPointer copied_revision_;
  std::pair<std::filesystem::file_time_type, uintmax_t> file_version_;  // Its time and size.
  uint64_t skipped_number_ = 0;              // Of the last revision that the node did not need.
  std::optional<LoadedDeployment> pending_;  // Installed, but not yet adopted by the role.
  bool is_transport_updated_ = false;        // For pending_.
  int64_t certificate_expiry_us_;
  std::string problem_;
  std::string restart_reason_;  // Becomes problem_ once pending_ is applied.
  bool is_task_running_ = false;
  // The times of the last report, request and failure. 0 makes the next attempt due.
  int64_t report_us_ = 0;
  int64_t request_us_ = 0;
  int64_t failure_us_ = 0;
  int64_t relay_offer_us_ = 0;  // Of the first offer of a controller that is unanswered, or 0.
  WorkerExecutor executor_;     // Last, because its tasks use the other members.
};

}  // namespace flowstitch
