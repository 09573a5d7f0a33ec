#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>

#include "collector/history/history_builder.h"
#include "common/api/route.h"
#include "common/api/time_range.h"
#include "common/config/deployment.h"
#include "common/protocol/object_store.h"

namespace flowstitch::collector {

class RouteService;

// What a collector offers to route handlers. It outlives them, and all members are thread-safe.
struct ApiContext {
  const Deployment& deployment;
  uint16_t collector_index;
  ObjectStore& store;  // Of this collector's shard.
  HistoryBuilder& history_builder;
  std::function<int64_t()> get_time_us;
  // Sends `request` to a replica of `shard` and passes the response body to `sink`. Fails over to
  // another replica until the first byte has been passed. Throws as ApiRoute::handle does.
  std::function<void(uint16_t shard, const ApiRequest& request, const ByteSink& sink)> call_shard;
  // Returns the first non-empty response body that another replica of this shard gives to a GET
  // within a short timeout, or else an empty string.
  std::function<std::string(const ApiRequest& request)> fetch_from_peer_replica =
      [](const ApiRequest&) { return std::string(); };
  RouteService* routes = nullptr;  // Null stands for a cluster without route tables.

  uint16_t get_local_shard() const { return collector_index / kReplicaCount; }

  // The snapshot for a request about `range`. It includes the preceding epoch, which merge needs.
  std::shared_ptr<PinnedSnapshot> pin_period(const EpochRange& range) const {
    if (range.get_epoch_count() == 0) return nullptr;
    return store.pin_epochs(std::max(range.first, kFirstTimedEpoch) - 1, range.last);
  }

  // Returns the response body of call_shard.
  std::string fetch_from_shard(uint16_t shard, ApiRequest request) const {
    request.is_resumable = true;
    std::string body;
    call_shard(shard, request, [&](std::string_view bytes) { body += bytes; });
    return body;
  }
};

}  // namespace flowstitch::collector
