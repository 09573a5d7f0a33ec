#include "collector/api/shard_retention.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/base/parallel.h"
#include "common/protocol/retention.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kRetentionPollsPerEpoch = 4;
// However short the retention is, a query has this long before it can lose a covered epoch.
constexpr int64_t kMinQueryDurationUs = 60 * kSecondUs;

// The first epoch that every shard serves, because its predecessor is protected too.
Epoch get_first_protected_epoch(const ApiContext& context) {
  return context.deployment.timing.get_epoch(context.get_time_us()) - kProtectedEpochCount + 1;
}

// A replica that is cut off does not learn which epochs its peers let expire.
Json fetch_replica_description(const ApiContext& context, uint16_t shard) {
  return Json::parse(
      context.fetch_from_shard(shard, {.path = "/v1/replica", .parameters = {{"quorum", "true"}}}));
}

Epoch get_first_continuous_epoch(const Json& replica) {
  return replica.at("first_continuous_epoch").get<Epoch>();
}

Epoch get_first_shard_epoch(const ApiContext& context, uint16_t shard) {
  return context.deployment.collectors.at(size_t{shard} * kReplicaCount).first_epoch;
}

// Returns the first epoch of `range` that `shard` holds, or the one after `range`.
Epoch find_first_held_epoch(const ApiContext& context, uint16_t shard, EpochRange range) {
  const Timing& timing = context.deployment.timing;
  const Json replica = fetch_replica_description(context, shard);
  range.first = std::clamp(get_first_continuous_epoch(replica), range.first, range.last + 1);
  // An added shard's first epochs are empty if the routers learned of it late.
  if (get_first_shard_epoch(context, shard) > 0) return range.first;
  if (const Json& oldest_us = replica.at("oldest_us"); !oldest_us.is_null()) {
    range.last = std::min(range.last, timing.get_epoch(oldest_us) - 1);
  }
  if (range.get_epoch_count() == 0) return range.first;

  // That replica may be catching up, so only a quorum read proves that the epochs are deleted.
  ApiRequest request{.path = "/v1/epochs", .parameters = {{"local_shard", "true"}}};
  set_epoch_range(request, range);
  const Json epochs = Json::parse(context.fetch_from_shard(shard, request)).at("epochs");
  return epochs.empty() ? range.last + 1 : epochs.front().at("epoch").get<Epoch>();
}

// A shard that was added later has no manifests of earlier epochs, so it cannot state their
// coverage.
void check_shard_existed(const ApiContext& context, Epoch first) {
  if (context.get_local_shard() == 0) return;
  const Epoch shard_epoch = get_first_shard_epoch(context, context.get_local_shard());
  const Epoch end =
      std::min(shard_epoch, context.deployment.timing.get_epoch(context.get_time_us()));
  first = std::max(first, kFirstTimedEpoch);
  if (first >= end || find_first_held_epoch(context, 0, {first, end - 1}) >= end) return;
  throw UnavailableError(
      "this collector's shard begins with epoch {}; ask a collector of shard 0 for earlier epochs",
      shard_epoch);
}

// Calls `find_epoch` at once for all shards that exist in epoch `last`, and returns the greatest
// result or 0.
Epoch find_latest_shard_epoch(const ApiContext& context, Epoch last,
                              const std::function<Epoch(uint16_t shard)>& find_epoch) {
  std::vector<Epoch> epochs(context.deployment.get_shard_count(last));
  run_tasks(epochs.size(), {epochs.size()},
            [&](size_t shard, size_t /*thread_index*/) { epochs[shard] = find_epoch(shard); });
  return epochs.empty() ? 0 : std::ranges::max(epochs);
}

}  // namespace

ApiRoutes refuse_epochs_before_shard(const ApiContext& context, ApiRoutes routes,
                                     int64_t default_epoch_count) {
  if (get_first_shard_epoch(context, context.get_local_shard()) == 0) return routes;
  for (ApiRoute& route : routes) {
    route.handle = [&context, default_epoch_count,
                    handle = std::move(route.handle)](const ApiRequest& request) {
      const Timing& timing = context.deployment.timing;
      if (!request.get_flag("local_shard")) {
        check_shard_existed(context, parse_epoch_range(request, timing, context.get_time_us(),
                                                       default_epoch_count * timing.epoch_us)
                                         .first);
      }
      return handle(request);
    };
  }
  return routes;
}

Epoch find_first_retained_epoch(const ApiContext& context, Epoch first, Epoch last) {
  check_shard_existed(context, first);
  const Epoch first_protected = get_first_protected_epoch(context);
  if (first >= first_protected) return first;
  const Epoch boundary = find_latest_shard_epoch(context, last, [&](uint16_t shard) -> Epoch {
    const Epoch first_needed = std::max(first, get_first_shard_epoch(context, shard));
    if (shard == context.get_local_shard() || first_needed >= first_protected) return 0;
    const Epoch first_held =
        find_first_held_epoch(context, shard, {first_needed, first_protected - 1});
    return first_held > first_needed ? first_held : 0;
  });
  return std::max(first, boundary);
}

Epoch find_first_unexpired_epoch(const ApiContext& context, Epoch first, Epoch last) {
  const Epoch first_protected = get_first_protected_epoch(context);
  const Epoch boundary = find_latest_shard_epoch(context, last, [&](uint16_t shard) -> Epoch {
    const Epoch first_needed =
        std::max({first, kFirstTimedEpoch, get_first_shard_epoch(context, shard)});
    if (first_needed >= first_protected) return 0;
    const Epoch first_served =
        shard == context.get_local_shard()
            ? context.store.get_first_served_epoch()
            : get_first_continuous_epoch(fetch_replica_description(context, shard));
    return first_served > first_needed ? first_served : 0;
  });
  return std::max(first, boundary);
}

Epoch skip_expiring_epochs(const ApiContext& context, Epoch first,
                           std::optional<Epoch> min_epoch_count, Epoch last) {
  check_shard_existed(context, first);
  const Epoch first_protected = get_first_protected_epoch(context);
  if (first >= first_protected) return first;
  const Epoch boundary = find_first_unexpired_epoch(context, first, last);
  if (boundary == first || boundary >= first_protected) return first;
  const Epoch expiring_count = (first_protected - boundary) * kExpiringEpochPercent / 100;
  const Epoch min_count =
      min_epoch_count.value_or(context.deployment.timing.get_epoch(kMinQueryDurationUs - 1) + 2);
  return std::min(boundary + std::max(expiring_count, min_count), first_protected);
}

void check_epoch_retained(const ApiContext& context, const CoverageProvider& coverage,
                          const EpochRange& range) {
  const Epoch epoch = range.first;
  if (context.store.list_local_epochs(epoch, epoch).empty() ||
      coverage.find_first_retained_epoch(range) != epoch) {
    throw UnavailableError(
        "retention deleted epoch {} during the request; retry, or use a later `from`", epoch);
  }
}

Step RetentionMonitor::make_poll_step() {
  const auto poll_shards = [this](const StepTask& /*task*/) {
    const Epoch first = get_first_shard_epoch(context_, context_.get_local_shard());
    first_retained_epoch_ = find_first_retained_epoch(context_, std::max(kFirstTimedEpoch, first));
    return StepResult::kDone;
  };
  return {.name = "shard_retention",
          .worker = Worker::kRetention,
          .interval_us = context_.deployment.timing.epoch_us / kRetentionPollsPerEpoch,
          .run_task = poll_shards};
}

}  // namespace flowstitch::collector
