#include "common/api_client/client.h"

#include <thread>

#include "common/api/json_text.h"
#include "common/base/error.h"
#include "common/base/sleep.h"
#include "common/http/client.h"

namespace flowstitch {
namespace {

// A paused collector's kernel accepts connections, so only a timeout of the TLS handshake reveals
// it. The first round passes over it quickly; the second allows for slow hosts and networks.
constexpr int64_t kConnectTimeoutsUs[] = {500 * kMillisecondUs, 5 * kSecondUs};
constexpr int64_t kReadTimeoutUs = 600 * kSecondUs;  // An aggregation is silent until it ends.
constexpr std::chrono::seconds kProbeInterval{2};
constexpr int64_t kProbeTimeoutPerConnectTimeout = 10;
constexpr const char* kProbePath = "/healthz";
// The consecutive requests of one query need only one probe.
constexpr int64_t kMaxUnprobedIdleUs = 5 * kMillisecondUs;
constexpr size_t kMaxIdleConnectionCount = 4;  // Per collector.

// Tells a slow answer from a collector that was paused after the handshake, by probing it on a
// second connection until `stop` is requested.
void abort_if_unresponsive(const std::stop_token& stop, HttpClientOptions options,
                           HttpClient& client) {
  options.connect_timeout_us *= kProbeTimeoutPerConnectTimeout;
  options.read_timeout_us = options.connect_timeout_us;
  while (sleep_unless_stopped(stop, kProbeInterval)) {
    try {
      HttpClient(options).send_request({.path = kProbePath});
    } catch (const Error&) {
      if (!stop.stop_requested()) client.abort_requests();
      return;
    }
  }
}

// Aborts `client` if the request is cancelled or the collector stops answering.
HttpResponse send_monitored_request(HttpClient& client, const HttpClientOptions& options,
                                    const ApiRequest& request, const ByteSink& sink) {
  const std::stop_callback abort_on_cancellation(request.cancellation,
                                                 [&] { client.abort_requests(); });
  std::jthread prober(abort_if_unresponsive, options, std::ref(client));
  const auto receive_bytes = [&](std::string_view bytes) {
    // No failover is possible any more, so a caller that cannot resume must wait.
    if (!request.is_resumable) prober.request_stop();
    sink(bytes);
  };
  return client.send_request({.method = request.method,
                              .path = request.path,
                              .parameters = {request.parameters.begin(), request.parameters.end()},
                              .body = request.body},
                             receive_bytes);
}

}  // namespace

void ApiClient::stream(const ApiRequest& request, const ByteSink& sink) const {
  if (request.body.size() > kMaxRequestBodyBytes) {
    throw InputError("the request has {} bytes, and the limit is {}", request.body.size(),
                     kMaxRequestBodyBytes);
  }
  bool has_received_bytes = false;
  const ByteSink tracking_sink = [&](std::string_view bytes) {
    has_received_bytes = true;
    sink(bytes);
  };
  const size_t first_index = preferred_index_;
  std::string failures;
  for (const int64_t connect_timeout_us : kConnectTimeoutsUs) {
    failures.clear();
    for (size_t offset = 0; offset < addresses_.size(); ++offset) {
      const size_t index = (first_index + offset) % addresses_.size();
      try {
        send_request(index, connect_timeout_us, request, tracking_sink);
        preferred_index_ = index;
        return;
      } catch (const UnavailableError& error) {
        if (has_received_bytes || request.cancellation.stop_requested()) throw;
        failures += fmt::format("\n  {}", error.what());
      }
    }
  }
  throw UnavailableError("no collector answered {}:{}", request.path, failures);
}

std::string ApiClient::fetch(const ApiRequest& request) const {
  std::string body;
  stream(request, [&](std::string_view bytes) { body += bytes; });
  return body;
}

// The probe reveals a paused collector as early as a handshake would, at a fraction of its cost.
std::shared_ptr<HttpClient> ApiClient::take_connection(size_t address_index,
                                                       const HttpClientOptions& options) const {
  IdleClient newest;
  {
    const std::lock_guard lock(mutex_);
    auto& clients = idle_clients_[address_index];
    std::erase_if(clients,
                  [](const IdleClient& idle) { return !idle.client->has_open_connection(); });
    if (!clients.empty()) {
      newest = std::move(clients.back());
      clients.pop_back();
    }
  }
  const auto& [client, response_time_us] = newest;
  if (!client) return std::make_shared<HttpClient>(options);
  try {
    client->check_key_not_revoked();
    if (read_clock_us(CLOCK_MONOTONIC) - response_time_us > kMaxUnprobedIdleUs) {
      client->probe_connection(kProbePath);
    }
  } catch (const UnavailableError&) {
    const std::lock_guard lock(mutex_);
    idle_clients_.erase(address_index);  // The next attempt opens a new connection.
    throw;
  }
  return client;
}

void ApiClient::keep_connection(size_t address_index, std::shared_ptr<HttpClient> client) const {
  const std::lock_guard lock(mutex_);
  auto& clients = idle_clients_[address_index];
  if (client->has_open_connection() && clients.size() < kMaxIdleConnectionCount) {
    clients.push_back({std::move(client), read_clock_us(CLOCK_MONOTONIC)});
  }
}

void ApiClient::send_request(size_t address_index, int64_t connect_timeout_us,
                             const ApiRequest& request, const ByteSink& sink) const {
  const Address& address = addresses_[address_index];
  const HttpClientOptions options{.address = address,
                                  .tls = {.authority_path = authority_path_},
                                  .bearer_token = token_,
                                  .connect_timeout_us = connect_timeout_us,
                                  .read_timeout_us = kReadTimeoutUs};
  std::shared_ptr<HttpClient> client = take_connection(address_index, options);
  const HttpResponse response = send_monitored_request(*client, options, request, sink);
  keep_connection(address_index, std::move(client));
  if (response.status == kHttpOk) return;
  const std::string message = parse_error_body(response.body);
  switch (response.status) {
    case kHttpBadRequest:
    case kHttpUnauthorized:
    case kHttpForbidden:
    case kHttpContentTooLarge:
      throw InputError("{}", message);
    case kHttpUnavailable:
      throw UnavailableError("{}: {}", format_address(address), message);
    default:
      throw Error("{} (status {} from {})", message, response.status, format_address(address));
  }
}

}  // namespace flowstitch
