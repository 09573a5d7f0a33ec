#include "common/api_client/client.h"

#include <algorithm>
#include <atomic>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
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
// An aggregation is silent until it ends, so ProbeOptions::stall_timeout_us is the usual limit.
constexpr int64_t kReadTimeoutUs = 7 * 86'400 * kSecondUs;
constexpr int64_t kProgressIntervalUs = kSecondUs;
// Plus the duration of a handshake, this is the timeout during the first attempt of a GET. A false
// alarm then only repeats a request that has just begun. See journal/quorum-snapshots.md.
constexpr int64_t kFirstAttemptMarginUs = 250 * kMillisecondUs;
constexpr std::chrono::milliseconds kProbeInterval{150};

constexpr std::string_view kStalledDiskState = "\"disk_stalled\"";  // In the body of kProbePath.

class ServerFailureError : public Error {
 public:
  using Error::Error;
};

// What the thread that probes a collector knows of the request.
struct RequestState {
  const ProbeOptions probe;
  const ApiRequest& request;
  const std::string request_id = fmt::format("{:x}{:x}", std::random_device()(), read_clock_us());
  std::atomic<bool> has_received_bytes = false;
  std::atomic<int64_t> wait_start_us = INT64_MAX;  // INT64_MAX while the sink runs; monotonic.
  std::string abort_cause;  // Written by that thread, and read after it has ended.
};

// Follows the progress of a request that takes long.
class ProgressPoller {
 public:
  ProgressPoller(const RequestState& state, int64_t start_us)
      : state_(state), poll_us_(start_us), advance_us_(start_us) {}

  // A collector of release 0.6.0 answers with status 404. Throws Error.
  void poll_if_due(HttpClient& prober) {
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (now_us - poll_us_ < kProgressIntervalUs) return;
    poll_us_ = now_us;
    const HttpResponse response = prober.send_timed_request(
        {.path = kProgressPath, .parameters = {{kRequestIdParameter, state_.request_id}}},
        kLongProbeTimeoutUs);
    const auto body = nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false);
    if (!body.contains("step_count") || !body["step_count"].is_number_unsigned()) return;
    const RequestProgress progress{body["step_count"], body.value("pass", uint64_t{0}),
                                   body.value("share", 0.0)};
    if (progress.step_count <= step_count_) return;
    step_count_ = progress.step_count;
    advance_us_ = now_us;
    state_.request.handle_progress(progress);
  }

  bool has_stalled() const {
    const int64_t wait_start_us = state_.has_received_bytes ? state_.wait_start_us.load() : 0;
    return read_clock_us(CLOCK_MONOTONIC) - std::max(advance_us_, wait_start_us) >
           state_.probe.stall_timeout_us;
  }

 private:
  const RequestState& state_;
  int64_t poll_us_;
  int64_t advance_us_;
  uint64_t step_count_ = 0;
};

// Probes until `stop` is requested or the request has stalled. The more work an abort would
// discard, the longer the timeout. Throws Error if a probe fails.
void probe_until_stopped(const std::stop_token& stop, HttpClient& prober, int64_t start_us,
                         const RequestState& progress, ProgressPoller& poller) {
  do {
    const int64_t min_timeout_us =
        progress.has_received_bytes ? kLongProbeTimeoutUs : progress.probe.timeout_us;
    const int64_t elapsed_us = read_clock_us(CLOCK_MONOTONIC) - start_us;
    const std::string health = prober.probe_connection(
        kProbePath, std::clamp(elapsed_us / 2, min_timeout_us, kLongProbeTimeoutUs));
    if (progress.probe.avoids_stalled_disk && !progress.has_received_bytes &&
        health.find(kStalledDiskState) != std::string::npos) {
      throw UnavailableError("the collector's disk has stalled");
    }
    try {
      poller.poll_if_due(prober);
    } catch (const std::exception&) {
      continue;  // A busy collector may delay it. The next probe shows whether it is paused.
    }
  } while (!poller.has_stalled() && sleep_unless_stopped(stop, kProbeInterval));
}

// An abort is final for a response that has begun and cannot resume, so it also needs a reader that
// has waited in vain. The second probe rules out that this process was the one that was stopped.
bool is_abort_justified(HttpClient& prober, const RequestState& progress) {
  if (progress.request.is_resumable || !progress.has_received_bytes) return true;
  try {
    prober.probe_connection(kProbePath, kShortProbeTimeoutUs);
    return false;
  } catch (const Error&) {
    return read_clock_us(CLOCK_MONOTONIC) - progress.wait_start_us >= kLongProbeTimeoutUs;
  }
}

// Tells a slow answer from a paused collector, by probing it on a second connection.
void abort_if_unresponsive(const std::stop_token& stop, const HttpClientOptions& options,
                           RequestState& progress, HttpClient& client) {
  const int64_t start_us = read_clock_us(CLOCK_MONOTONIC);
  ProgressPoller poller(progress, start_us);
  const auto abort_request = [&](std::string cause) {
    progress.abort_cause = std::move(cause);
    client.abort_requests();
  };
  std::optional<HttpClient> prober;
  while (sleep_unless_stopped(stop, kProbeInterval)) {
    if (poller.has_stalled())
      return abort_request(fmt::format("{} s without progress",
                                       convert_to_seconds(progress.probe.stall_timeout_us)));
    try {
      if (!prober) prober.emplace(options);
    } catch (const Error&) {
      continue;  // The TLS files are being replaced, which says nothing about the collector.
    }
    const std::stop_callback abort_probe(stop, [&] { prober->abort_requests(); });
    try {
      probe_until_stopped(stop, *prober, start_us, progress, poller);
    } catch (const Error& error) {
      if (is_abort_justified(*prober, progress) && !stop.stop_requested())
        return abort_request(fmt::format("a failed probe: {}", error.what()));
    }
  }
}

