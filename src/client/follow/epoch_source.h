#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/api/time_range.h"
#include "common/api_client/client.h"
#include "common/flow/flow_row.h"

namespace flowstitch::client {

struct EpochRevision {
  Epoch epoch = 0;
  int64_t start_us = 0;
  std::string revision;  // Changes whenever the epoch's merged flows may have changed.
  uint64_t record_count = 0;
  std::vector<std::string> recording_ids;  // Only from list_recordings.

  // Epoch 0 starts at time 0, and all epochs have the same duration.
  int64_t get_end_us() const { return start_us + start_us / static_cast<int64_t>(epoch); }
  bool operator==(const EpochRevision&) const = default;
};

struct EpochListing {
  std::vector<EpochRevision> epochs;  // Those that have data, ascending.
  // The last epoch of the period that a shard has deleted. Up to it, `epochs` lack flows.
  std::optional<Epoch> last_expired_epoch;
  int64_t epoch_us = 0;

  int64_t get_start_us(Epoch epoch) const { return static_cast<int64_t>(epoch) * epoch_us; }
};

// The epochs of all shards. Every call may throw UnavailableError.
class EpochSource {
 public:
  virtual ~EpochSource() = default;

  // The collectors' admitted time.
  virtual int64_t fetch_time_us() = 0;
  // `period` has the parameters of /v1/epochs.
  virtual EpochListing list_epochs(const ApiRequest& period) = 0;
  // True if all manifests, batches and the routing history of each epoch are saved.
  virtual bool is_complete(const EpochRange& range) = 0;
  virtual void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) = 0;
  // Includes duplicates and misdated records, so it has the key of every flow that the epoch had.
  virtual void read_records(Epoch epoch, const FlowRowHandler& handle_rows) = 0;
};

ApiRequest make_period_request(const EpochRange& range);

// Lists the epochs with the ids of the router processes that saved their records.
EpochListing list_recordings(EpochSource& source, const EpochRange& range);

// Call it after reading the epoch: if it returns true, absent flows were deleted and not revised.
bool has_expired(EpochSource& source, Epoch epoch);

// Logs that the epochs up to the listing's last expired one lack flows in the output.
void report_expired_epochs(const EpochListing& listing, std::string_view period_start);

class ApiEpochSource final : public EpochSource {
 public:
  // See ApiRequest::is_resumable.
  ApiEpochSource(const ApiClient& client, bool is_resumable)
      : client_(client), is_resumable_(is_resumable) {}

  int64_t fetch_time_us() override;
  EpochListing list_epochs(const ApiRequest& period) override;
  bool is_complete(const EpochRange& range) override;
  void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) override;
  void read_records(Epoch epoch, const FlowRowHandler& handle_rows) override;

 private:
  const ApiClient& client_;
  bool is_resumable_;
};

}  // namespace flowstitch::client
