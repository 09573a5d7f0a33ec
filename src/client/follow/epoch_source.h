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

  bool operator==(const EpochRevision&) const = default;
};

// The epochs of all shards. Every call may throw UnavailableError.
class EpochSource {
 public:
  virtual ~EpochSource() = default;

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

  std::vector<EpochRevision> list_epochs(const ApiRequest& period) override;
  bool is_complete(const EpochRange& range) override;
  void read_flows(Epoch epoch, const FlowRowHandler& handle_rows) override;

 private:
  const ApiClient& client_;
  bool is_resumable_;
};

}  // namespace flowstitch::client
