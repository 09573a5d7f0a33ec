#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/ipfix/destination.h"
#include "client/ipfix/export_log.h"
#include "client/ipfix/export_state.h"
#include "client/ipfix/message_encoder.h"
#include "common/api/time_range.h"

namespace flowstitch::client {

struct EpochRevision {
  Epoch epoch = 0;
  int64_t start_us = 0;
  std::string revision;  // Changes whenever the epoch's merged flows may have changed.
};

// The merged flows of all shards. Every call may throw UnavailableError.
class FlowSource {
 public:
  virtual ~FlowSource() = default;

  // True if all manifests and the routing history of each epoch are saved.
  virtual bool is_complete(const EpochRange& range) = 0;
  virtual void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) = 0;
};

// Sends merged flows over one transport session. After an exception, start a new session.
class Exporter {
 public:
  // `check_interruption` runs between messages and may throw.
  Exporter(FlowSource& source, Destination& destination, uint32_t observation_domain_id,
           std::function<void()> check_interruption);

  // With `log`, sends only what it does not list, and adds that to it.
  void export_epoch(Epoch epoch, ExportLog* log = nullptr);

  // Sends what is new or revised in the ascending `epochs`. An epoch becomes final once it is
  // complete or starts before `final_before_us`.
  void export_changes(ExportState& state, std::span<const EpochRevision> epochs,
                      int64_t final_before_us);

 private:
  void export_remainder(Epoch epoch, ExportLog& log);
  void send_rows(std::span<const FlowRow> rows, ExportLog* log);

  FlowSource& source_;
  Destination& destination_;
  IpfixEncoder encoder_;
  std::function<void()> check_interruption_;
  int64_t next_template_us_ = 0;
  std::string message_;
  uint64_t record_count_ = 0;  // Sent for the current epoch.
};

}  // namespace flowstitch::client
