#include "client/follow/epoch_source.h"

#include <nlohmann/json.hpp>

#include "client/api/query_client.h"

namespace flowstitch::client {

ApiRequest make_period_request(const EpochRange& range) {
  ApiRequest request;
  set_epoch_range(request, range);
  return request;
}

int64_t ApiEpochSource::fetch_time_us() {
  return nlohmann::json::parse(client_.fetch({.path = "/v1/replica"})).at("time_us");
}

std::vector<EpochRevision> ApiEpochSource::list_epochs(const ApiRequest& period) {
  const auto response =
      nlohmann::json::parse(client_.fetch({.path = "/v1/epochs", .parameters = period.parameters}));
  std::vector<EpochRevision> epochs;
  for (const auto& epoch : response.at("epochs")) {
    epochs.push_back(
        {epoch.at("epoch"), epoch.at("start_us"), epoch.at("revision"), epoch.at("record_count")});
  }
  return epochs;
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

}  // namespace flowstitch::client
