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
const HttpParameters::value_type kWithoutFloods = {"without_floods", "true"};

void append_paths(ObservedReport& report, const ObservedReport& part) {
  for (ObservedReport::Claim claim : part.claims) {
    if (claim.intervals_index) *claim.intervals_index += report.routed_intervals.size();
    report.claims.push_back(claim);
  }
  std::ranges::copy(part.routed_intervals, std::back_inserter(report.routed_intervals));
  report.unexplained_path_count += part.unexplained_path_count;
}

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

std::optional<ObservedReport> ResultClient::request_report(Epoch epoch, HttpParameters parameters,
                                                           bool keeps_json,
                                                           const PathVisitor& visit_path) {
  parameters.emplace_back("epoch", std::to_string(epoch));
  std::optional<ReportParser> parser;
  std::string json;
  try_get_body("/v1/report", parameters, [&](std::string_view bytes) {
    if (!parser)
      parser.emplace(router_names_, visit_path, std::ranges::count(parameters, kWithoutFloods) > 0);
    parser->add_bytes(bytes);
    if (keeps_json) json += bytes;
  });
  if (!parser) return std::nullopt;
  ObservedReport report = parser->take_report();
  std::erase(json, '\n');
  report.json = std::move(json);
  return report;
}

std::optional<ObservedReport> ResultClient::read_report(Epoch epoch, Listing listing,
                                                        bool keeps_json,
                                                        const PathVisitor& visit_path) {
  HttpParameters parameters;
  if (listing != Listing::kNone) parameters.emplace_back("paths", "true");
  if (listing == Listing::kIncompletePaths) parameters.emplace_back("below", "1");
  std::optional<ObservedReport> report = request_report(epoch, parameters, keeps_json, visit_path);
  if (report) report->listing = listing;
  return report;
}

std::optional<ObservedReport> ResultClient::read_egress_paths(Epoch epoch,
                                                              std::span<const RouterId> egresses,
                                                              const HttpParameters& parameters) {
  ObservedReport report;
  for (size_t index = 0, listed_count = 0; listed_count < egresses.size();
       ++index, ++listed_count) {
    const std::string& name = router_names_[egresses[index % egresses.size()]];
    HttpParameters part_parameters = parameters;
    part_parameters.emplace_back("egress", name);
    std::optional<ObservedReport> part =
        request_report(epoch, std::move(part_parameters), /*keeps_json=*/false, {});
    if (!part) return std::nullopt;
    if (index > 0 && part->revision == report.revision) {
      append_paths(report, *part);
    } else {
      report = std::move(*part);
      listed_count = 0;
    }
  }
  std::ranges::sort(report.claims, {}, &ObservedReport::Claim::path_hash);
  report.listing = Listing::kAllPaths;
  return report;
}

std::optional<ObservedReport> ResultClient::read_paths_without_floods(
    Epoch epoch, std::span<const RouterId> egresses) {
  if (!egresses.empty()) return read_egress_paths(epoch, egresses, {kWithoutFloods});
  std::optional<ObservedReport> report =
      request_report(epoch, {kWithoutFloods}, /*keeps_json=*/false, {});
  if (report) report->listing = Listing::kAllPaths;
  return report;
}

std::optional<ObservedReport> ResultClient::read_worst_paths(Epoch epoch, size_t limit,
                                                             const PathVisitor& visit_path) {
  return request_report(epoch, {{"below", "1"}, {"limit", std::to_string(limit)}},
                        /*keeps_json=*/false, visit_path);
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
                                       time_us - start_us, version.value("timeline", Json()).dump(),
                                       version.value("fenced_routers", std::vector<std::string>())};
  }
  return versions;
}

std::map<Epoch, EpochTimeline> ResultClient::read_timelines(TimeSpan span) {
  const std::optional<std::string> body =
      try_get_body("/v1/timeline", {{"from", std::to_string(span.begin_us / kSecondUs)},
                                    {"to", std::to_string(span.end_us / kSecondUs + 1)}});
  std::map<Epoch, EpochTimeline> timelines;
  if (!body) return timelines;
  const Json response = Json::parse(*body);
  for (const Json& epoch : response.at("epochs")) {
    for (const auto& [phase, times] : epoch.items()) {
      if (!times.contains("slowest_node")) continue;
      timelines[epoch.at("epoch")][phase] = {times.at("p50_seconds"), times.at("p90_seconds"),
                                             times.at("max_seconds"), times.at("slowest_node"),
                                             times.at("node_count")};
    }
  }
  return timelines;
}

std::optional<ResultClient::Leader> ResultClient::read_leader() {
  const Json controller = Json::parse(get_body("/v1/status", {})).at("controller");
  if (controller.is_null()) return std::nullopt;
  return Leader{controller.at("leader_term"), controller.at("leader_index")};
}

}  // namespace flowstitch::testbed
