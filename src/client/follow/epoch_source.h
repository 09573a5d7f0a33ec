#pragma once

#include <string>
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

  // Epoch 0 starts at time 0, and all epochs have the same duration.
  int64_t get_end_us() const { return start_us + start_us / static_cast<int64_t>(epoch); }
  bool operator==(const EpochRevision&) const = default;
};

// The epochs of all shards. Every call may throw UnavailableError.
class EpochSource {
 public:
  virtual ~EpochSource() = default;

  // The time on a collector's clock.
  virtual int64_t fetch_time_us() = 0;
  // The ascending epochs that have data. Only the time range parameters of `period` are used.
  virtual std::vector<EpochRevision> list_epochs(const ApiRequest& period) = 0;
  // True if all manifests, batches and the routing history of each epoch are saved.
  virtual bool is_complete(const EpochRange& range) = 0;
  virtual void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) = 0;
};

ApiRequest make_period_request(const EpochRange& range);

class ApiEpochSource final : public EpochSource {
 public:
  // See ApiRequest::is_resumable.
  ApiEpochSource(const ApiClient& client, bool is_resumable)
      : client_(client), is_resumable_(is_resumable) {}

  int64_t fetch_time_us() override;
  std::vector<EpochRevision> list_epochs(const ApiRequest& period) override;
  bool is_complete(const EpochRange& range) override;
  void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) override;

 private:
  const ApiClient& client_;
  bool is_resumable_;
};

}  // namespace flowstitch::client
