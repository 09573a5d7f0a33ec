#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/follow/epoch_follower.h"
#include "client/follow/epoch_source.h"
#include "client/follow/follow_state.h"
#include "client/ipfix/destination.h"
#include "client/ipfix/export_log.h"
#include "client/ipfix/message_encoder.h"
#include "client/ipfix/row_lists.h"

namespace flowstitch::client {

// Sends merged flows over one transport session. After an exception, start a new session.
class Exporter {
 public:
  Exporter(EpochSource& source, Destination& destination, uint32_t observation_domain_id)
      : source_(source), destination_(destination), encoder_(observation_domain_id) {}

  void export_epoch(Epoch epoch);
  // Sends only what the logs in `state` do not list, and adds that to the epoch's log.
  // `logged_range` is from EpochFollower::find_logged_range.
  void export_growth(const FollowState& state, const EpochRevision& epoch,
                     const EpochRange& logged_range);
  // Runs the session. However it ends, the last rows are confirmed or listed in `state`.
  void follow_epochs(FollowState& state, const FollowOptions& options);

 private:
  // By how much an epoch's log exceeds its rows, because a revision has lowered them.
  struct Excess {
    std::string revision;
    FlowVolumes volumes;
    std::map<uint64_t, FlowRow> records;  // One of each flow, by key hash.
  };

  void confirm_recent_rows(const FollowState& state);
  void update_excess(const FollowState& state, const EpochRevision& epoch, FlowVolumes volumes);
  void report_excess(const FollowState& state, int64_t start_us) const;
  void withhold_excess(const FollowState& state, const EpochRevision& other, ExportLog& log,
                       std::vector<FlowRow>& rows);
  void send_reserved_rows(const FollowState& state, int64_t start_us, ExportLog& log,
                          std::span<const FlowRow> rows);
  void reopen_rotated_file();
  // Stops after a message if the file has been rotated, and then returns that message's rows.
  // Removes the sent rows from `rows`.
  std::span<const FlowRow> send_rows(std::span<const FlowRow>& rows, ExportLog* log);

  EpochSource& source_;
  Destination& destination_;
  IpfixEncoder encoder_;
  std::map<int64_t, Excess> excesses_;  // By the start of an epoch that is not final.
  RecentRows recent_rows_;
  int64_t next_template_us_ = 0;  // On CLOCK_MONOTONIC.
  std::string message_;
  uint64_t record_count_ = 0;  // Sent for the current epoch.
};

}  // namespace flowstitch::client
