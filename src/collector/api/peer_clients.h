#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "common/api_client/client.h"

namespace flowstitch::collector {

// A collector's clients of the other collectors. Thread-safe.
class PeerClients {
 public:
  // Every call fails while `is_partitioned` returns true.
  PeerClients(const Deployment& deployment, uint16_t collector_index, std::string token,
              std::function<bool()> is_partitioned);

  // Implements ApiContext::call_shard.
  void call_shard(uint16_t shard, const ApiRequest& request, const ByteSink& sink) const;

  // Implements ApiContext::fetch_from_peer_replica.
  std::string fetch_from_peer_replica(const ApiRequest& request) const;

  // Implements StatusSources::fetch_replica_status.
  std::string fetch_replica_status(uint16_t collector_index) const {
    return fetch_from_replica(collector_index, {.path = "/v1/replica"});
  }

 private:
  // Asks one collector, with short timeouts, and returns the response body. Throws Error.
  std::string fetch_from_replica(uint16_t collector_index, const ApiRequest& request) const;
  void check_partition() const;

  const Deployment& deployment_;
  const uint16_t collector_index_;
  std::string token_;
  std::function<bool()> is_partitioned_;
  std::deque<ApiClient> shard_clients_;
  mutable std::atomic<size_t> preferred_replica_ = 0;  // The last one whose response was not empty.
};

}  // namespace flowstitch::collector
