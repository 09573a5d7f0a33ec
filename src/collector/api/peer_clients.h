#pragma once

#include <deque>
#include <functional>

#include "common/api_client/client.h"

namespace flowstitch::collector {

// A collector's clients of the other collectors. Thread-safe.
class PeerClients {
 public:
  // Every call fails while `is_partitioned` returns true.
  PeerClients(const Deployment& deployment, std::string token,
              std::function<bool()> is_partitioned);

  // Implements ApiContext::call_shard.
  void call_shard(uint16_t shard, const ApiRequest& request, const ByteSink& sink) const;

  // Asks one collector, with short timeouts, and returns the response body. Throws Error.
  std::string fetch_from_replica(uint16_t collector_index, const ApiRequest& request) const;

  // Implements StatusSources::fetch_replica_status.
  std::string fetch_replica_status(uint16_t collector_index) const {
    return fetch_from_replica(collector_index, {.path = "/v1/replica"});
  }

 private:
  void check_partition() const;

  const Deployment& deployment_;
  std::string token_;
  std::function<bool()> is_partitioned_;
  std::deque<ApiClient> shard_clients_;
};

}  // namespace flowstitch::collector
