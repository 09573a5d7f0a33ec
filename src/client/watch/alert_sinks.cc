#include "client/watch/alert_sinks.h"

#include <httplib.h>

#include <boost/url.hpp>
#include <memory>

#include "client/follow/output_file.h"
#include "common/api/json_text.h"
#include "common/api/route.h"
#include "common/api/time_range.h"

namespace flowstitch::client {
namespace {

constexpr std::chrono::seconds kConnectTimeout{3};
constexpr std::chrono::seconds kResponseTimeout{10};
constexpr int kHttpUnprocessableContent = 422;

struct SinkResponse {
  int status = 0;
  bool has_location = false;
  std::string body;  // Its beginning.
};

// Only the status matters, so an endless body takes neither memory nor time. Throws
// UnavailableError.
SinkResponse post_request(httplib::ClientImpl& client, httplib::Request request,
                          const std::string& name) {
  constexpr size_t kMaxBodyBytes = 4096;
  SinkResponse response;
  std::chrono::steady_clock::time_point deadline;
  request.response_handler = [&](const httplib::Response& header) {
    response = {header.status, header.has_header("Location")};
    deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
    return true;
  };
  request.content_receiver = [&](const char* bytes, size_t size, uint64_t, uint64_t) {
    response.body.append(bytes, size);
    return response.body.size() < kMaxBodyBytes && std::chrono::steady_clock::now() < deadline;
  };
  const httplib::Result result = client.send(request);
  if (result) response.status = result->status;  // Status 204 reaches no handler.
  if (response.status == 0) {
    throw UnavailableError("cannot reach {}: {}", name, httplib::to_string(result.error()));
  }
  return response;
}

// Returns a function that posts JSON to `url_text`, with `path_suffix` after its path.
std::function<void(const Alert&)> make_json_poster(const std::string& name,
                                                   const std::string& url_text,
                                                   const std::string& path_suffix) {
  const auto parsed = boost::urls::parse_uri(url_text);
  // The URL may hold a secret, so messages name only the sink.
  if (!parsed || (parsed->scheme() != "http" && parsed->scheme() != "https") ||
      parsed->host().empty() || (parsed->has_port() && parsed->port_number() == 0)) {
    throw InputError("the URL of {} is not http://HOST[:PORT][/PATH] or https://...", name);
  }
  boost::urls::url url = *parsed;
  std::string path(url.encoded_path());
  if (!path.ends_with(path_suffix)) {
    if (path.ends_with('/')) path.pop_back();
    path += path_suffix;
  }
  url.set_encoded_path(path.empty() ? "/" : path);
  const bool uses_tls = url.scheme() == "https";
  const int port = url.has_port() ? url.port_number() : uses_tls ? 443 : 80;
  const std::shared_ptr<httplib::ClientImpl> client =
      uses_tls ? std::make_shared<httplib::SSLClient>(url.host_address(), port)
               : std::make_shared<httplib::ClientImpl>(url.host_address(), port);
  client->set_connection_timeout(kConnectTimeout);
  client->set_read_timeout(kResponseTimeout);
  client->set_write_timeout(kResponseTimeout);
  client->set_url_encode(false);
  if (url.has_userinfo()) client->set_basic_auth(url.user(), url.password());
  return [client, name, target = std::string(url.encoded_target())](const Alert& body) {
    httplib::Request request;
    request.method = "POST";
    request.path = target;
    request.body = format_json(body);
    request.set_header("Content-Type", "application/json");
    const auto [status, has_location, text] = post_request(*client, std::move(request), name);
    if (status / 100 == kHttpOk / 100) return;
    if (status == kHttpBadRequest || status == kHttpContentTooLarge ||
        status == kHttpUnprocessableContent) {
      throw InputError("{} refuses alerts with status {}: {:.200}", name, status,
                       format_json_string(text));
    }
    // A redirect is not followed, because it would pass the password and the alerts to any host.
    throw UnavailableError("{} answers with status {}{}", name, status,
                           has_location ? ", so configure the final URL" : "");
  };
}

Alert convert_values_to_text(Alert object) {
  for (Alert& value : object) {
    if (!value.is_string()) value = value.is_null() ? "" : format_json(value);
  }
  return object;
}

// The labels identify an alert, so a hit in the next epoch continues that of this one. An alert
// without `endsAt` ends after the receiver's resolve_timeout.
Alert convert_for_alertmanager(Alert alert) {
  const bool is_threshold = alert.contains("since_us");
  Alert labels = {{"alertname", alert.at("rule")},
                  {"kind", is_threshold ? Alert("threshold") : alert.at("kind")}};
  if (!alert.at("prefix").is_null()) labels["prefix"] = alert.at("prefix");
  if (alert.contains("match")) {
    const Alert match = alert.at("match");
    labels.update(get_match_key(match));
    alert.erase("match");
    alert.update(match);
  }
  Alert result = {{"labels", convert_values_to_text(labels)}};
  if (is_threshold) result["startsAt"] = format_time(alert.at("since_us"));
  if (alert.at("kind") == "resolved") result["endsAt"] = format_time(alert.at("time_us"));
  for (const auto& label : labels.items()) alert.erase(label.key());
  result["annotations"] = convert_values_to_text(std::move(alert));
  return result;
}

}  // namespace

AlertSink make_standard_output_sink() {
  const auto output = std::make_shared<OutputFile>("-");
  output->end_last_line(/*must_remove=*/false);
  return {"stdout", [output](const Alerts& alerts) {
            std::string lines;
            for (const Alert& alert : alerts) lines += format_json(alert) + '\n';
            output->append_bytes(lines);
            output->sync_file();
          }};
}

AlertSink make_webhook_sink(const std::string& url, size_t number) {
  const std::string name = fmt::format("webhook-{}", number);
  return {name, [post_json = make_json_poster(name, url, "")](const Alerts& alerts) {
            post_json({{"alerts", alerts}});
          }};
}

AlertSink make_alertmanager_sink(const std::string& url, size_t number) {
  const std::string name = fmt::format("alertmanager-{}", number);
  return {name,
          [post_json = make_json_poster(name, url, "/api/v2/alerts")](const Alerts& alerts) {
            Alert body = Alert::array();
            for (const Alert& alert : alerts) body.push_back(convert_for_alertmanager(alert));
            post_json(body);
          },
          /*needs_refresh=*/true};
}

}  // namespace flowstitch::client
