#include "testbed/result_client.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "config/secrets.h"
#include "query/row_stream.h"
#include "testbed/ground_truth.h"

namespace flowstitch {
namespace {

using Json = nlohmann::json;
using Listing = ObservedReport::Listing;

constexpr const char* kSearchedAddress = "192.0.2.1";

// Parses a report as it arrives. Its first line is the summary, and each further line is a path.
class ReportParser {
 public:
  explicit ReportParser(const std::vector<std::string>& router_names) {
    for (const std::string& name : router_names) router_ids_.emplace(name, router_ids_.size());
  }

  void add_bytes(std::string_view bytes) {
    pending_text_ += bytes;
    std::string_view text = pending_text_;
    for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
      parse_line(text.substr(0, end));
      text.remove_prefix(end + 1);
    }
    pending_text_.erase(0, pending_text_.size() - text.size());
  }

  ObservedReport take_report() {
    add_bytes("\n");
    std::ranges::sort(report_.claims, {}, &ObservedReport::Claim::path_hash);
    return std::move(report_);
  }

 private:
  static constexpr std::string_view kPathPrefix = R"({"routers":[)";
  static constexpr std::string_view kCoveragePrefix = R"(],"coverage":)";

  void parse_line(std::string_view line) {
    if (report_.received_us == 0) {
      report_.received_us = read_clock_us();
      parse_summary(Json::parse(std::string(line) + (line.ends_with('[') ? "]}" : "")));
    } else if (line.starts_with(kPathPrefix)) {
      parse_path(line.substr(kPathPrefix.size()));
    }
  }

  void parse_summary(const Json& summary) {
    report_.revision = summary.at("revision");
    report_.is_final = summary.at("is_final");
    report_.is_history_complete = summary.at("is_history_complete");
    report_.path_count = summary.at("path_count");
    for (const Json& gap : summary.at("gaps")) {
      const Json& name = gap.at("router");
      const RouterId router = name.is_null() ? kNoRouter : find_router(name.get<std::string>());
      report_.gaps.push_back({router, gap.at("reason"), gap.at("refused_flow_count")});
      gap_routers_[router] = true;
    }
  }

  // A general JSON parser would take most of a second per 100,000 paths.
  void parse_path(std::string_view text) {
    ObservedReport::Claim claim;
    bool has_reason = gap_routers_[kNoRouter];
    while (text.starts_with('"')) {
      size_t end = 1;
      while (text.at(end) != '"') end += text[end] == '\\' ? 2 : 1;
      const std::string_view quoted_name = text.substr(0, end + 1);
      const RouterId router = quoted_name.find('\\') == std::string_view::npos
                                  ? find_router(quoted_name.substr(1, end - 1))
                                  : find_router(Json::parse(quoted_name).get<std::string>());
      claim.path_hash = extend_path_hash(claim.path_hash, router);
      has_reason |= gap_routers_[router];
      text.remove_prefix(text.at(end + 1) == ',' ? end + 2 : end + 1);
    }
    if (!text.starts_with(kCoveragePrefix) ||
        std::from_chars(text.begin() + kCoveragePrefix.size(), text.end(), claim.coverage).ec !=
            std::errc()) {
      throw Error("a path of a report has no coverage at: {}", text);
    }
    report_.unexplained_path_count += claim.coverage < 1 && !has_reason;
    report_.claims.push_back(claim);
  }

  RouterId find_router(std::string_view name) const {
    const auto entry = router_ids_.find(name);
    if (entry == router_ids_.end()) throw Error("a report names the unknown router {}", name);
    return entry->second;
  }

  std::unordered_map<std::string_view, RouterId> router_ids_;
  std::vector<bool> gap_routers_ = std::vector<bool>(kNoRouter + 1);
  std::string pending_text_;
  ObservedReport report_;
};

}  // namespace

ResultClient::ResultClient(const Deployment& deployment, size_t collector_index, int64_t timeout_us)
    : router_names_(deployment.get_router_names()),
      client_({.address = deployment.collectors[collector_index].api_address,
               .tls = {deployment.get_authority_path()},
               .bearer_token = load_api_token(deployment.get_operator_directory()),
               .read_timeout_us = timeout_us}) {}

std::optional<std::string> ResultClient::try_get(const std::string& path, HttpParameters parameters,
                                                 const HttpBodySink& sink) {
  HttpResponse response = client_.send_request({"GET", path, std::move(parameters)}, sink);
  if (response.status == 200) return std::move(response.body);
  if (response.status == 404) return std::nullopt;
  if (response.status == 503) throw UnavailableError("GET {}: {}", path, response.body);
  throw Error("GET {} returned status {}: {}", path, response.status, response.body);
}

std::string ResultClient::get_body(const std::string& path, HttpParameters parameters,
                                   const HttpBodySink& sink) {
  std::optional<std::string> body = try_get(path, std::move(parameters), sink);
  if (!body) throw Error("GET {} returned status 404", path);
  return std::move(*body);
}

std::optional<ObservedReport> ResultClient::read_report(Epoch epoch, Listing listing,
                                                        bool keeps_json) {
  HttpParameters parameters = {{"epoch", std::to_string(epoch)}};
  if (listing != Listing::kNone) parameters.emplace_back("paths", "true");
  if (listing == Listing::kIncompletePaths) parameters.emplace_back("below", "1");
  std::optional<ReportParser> parser;
  std::string json;
  try_get("/v1/report", parameters, [&](std::string_view bytes) {
    if (!parser) parser.emplace(router_names_);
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

void ResultClient::read_rows(Epoch epoch, RowKind kind, const FlowRowHandler& handle_rows) {
  RowStreamDecoder decoder(handle_rows);
  get_body(kind == RowKind::kFlows ? "/v1/flows" : "/v1/records",
           {{"epoch", std::to_string(epoch)}, {"format", "binary"}},
           std::bind_front(&RowStreamDecoder::add_bytes, &decoder));
  decoder.check_end();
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

}  // namespace flowstitch
