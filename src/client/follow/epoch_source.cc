#include "client/follow/epoch_source.h"

#include <nlohmann/json.hpp>

#include "client/api/query_client.h"
#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch::client {

ApiRequest make_period_request(const EpochRange& range) {
  ApiRequest request;
  set_epoch_range(request, range);
  return request;
}

EpochListing list_recordings(EpochSource& source, const EpochRange& range) {
  ApiRequest request = make_period_request(range);
  request.parameters.emplace("recordings", "true");
  return source.list_epochs(request);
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

int64_t ApiEpochSource::fetch_time_us() {
  return nlohmann::json::parse(client_.fetch({.path = "/v1/replica"})).at("time_us");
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
  const auto& expired = response.at("last_expired_epoch");
  if (!expired.is_null()) listing.last_expired_epoch = expired.get<Epoch>();
  listing.epoch_us = response.at("epoch_us");
  return listing;
}

bool ApiEpochSource::is_complete(const EpochRange& range) {
  ApiRequest request = make_period_request(range);
  request.path = "/v1/coverage";
  return nlohmann::json::parse(client_.fetch(request)).at("is_complete");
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
