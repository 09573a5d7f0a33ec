#include "client/follow/epoch_source.h"

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "client/api/query_client.h"
#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::client {
namespace {

constexpr int64_t kMaxTrustedClockOffsetUs = 10 * kSecondUs;

}  // namespace

ApiRequest make_period_request(const EpochRange& range) {
  ApiRequest request;
  set_epoch_range(request, range);
  return request;
}

std::optional<std::vector<EpochRevision>> list_recordings(EpochSource& source,
                                                          const EpochRange& range,
                                                          bool is_misdated) {
  ApiRequest request = make_period_request(range);
  request.parameters.emplace("recordings", "true");
  if (is_misdated) request.parameters.emplace("misdated", "true");
  try {
    return source.list_epochs(request).epochs;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

bool has_expired(EpochSource& source, Epoch epoch) {
  return source.list_epochs(make_period_request({epoch, epoch})).last_expired_epoch.has_value();
}

void report_expired_epochs(const EpochListing& listing, std::string_view period_start) {
  log_warning(
      "the epochs from {} to {} expired before they were output, so some or all of their flows "
      "are omitted",
      period_start, format_time(listing.get_start_us(listing.last_expired_epoch.value() + 1)));
}

// If this host and one collector disagree, the median of all their clocks decides. Of two equally
// supported times, the earlier one omits no flow.
int64_t ApiEpochSource::fetch_time_us() {
  const int64_t time_us =
      nlohmann::json::parse(client_.fetch({.path = "/v1/replica"})).at("time_us");
  if (std::abs(time_us - read_clock_us()) <= kMaxTrustedClockOffsetUs) return time_us;
  std::vector times_us = {read_clock_us()};
  const auto status = nlohmann::json::parse(
      client_.fetch({.path = "/v1/status", .parameters = {{"replicas", "true"}}}));
  for (const auto& replica : status.at("replicas")) {
    if (replica.contains("time_us")) times_us.push_back(replica.at("time_us"));
  }
  std::ranges::sort(times_us);
  return times_us[(times_us.size() - 1) / 2];
}

EpochListing ApiEpochSource::list_epochs(const ApiRequest& period) {
  const auto response =
      nlohmann::json::parse(client_.fetch({.path = "/v1/epochs", .parameters = period.parameters}));
  EpochListing listing;
  for (const auto& epoch : response.at("epochs")) {
    listing.epochs.push_back({epoch.at("epoch"), epoch.at("start_us"), epoch.at("revision"),
                              epoch.at("record_count"),
                              epoch.value("recording_ids", std::vector<std::string>())});
  }
  const auto expired = response.value("last_expired_epoch", nlohmann::json());
  if (!expired.is_null()) listing.last_expired_epoch = expired.get<Epoch>();
  listing.epoch_us = response.value("epoch_us", listing.epoch_us);
  return listing;
}

bool ApiEpochSource::is_complete(const EpochRange& range) {
  ApiRequest request = make_period_request(range);
  request.path = "/v1/coverage";
  // Collectors of release 0.4.0 omit the field.
  return nlohmann::json::parse(client_.fetch(request)).value("is_complete", false);
}

void ApiEpochSource::read_flows(Epoch epoch, const FlowRowHandler& handle_rows) {
  stream_flow_rows(client_,
                   {.path = "/v1/flows",
                    .parameters = {{"epoch", std::to_string(epoch)}},
                    .is_resumable = is_resumable_},
                   handle_rows);
}

void ApiEpochSource::read_records(Epoch epoch, const FlowRowHandler& handle_rows) {
  for (const char* is_misdated : {"false", "true"}) {
    stream_flow_rows(client_,
                     {.path = "/v1/records",
                      .parameters = {{"epoch", std::to_string(epoch)}, {"misdated", is_misdated}},
                      .is_resumable = is_resumable_},
                     handle_rows);
  }
}

}  // namespace flowstitch::client
