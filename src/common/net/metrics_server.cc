#include "common/net/metrics_server.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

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

HttpResponse make_metrics_response(std::string_view path, const MetricsServer::Source& source) {
  const HttpParameters headers = {{"Content-Type", "text/plain; version=0.0.4"}};
  if (path != "/metrics" && path != "/healthz") return {404};
  const std::optional<Metrics> metrics = source();
  if (!metrics) return {503, headers, "the event loop does not respond\n"};
  return {200, headers, path == "/metrics" ? format_metrics(*metrics) : "ok\n"};
}

}  // namespace

MetricsServer::MetricsServer(const Address& address, const Source& source)
    : server_({"metrics", address, kMaxMetricsConnectionCount}, [source](HttpExchange& exchange) {
        exchange.send_response(
            make_metrics_response(get_target_path(exchange.get_target()), source));
      }) {}

}  // namespace flowstitch
