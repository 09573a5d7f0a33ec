#pragma once

#include "collector/compaction/period_tasks.h"
#include "collector/compaction/run_transfers.h"
#include "collector/replication/replication.pb.h"

namespace flowstitch::collector {

struct CompactionOptions {
  uint16_t collector_index = 0;
  Timing timing;
  // A period's first epoch is a multiple of this count.
  Epoch period_epoch_count = 60;
  // After a period's end. Exports, followers and most late records then still find its batches.
  Epoch delay_epoch_count = 60;
  // Relative to the data directory, for the period that begins with the given epoch.
  std::function<std::string(Epoch first)> get_candidate_path;
  ThreadOptions verify_threads;
};

// Replaces the batches of old periods by runs, one period at a time and newest first, and keeps the
// runs of a replica complete. docs/internals/replication.md describes the protocol.
class Compactor final : public StateMachine {
 public:
  Compactor(CompactionOptions options, const CompactionEnvironment& environment);

  // A peer has answered the request for a batch with its stub.
  void receive_stub(const pb::StubCopy& stub);
  // Ends the long tasks early, so that the executors can stop. Thread-safe.
  void request_stop() { stop_source_.request_stop(); }

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  // A period with work, while the peers are asked about it.
  struct Round {
    PeriodWork work;
    pb::PeriodRequest request;
    std::array<std::optional<pb::PeriodReply>, 2> replies;
    int64_t request_us = 0;
    int attempt_count = 0;
  };

  void write_stubs();
  Epoch get_due_end(int64_t now_us) const;
  void update_backlog(int64_t now_us);
  void start_pass(int64_t now_us);
  void find_work(Epoch end);
  void end_pass(int64_t now_us);
  void send_period_requests(int64_t now_us);
  void handle_period_request(size_t peer, const pb::PeriodRequest& request);
  void handle_period_reply(size_t peer, const pb::PeriodReply& reply);
  void run_agreed_step(const Round& round);
  bool are_digests_equal(const Round& round, std::span<const EpochDigest> epochs) const;
  std::optional<RunName> find_irreparable_run(const Round& round) const;
  void replace_batches(const Period& period, std::vector<ObjectId> ids);

  const CompactionOptions options_;
  const CompactionEnvironment environment_;
  const std::array<NodeId, 2> peers_;
  const int64_t retry_interval_us_;
  std::stop_source stop_source_;
  RunTransfers transfers_;

  std::map<ObjectId, pb::StubCopy> received_stubs_;
  bool is_writing_stubs_ = false;

  int64_t next_pass_us_ = 0;  // INT64_MAX during a pass.
  std::optional<Round> round_;
  uint64_t last_request_id_ = 0;
  std::array<bool, 2> is_answering_{};  // By peer.

  int64_t next_backlog_us_ = 0;
  uint64_t backlog_epoch_count_ = 0;
  uint64_t adopted_run_count_ = 0;
  uint64_t replaced_batch_count_ = 0;
};

}  // namespace flowstitch::collector
