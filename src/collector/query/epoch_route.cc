#include "collector/query/epoch_route.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

namespace flowstitch::collector {
namespace {

constexpr int64_t kDefaultListedDurationUs = 3600 * kSecondUs;

using EpochStatuses = std::map<Epoch, EpochStatus>;
using RecordingIds = std::map<Epoch, std::set<std::string>>;

void add_status(const EpochStatus& status, EpochStatuses& statuses) {
  const auto [position, is_new] = statuses.try_emplace(status.epoch, status);
  if (is_new) return;
  EpochStatus& total = position->second;
  total.revision += status.revision;
  total.record_count += status.record_count;
  total.flow_count = total.flow_count && status.flow_count
                         ? std::optional(*total.flow_count + *status.flow_count)
                         : std::nullopt;
}

void add_local_statuses(MergeService& merge_service, const EpochRange& range, bool must_merge,
                        EpochStatuses& statuses) {
  for (const auto& [first, last] : merge_service.split_period(range.first, range.last)) {
    for (const auto& status : merge_service.read_statuses(first, last, must_merge))
      add_status(status, statuses);
  }
}

// A recording is what one router process has saved for an epoch.
RecordingIds read_local_recording_ids(ObjectStore& store, MergeService& merge_service,
                                      const EpochRange& range) {
  RecordingIds ids;
  for (const auto& [first, last] : merge_service.split_period(range.first, range.last)) {
    for (const EpochSnapshotPointer& snapshot : store.read_retained(first, last)) {
      for (const StoredObject& batch : get_objects(snapshot, ObjectKind::kBatch)) {
        ids[snapshot->epoch].insert(fmt::format("{}-{:x}", batch.id.source, batch.id.incarnation));
      }
    }
  }
  return ids;
}

// Returns 0 if no epoch of `range` has expired on this shard.
Epoch find_last_expired_epoch(const ApiContext& context, const EpochRange& range) {
  const Epoch first_needed =
      std::max(range.first, context.deployment.collectors.at(context.collector_index).first_epoch);
  const Epoch end = std::min(context.store.get_first_served_epoch(), range.last + 1);
  return end > first_needed ? end - 1 : 0;
}

// Returns the last epoch of `range` that has expired on another shard, or 0.
Epoch add_remote_statuses(const ApiContext& context, ApiRequest request, const EpochRange& range,
                          EpochStatuses& statuses, RecordingIds& recording_ids) {
  Epoch last_expired = 0;
  set_epoch_range(request, range);
  request.parameters.erase("local_shard");
  request.parameters.emplace("local_shard", "true");
  for (uint16_t shard = 0; shard < context.deployment.get_shard_count(range.last); ++shard) {
    if (shard == context.get_local_shard()) continue;
    const auto response = nlohmann::json::parse(context.fetch_from_shard(shard, request));
    for (const nlohmann::json& row : response.at("epochs")) {
      EpochStatus status{row.at("epoch"),
                         std::stoull(row.at("revision").get<std::string>(), nullptr, 16),
                         row.at("record_count")};
      if (row.at("is_merged")) status.flow_count = row.at("flow_count").get<uint64_t>();
      add_status(status, statuses);
      recording_ids[status.epoch].merge(row.value("recording_ids", std::set<std::string>()));
    }
    const nlohmann::json expired = response.value("last_expired_epoch", nlohmann::json());
    if (!expired.is_null()) last_expired = std::max(last_expired, expired.get<Epoch>());
  }
  return last_expired;
}

ApiResponse list_epochs(const ApiContext& context, MergeService& merge_service,
                        const ApiRequest& request) {
  const Timing& timing = context.deployment.timing;
  const bool is_local = request.get_flag("local_shard");
  const EpochRange range =
      parse_epoch_range(request, timing, context.get_time_us(), kDefaultListedDurationUs);
  EpochStatuses statuses;
  add_local_statuses(merge_service, range, request.get_flag("wait"), statuses);
  const bool has_recordings = request.get_flag("recordings");
  RecordingIds recording_ids;
  if (has_recordings && !statuses.empty()) {
    recording_ids = read_local_recording_ids(context.store, merge_service, range);
  }
  // After the statuses, so that it covers an expiry while they were read.
  Epoch last_expired = find_last_expired_epoch(context, range);
  if (!is_local && range.get_epoch_count() > 0) {
    last_expired = std::max(last_expired,
                            add_remote_statuses(context, request, range, statuses, recording_ids));
  }
  auto rows = nlohmann::json::array();
  for (const auto& [epoch, status] : statuses) {
    rows.push_back({{"epoch", epoch},
                    {"start_us", timing.get_start_us(epoch)},
                    {"revision", fmt::format("{:016x}", status.revision)},
                    {"record_count", status.record_count},
                    {"is_merged", status.flow_count.has_value()},
                    {"flow_count",
                     status.flow_count ? nlohmann::json(*status.flow_count) : nlohmann::json()}});
    if (has_recordings) rows.back()["recording_ids"] = recording_ids[epoch];
  }
  return {nlohmann::json{
      {"epochs", std::move(rows)},
      {"last_expired_epoch", last_expired == 0 ? nlohmann::json() : nlohmann::json(last_expired)},
      {"epoch_us", timing.epoch_us}}
              .dump()};
}

}  // namespace

ApiRoute make_epoch_route(const ApiContext& context, MergeService& merge_service) {
  return {.method = "GET",
          .path = "/v1/epochs",
          .summary = "Count the saved records and merged flows of each epoch",
          .parameters = add_time_range_parameters(
              {{"wait", "First merge every epoch that has changed since its last merge", "boolean"},
               {"recordings", "Add `recording_ids`, one for each router process with records",
                "boolean"},
               {"misdated", "Describe the records that a wrong clock dated instead", "boolean"},
               {"local_shard", "Describe only this collector's shard", "boolean"}}),
          .handle = std::bind_front(list_epochs, std::cref(context), std::ref(merge_service)),
          .response_description =
              "`epochs`: epoch, start_us, revision, record_count, is_merged and flow_count (null "
              "until merged). The revision changes whenever the flows may have. "
              "`last_expired_epoch`: the last one of the period that a shard has deleted, or null. "
              "`epoch_us`: the duration of an epoch."};
}

}  // namespace flowstitch::collector
