#pragma once

#include <map>

#include "common/base/task_executor.h"
#include "common/clock/admitted_clock.h"
#include "common/protocol/state_machine.h"

namespace flowstitch {

struct ClockAgreementOptions {
  NodeId self;
  Timing timing;
  uint16_t collector_count = 0;
  // Runs on the executor, once per epoch and whenever the target or its error changes. Throws
  // Error.
  std::function<void(const pb::ClockRecord&)> save_record;
};

// Keeps an AdmittedClock current. After a boot and during a holdover, it adopts the time on which
// two collectors of one shard agree. On a collector, it also answers the other nodes. It ignores
// `now_us`, which may not be admitted yet.
class ClockAgreement final : public StateMachine {
 public:
  // The references must outlive it, and `executor` must stop before it is destroyed.
  ClockAgreement(ClockAgreementOptions options, AdmittedClock& clock, Transport& transport,
                 TaskExecutor& executor);

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;
  void collect_metrics(Metrics& metrics) const override;

  // Thread-safe. AdmittedClock::get_system_offset_us of the nodes that are in holdover, as far as
  // this collector has heard from them.
  std::map<NodeId, int64_t> list_system_offsets_us() const;

 private:
  // A collector's clock, as an origin for this host's CLOCK_BOOTTIME.
  struct OriginEstimate {
    int64_t origin_us = 0;
    int64_t delay_error_us = 0;  // Half of the round trip.
  };

  struct ReceivedVote {
    std::optional<OriginEstimate> target;
    std::optional<OriginEstimate> proposal;
    int64_t slew_us = 0;
    int64_t error_us = 0;  // Of `target`, with its delay_error_us.
  };

  struct ReportedOffset {
    int64_t offset_us = 0;
    int64_t arrival_boot_us = 0;
  };

  bool needs_votes() const { return !clock_.is_admitted() || clock_.is_in_holdover(); }
  void send_requests(int64_t boot_us);
  void answer_request(NodeId source, const pb::ClockRequest& request);
  void add_vote(uint16_t collector_index, const pb::ClockVote& vote);
  bool is_near(const std::optional<OriginEstimate>& estimate, int64_t origin_us) const;
  bool supports_system_clock(uint16_t collector_index) const;
  void count_votes(uint16_t shard);
  void handle_clock_changes();
  void log_state(int64_t boot_us);
  void save_record(int64_t boot_us);

  const ClockAgreementOptions options_;
  AdmittedClock& clock_;
  Transport& transport_;
  TaskExecutor& executor_;
  std::map<uint16_t, ReceivedVote> votes_;  // By collector index, since the last request.
  std::optional<int64_t> request_boot_us_;
  int64_t admission_interval_us_ = 0;  // Between the last request and the next.
  int64_t wait_log_boot_us_;
  bool was_in_holdover_ = false;
  std::optional<pb::ClockRecord> saved_record_;
  bool is_saving_ = false;
  mutable std::mutex offsets_mutex_;
  std::map<NodeId, ReportedOffset> reported_offsets_;
};

}  // namespace flowstitch
