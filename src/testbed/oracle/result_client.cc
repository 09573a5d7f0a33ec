#include "testbed/oracle/result_client.h"

#include <nlohmann/json.hpp>

#include "common/api/row_stream.h"
#include "common/base/error.h"
#include "common/config/secrets.h"
#include "testbed/oracle/report_parser.h"

namespace flowstitch::testbed {
namespace {

using Json = nlohmann::json;
using Listing = ObservedReport::Listing;

constexpr const char* kSearchedAddress = "192.0.2.1";

}  // namespace

ResultClient::ResultClient(const Deployment& deployment, size_t collector_index, int64_t timeout_us)
    : router_names_(deployment.get_router_names()),
      client_({.address = deployment.collectors[collector_index].api_address,
               .tls = {deployment.get_authority_path()},
               .bearer_token = load_api_token(deployment.get_operator_directory()),
               .read_timeout_us = timeout_us}) {}

std::optional<std::string> ResultClient::try_get_body(const std::string& path,
                                                      HttpParameters parameters,
                                                      const HttpBodySink& sink) {
  HttpResponse response = client_.send_request({"GET", path, std::move(parameters)}, sink);
  if (response.status == 200) return std::move(response.body);
  if (response.status == 404) return std::nullopt;
  if (response.status == 503) throw UnavailableError("GET {}: {}", path, response.body);
  throw Error("GET {} returned status {}: {}", path, response.status, response.body);
}

std::string ResultClient::get_body(const std::string& path, HttpParameters parameters,
                                   const HttpBodySink& sink) {
  std::optional<std::string> body = try_get_body(path, std::move(parameters), sink);
  if (!body) throw Error("GET {} returned status 404", path);
  return std::move(*body);
}

std::optional<ObservedReport> ResultClient::read_report(Epoch epoch, Listing listing,
                                                        bool keeps_json,
                                                        const PathVisitor& visit_path) {
  HttpParameters parameters = {{"epoch", std::to_string(epoch)}};
  if (listing != Listing::kNone) parameters.emplace_back("paths", "true");
  if (listing == Listing::kIncompletePaths) parameters.emplace_back("below", "1");
  std::optional<ReportParser> parser;
  std::string json;
  try_get_body("/v1/report", parameters, [&](std::string_view bytes) {
    if (!parser) parser.emplace(router_names_, visit_path);
    parser->add_bytes(bytes);
    if (keeps_json) json += bytes;
  });
  if (!parser) return std::nullopt;
  ObservedReport report = parser->take_report();
  report.listing = listing;
  std::erase(json, '\n');
  report.json = std::move(json);
  return report;
}

void ResultClient::read_rows(Epoch epoch, RowKind kind, const FlowRowHandler& handle_rows,
                             HttpParameters filters) {
  filters.insert(filters.end(), {{"epoch", std::to_string(epoch)}, {"format", "binary"}});
  RowStreamDecoder decoder(handle_rows);
  get_body(kind == RowKind::kFlows ? "/v1/flows" : "/v1/records", std::move(filters),
           std::bind_front(&RowStreamDecoder::add_bytes, &decoder));
  decoder.check_end();
}

std::vector<uint64_t> ResultClient::count_records(Epoch epoch) {
  const Json result = Json::parse(
      get_body("/v1/records",
               {{"epoch", std::to_string(epoch)}, {"group_by", "router"}, {"format", "json"}}));
  std::vector<uint64_t> counts(router_names_.size());
  for (const Json& row : result.at("rows")) {
    const auto name = std::ranges::find(router_names_, row.at("router").get<std::string>());
    counts.at(name - router_names_.begin()) = row.at("flows");
  }
  return counts;
}

void ResultClient::search_flows(Epoch epoch) {
  get_body("/v1/flows", {{"epoch", std::to_string(epoch)}, {"address", kSearchedAddress}});
}

std::string ResultClient::read_row_revision(Epoch epoch) {
  const Json epochs =
      Json::parse(get_body("/v1/epochs", {{"epoch", std::to_string(epoch)}})).at("epochs");
  return epochs.empty() ? "" : epochs[0].at("revision").dump();
}

std::map<uint32_t, ObservedVersion> ResultClient::read_versions(int64_t from_us, int64_t start_us) {
  const Json response =
      Json::parse(get_body("/v1/versions", {{"from", std::to_string(from_us / kSecondUs)}}));
  std::map<uint32_t, ObservedVersion> versions;
  for (const Json& version : response.at("versions")) {
    // The time of sending is stored with the next version, so the newest one may lack it.
    const Json send_us = version.value("send_us", Json());
    const int64_t time_us = send_us.is_number() && send_us > 0 ? send_us : version.at("commit_us");
    versions[version.at("version")] = {version.at("link_event_count"), version.at("cause"),
                                       time_us - start_us};
  }
  return versions;
}

std::optional<ResultClient::Leader> ResultClient::read_leader() {
  const Json controller = Json::parse(get_body("/v1/status", {})).at("controller");
  if (controller.is_null()) return std::nullopt;
  return Leader{controller.at("leader_term"), controller.at("leader_index")};
}

}  // namespace flowstitch::testbed
