#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "common/protocol/state_machine.h"
#include "common/revision/revision.h"

namespace flowstitch {

struct ReceivedReport {
  pb::NodeReport report;
  int64_t received_us = 0;
  bool is_recent = true;  // False once the node has missed three reports.
};

// A collector's side of revision.proto: stores the newest revision, passes it on, and keeps the
// last report of each node.
class RevisionServer final : public StateMachine {
 public:
  // Loads the revision that an earlier process stored in `data_directory`. If that is empty, as
  // for a controller, the revision is kept in memory only.
  RevisionServer(const Deployment& deployment, NodeId self, const std::string& data_directory,
                 Transport& transport);

  void handle_message(int64_t now_us, NodeId source, const Message& message) override;
  void handle_tick(int64_t now_us) override;

  // The remaining methods are thread-safe.

  // Returns false unless `revision` follows the stored one. Blocks while it writes the file, whose
  // failure is only logged. Throws InputError if `revision` lacks a file.
  bool store_revision(const RevisionPointer& revision);
  // Null and 0 before the first revision.
  RevisionPointer get_revision() const;
  uint64_t get_number() const;
  std::map<NodeId, ReceivedReport> get_reports() const;

 private:
  void send_offer(NodeId node, const pb::NodeReport& report);

  const NodeId self_;
  const std::string path_;
  const int64_t report_interval_us_;
  Transport& transport_;
  uint64_t offered_number_ = 0;
  int64_t check_us_ = 0;    // When `is_recent` was last updated.
  std::mutex write_mutex_;  // Orders the writes of the file.
  mutable std::mutex mutex_;
  RevisionPointer revision_;
  std::map<NodeId, ReceivedReport> reports_;
};

}  // namespace flowstitch
