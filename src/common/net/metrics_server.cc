#include "common/net/metrics_server.h"

#include <prometheus/text_serializer.h>

#include "common/http/server.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxMetricsConnectionCount = 32;

std::string format_metrics(const Metrics& metrics) {
  std::vector<prometheus::MetricFamily> families;
  for (const Metric& metric : metrics) {
    const std::string name = "flowstitch_" + metric.name;
    auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
    if (family == families.end()) {
      using enum prometheus::MetricType;
      family =
          families.insert(family, {name, metric.help, name.ends_with("_total") ? Counter : Gauge});
    }
    prometheus::ClientMetric& sample = family->metric.emplace_back();
    sample.counter.value = sample.gauge.value = metric.value;
    for (const auto& [label, value] : metric.labels) sample.label.push_back({label, value});
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace

MetricsServer::MetricsServer(const Address& address, const Source& source)
    : server_(
          std::make_unique<HttpServer>(HttpServerOptions{"metrics", kMaxMetricsConnectionCount})) {
  server_->set_pre_routing_handler([source](const auto& request, httplib::Response& response) {
    if (request.path != "/metrics" && request.path != "/healthz") {
      response.status = 404;
    } else if (const std::optional<Metrics> metrics = source()) {
      response.set_content(request.path == "/metrics" ? format_metrics(*metrics) : "ok\n",
                           "text/plain; version=0.0.4");
    } else {
      response.status = 503;
      response.set_content("the event loop does not respond\n", "text/plain");
    }
    return httplib::Server::HandlerResponse::Handled;
  });
  port_ = server_->start_listening(address);
}

MetricsServer::~MetricsServer() = default;

}  // namespace flowstitch