// Aborts `client` if the request is cancelled or the collector stops answering.
HttpResponse send_monitored_request(HttpClient& client, const HttpClientOptions& options,
                                    const ProbeOptions& probe, const ApiRequest& request,
                                    const ByteSink& sink) {
  const std::stop_callback abort_on_cancellation(request.cancellation,
                                                 [&] { client.abort_requests(); });
  RequestState progress{probe, request};
  std::jthread prober(abort_if_unresponsive, std::cref(options), std::ref(progress),
                      std::ref(client));
  const auto receive_bytes = [&](std::string_view bytes) {
    progress.has_received_bytes = true;
    progress.wait_start_us = INT64_MAX;
    sink(bytes);
    progress.wait_start_us = read_clock_us(CLOCK_MONOTONIC);
  };
  try {
    return client.send_request(
        {.method = request.method,
         .path = request.path,
         .parameters = {request.parameters.begin(), request.parameters.end()},
         .body = request.body,
         .headers = {{kRequestIdHeader, progress.request_id}}},
        receive_bytes);
  } catch (const UnavailableError& error) {
    prober.request_stop();
    prober.join();
    if (progress.abort_cause.empty()) throw;
    throw UnavailableError("{} after {}", error.what(), progress.abort_cause);
  }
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
                     const std::string& token, int64_t stall_timeout_us)
    : pool_(list_client_options(addresses, authority_path, token)),
      stall_timeout_us_(stall_timeout_us) {}

void ApiClient::stream(const ApiRequest& request, const ByteSink& sink) const {
  if (request.body.size() > request.max_body_bytes) {
    throw InputError("the request has {} bytes, and the limit is {}", request.body.size(),
                     request.max_body_bytes);
  }
  bool has_received_bytes = false;
  const ByteSink tracking_sink = [&](std::string_view bytes) {
    has_received_bytes = true;
    sink(bytes);
  };
  const size_t collector_count = pool_.get_collector_count();
  ConnectionPool::Failures failures;
  ConnectionPool::Failures final_failures;  // The second round would only repeat these.
  std::vector<std::string> token_refusals;
  bool fails_over_early = request.method == "GET" && collector_count > 1;
  for (const int64_t timeout_us : {kShortProbeTimeoutUs, kLongProbeTimeoutUs}) {
    failures = final_failures;
    while (const auto connection =
               pool_.take_connection(failures, timeout_us, request.cancellation)) {
      const size_t index = connection->collector_index;
      // All disks may be slow, so the last collector is awaited.
      const bool is_last_attempt = failures.size() + 1 == collector_count &&
                                   (timeout_us == kLongProbeTimeoutUs || collector_count == 1);
      const ProbeOptions probe{
          std::exchange(fails_over_early, false)
              ? std::min(kFirstAttemptMarginUs + connection->handshake_us, timeout_us)
              : timeout_us,
          /*avoids_stalled_disk=*/!is_last_attempt, stall_timeout_us_};
      try {
        return send_request(*connection, probe, request, tracking_sink);
      } catch (const UnavailableError& error) {
        if (has_received_bytes) throw InterruptedResponseError("{}", error.what());
        failures[index] = error.what();
      } catch (const TokenRefusedError& error) {
        token_refusals.emplace_back(error.what());
        if (has_received_bytes || 2 * token_refusals.size() > collector_count) throw;
        failures[index] = final_failures[index] =
            fmt::format("{}: {}", format_address(pool_.get_options(index).address), error.what());
      } catch (const ServerFailureError& error) {
        failures[index] = final_failures[index] = error.what();
        if (has_received_bytes || final_failures.size() == collector_count) throw;
      }
    }
    check_not_cancelled(request.cancellation);
  }
  if (!token_refusals.empty() && 2 * token_refusals.size() >= collector_count) {
    throw TokenRefusedError("{}", token_refusals.front());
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

void ApiClient::send_request(ConnectionPool::Connection connection, const ProbeOptions& probe,
                             const ApiRequest& request, const ByteSink& sink) const {
  const HttpClientOptions& options = pool_.get_options(connection.collector_index);
  const Address& address = options.address;
  const HttpResponse response =
      send_monitored_request(*connection.client, options, probe, request, sink);
  pool_.keep_connection(std::move(connection), response.status == kHttpOk);
  if (response.status == kHttpOk) return;
  const std::string message = parse_error_body(response.body);
  // During an upgrade, other collectors may have the route.
  const bool lacks_route = response.status == kHttpNotFound && message.starts_with("no route ");
  if (response.status == kHttpInternalError || lacks_route) {
    throw ServerFailureError("{} (status {} from {})", message, response.status,
                             format_address(address));
  }
  switch (response.status) {
    case kHttpUnauthorized:
      throw TokenRefusedError("{}", message);
    case kHttpBadRequest:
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
