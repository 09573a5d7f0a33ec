#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string_view>

#include "common/base/task_executor.h"
#include "controller/config/controller_config.h"
#include "controller/rollout/control_store.h"

namespace flowstitch::controller {

// A client, and the executor whose tasks may block on it.
struct EtcdChannel {
  EtcdClient& client;
  TaskExecutor& executor;
};

// The event loop's side of a ControlStore: campaigns, keeps the term alive and commits. Any doubt
// about a write ends the term, and the next campaign reads the outcome from etcd.
// The lease has its own channel, so that renewals and commits never wait for each other.
class Election {
 public:
  // Receives each new term, and nothing when that term ends.
  using TermHandler = std::function<void(int64_t now_us, const std::optional<Term>& term)>;
  // Called only if the write succeeded and its term has not ended.
  using CommitHandler = std::function<void(int64_t now_us)>;

  Election(const ControllerConfig& config, EtcdChannel lease_channel, EtcdChannel write_channel,
           TermHandler handle_term);

  void handle_tick(int64_t now_us);

  void commit_version(const VersionPointer& version, CommitHandler handle_commit);
  void deactivate_versions_before(uint32_t version, CommitHandler handle_commit);

  // Leadership checks are numbered from 1. Whatever happened while get_started_check() returned N
  // precedes a moment of this controller's leadership once get_passed_check() exceeds N.
  uint64_t get_started_check() const { return started_check_; }
  uint64_t get_passed_check() const { return passed_check_; }
  void request_check() { is_check_requested_ = true; }

  const OperatorRequests& get_requests() const { return requests_; }
  uint64_t get_error_count() const { return error_count_; }

  // Lets another controller take over at once. Blocks; the executors must have stopped.
  void resign_leadership();

 private:
  using ResultHandler = std::function<void(int64_t now_us, bool has_answer)>;

  void submit_operation(TaskExecutor& executor, std::function<void()> operation,
                        ResultHandler handle_result);
  void submit_write(std::function<bool()> write, CommitHandler handle_commit);
  void start_campaign(int64_t now_us);
  void open_term(const TermId& id);
  void start_confirmation();
  void remove_obsolete_requests();
  void end_term(int64_t now_us, std::string_view reason);

  int64_t lease_us_;
  int64_t takeover_delay_us_;
  const std::set<RouterId>& retired_routers_;
  ControlStore lease_store_;  // For the tasks of lease_executor_ only.
  TaskExecutor& lease_executor_;
  ControlStore write_store_;  // For the tasks of write_executor_ only.
  TaskExecutor& write_executor_;
  TermHandler handle_term_;

  uint64_t term_ = 0;        // 0 while this controller follows.
  uint64_t term_count_ = 0;  // Numbers of terms repeat if etcd loses its data.
  OperatorRequests requests_;
  bool is_checking_ = false;
  bool is_check_requested_ = false;
  uint64_t started_check_ = 0;
  uint64_t passed_check_ = 0;
  int64_t check_start_us_ = 0;
  int64_t lease_start_us_ = 0;
  int64_t seen_renewal_us_ = 0;  // When another leader was last seen to renew its lease.
  bool has_failed_ = false;
  uint64_t error_count_ = 0;
};

}  // namespace flowstitch::controller
