#include "collector/api/shard_retention.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/error.h"
#include "common/base/log.h"
#include "common/base/sleep.h"
#include "common/protocol/retention.h"

namespace flowstitch::collector {
namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kRetentionPollsPerEpoch = 4;

// Returns the first epoch of `range` that `shard` holds, or the one after `range`.
Epoch find_first_held_epoch(const ApiContext& context, uint16_t shard, EpochRange range) {
  const Timing& timing = context.deployment.timing;
  const Json replica = Json::parse(context.fetch_from_shard(shard, {.path = "/v1/replica"}));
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

}  // namespace

Epoch find_first_retained_epoch(const ApiContext& context, Epoch first) {
  // The first epoch that every shard serves, because its predecessor is protected too.
  const Epoch first_protected =
      context.deployment.timing.get_epoch(context.get_time_us()) - kProtectedEpochCount + 1;
  for (uint16_t shard = 0; shard < context.deployment.get_shard_count(); ++shard) {
    if (shard == context.get_local_shard() || first >= first_protected) continue;
    first = find_first_held_epoch(context, shard, {first, first_protected - 1});
  }
  return first;
}

void check_epoch_retained(const ApiContext& context, const CoverageProvider& coverage,
                          Epoch epoch) {
  if (context.store.list_local_epochs(epoch, epoch).empty() ||
      coverage.find_first_retained_epoch(epoch) != epoch) {
    throw UnavailableError(
        "retention deleted epoch {} during the request; retry, or use a later `from`", epoch);
  }
}

RetentionMonitor::RetentionMonitor(const ApiContext& context)
    : context_(context), thread_(std::bind_front(&RetentionMonitor::poll_shards, this)) {}

void RetentionMonitor::poll_shards(const std::stop_token& stop) {
  const std::chrono::microseconds interval(context_.deployment.timing.epoch_us /
                                           kRetentionPollsPerEpoch);
  do {
    try {
      first_retained_epoch_ = find_first_retained_epoch(context_, kFirstTimedEpoch);
    } catch (const UnavailableError&) {
      continue;  // /v1/status shows the state of that shard.
    } catch (const std::exception& error) {
      log_warning("cannot read the retention of the other shards: {}", error.what());
    }
  } while (sleep_unless_stopped(stop, interval));
}

}  // namespace flowstitch::collector
