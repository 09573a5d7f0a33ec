#include "common/api_client/client.h"

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

#include "common/api/json_text.h"
#include "common/base/cancellation.h"
#include "common/base/sleep.h"
#include "common/http/client.h"

namespace flowstitch {
namespace {

// A paused collector's kernel accepts connections and requests, so only the timeout of a probe
// reveals it. The first round passes over it quickly; the second allows for slow hosts and
// networks.
constexpr int64_t kShortProbeTimeoutUs = 600 * kMillisecondUs;
constexpr int64_t kLongProbeTimeoutUs = 5 * kSecondUs;
constexpr int64_t kReadTimeoutUs = 600 * kSecondUs;  // An aggregation is silent until it ends.
// Plus the duration of a handshake, this is the timeout during the first attempt of a GET. A false
// alarm then only repeats a request that has just begun. See journal/quorum-snapshots.md.
constexpr int64_t kFirstAttemptMarginUs = 250 * kMillisecondUs;
constexpr std::chrono::milliseconds kProbeInterval{150};

// Tells a slow answer from a paused collector, by probing it on a second connection until `stop` is
// requested. The more work an abort would discard, the longer the timeout.
void abort_if_unresponsive(const std::stop_token& stop, const HttpClientOptions& options,
                           const std::atomic<int64_t>& min_timeout_us, HttpClient& client) {
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  if (!sleep_unless_stopped(stop, kProbeInterval)) return;
  try {
    HttpClient prober(options);
    const std::stop_callback abort_probe(stop, [&] { prober.abort_requests(); });
    do {
      const int64_t elapsed_us = read_clock_us(CLOCK_MONOTONIC) - start_us;
      prober.probe_connection(
          kProbePath, std::clamp(elapsed_us / 2, min_timeout_us.load(), kLongProbeTimeoutUs));
    } while (sleep_unless_stopped(stop, kProbeInterval));
  } catch (const Error&) {
    if (!stop.stop_requested()) client.abort_requests();
  }
}

// Aborts `client` if the request is cancelled or the collector stops answering.
HttpResponse send_monitored_request(HttpClient& client, const HttpClientOptions& options,
                                    int64_t probe_timeout_us, const ApiRequest& request,
                                    const ByteSink& sink) {
  const std::stop_callback abort_on_cancellation(request.cancellation,
                                                 [&] { client.abort_requests(); });
  std::atomic<int64_t> min_timeout_us = probe_timeout_us;
  std::jthread prober(abort_if_unresponsive, std::cref(options), std::cref(min_timeout_us),
                      std::ref(client));
  const auto receive_bytes = [&](std::string_view bytes) {
    // No failover is possible any more, so a caller that cannot resume must wait.
    if (!request.is_resumable) prober.request_stop();
    min_timeout_us = kLongProbeTimeoutUs;
    sink(bytes);
  };
  return client.send_request({.method = request.method,
                              .path = request.path,
                              .parameters = {request.parameters.begin(), request.parameters.end()},
                              .body = request.body},
                             receive_bytes);
}

std::vector<HttpClientOptions> list_client_options(const std::vector<Address>& addresses,
                                                   const std::string& authority_path,
                                                   const std::string& token) {
  std::vector<HttpClientOptions> options;
  for (const Address& address : addresses) {
    options.push_back({.address = address,
                       .tls = {.authority_path = authority_path},
                       .bearer_token = token,
                       .read_timeout_us = kReadTimeoutUs});
  }
  return options;
}

}  // namespace

ApiClient::ApiClient(const std::vector<Address>& addresses, const std::string& authority_path,
                     const std::string& token)
    : pool_(list_client_options(addresses, authority_path, token)) {}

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
  ConnectionPool::Failures failures;
  bool fails_over_early = request.method == "GET" && pool_.get_collector_count() > 1;
  for (const int64_t timeout_us : {kShortProbeTimeoutUs, kLongProbeTimeoutUs}) {
    failures.clear();
    while (const auto connection =
               pool_.take_connection(failures, timeout_us, request.cancellation)) {
      const int64_t probe_timeout_us =
          std::exchange(fails_over_early, false)
              ? std::min(kFirstAttemptMarginUs + connection->handshake_us, timeout_us)
              : timeout_us;
      try {
        return send_request(*connection, probe_timeout_us, request, tracking_sink);
      } catch (const UnavailableError& error) {
        if (has_received_bytes) throw InterruptedResponseError("{}", error.what());
        failures[connection->collector_index] = error.what();
      }
    }
    check_not_cancelled(request.cancellation);
  }
  std::string causes;
  for (const auto& [collector_index, message] : failures) causes += "\n  " + message;
  throw UnavailableError("no collector answered {}:{}", request.path, causes);
}

std::string ApiClient::fetch(const ApiRequest& request) const {
  std::string body;
  stream(request, [&](std::string_view bytes) { body += bytes; });
  return body;
}

void ApiClient::send_request(ConnectionPool::Connection connection, int64_t probe_timeout_us,
                             const ApiRequest& request, const ByteSink& sink) const {
  const HttpClientOptions& options = pool_.get_options(connection.collector_index);
  const Address& address = options.address;
  const HttpResponse response =
      send_monitored_request(*connection.client, options, probe_timeout_us, request, sink);
  pool_.keep_connection(std::move(connection), response.status == kHttpOk);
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
