#include "net/metrics_server.h"

#include <httplib.h>
#include <prometheus/text_serializer.h>

#include "base/error.h"

namespace flowstitch {
namespace {

constexpr size_t kThreadCount = 2;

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
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  server_->set_keep_alive_max_count(1);
  server_->set_payload_max_length(0);
  // The default, SO_REUSEPORT, would let two nodes share a port without an error.
  server_->set_socket_options([](int descriptor) {
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  // This handler runs before a request body is read, so no client can make the node buffer one.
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
  if (!server_->bind_to_port(address.host, address.port)) {
    throw Error("cannot listen on metrics address {}: {}", format_address(address),
                strerror(errno));
  }
  listener_ = std::async(std::launch::async, [this] { server_->listen_after_bind(); });
  // stop() has no effect until the listener runs.
  while (!server_->is_running() &&
         listener_.wait_for(std::chrono::milliseconds(1)) == std::future_status::timeout) {
  }
}

MetricsServer::~MetricsServer() { server_->stop(); }

}  // namespace flowstitch
