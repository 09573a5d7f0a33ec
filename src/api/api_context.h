#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "api/route.h"
#include "api/time_range.h"
#include "config/deployment.h"
#include "history/history_builder.h"
#include "protocol/object_store.h"

namespace flowstitch {

// The coverage of a range of epochs. An epoch without a report has coverage 0.
struct PeriodCoverage {
  double min_coverage = 0;       // A lower bound for every path in every epoch.
  double expected_coverage = 0;  // The mean over epochs and ingress-egress pairs.
  std::string json;              // An object with both figures, the period and its gaps.
  std::optional<Epoch> first_reported_epoch;
};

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
  // Call it before reading the flows that it describes: the saved objects only grow, so the figures
  // then hold for the answer, unless retention deletes first_reported_epoch. Throws
  // UnavailableError.
  std::function<PeriodCoverage(const EpochRange& range)> get_period_coverage;
  // The first epoch from `first` on that no other shard has deleted. Throws UnavailableError.
  std::function<Epoch(Epoch first)> find_first_retained_epoch;

  uint16_t get_local_shard() const { return collector_index / kReplicaCount; }

  // Returns the response body of call_shard.
  std::string fetch_from_shard(uint16_t shard, const ApiRequest& request) const {
    std::string body;
    call_shard(shard, request, [&](std::string_view bytes) { body += bytes; });
    return body;
  }
};

}  // namespace flowstitch
