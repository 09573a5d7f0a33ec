#include "common/api/server.h"

#include <algorithm>
#include <atomic>

#include "common/api/json_text.h"
#include "common/base/concurrency_limiter.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/config/access_list.h"
#include "common/config/certificate.h"
#include "common/http/server.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxApiConnectionCount = 512;
constexpr int kMaxRunningHandlerCount = 128;
constexpr int kMaxBulkRequestCount = 64;

const HttpParameters kDefaultHeaders = {
    {"Cache-Control", "no-store"},
    {"Content-Security-Policy",
     "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
    {"Referrer-Policy", "no-referrer"},
    {"X-Content-Type-Options", "nosniff"}};

enum class Permission { kNone, kRead, kAdminister };

ApiResponse make_error_response(int status, std::string_view message) {
  ApiResponse response{.body = format_error_body(message), .status = status};
  if (status == kHttpUnauthorized) response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

int get_error_status(const std::exception& error) {
  if (dynamic_cast<const InputError*>(&error) != nullptr) return kHttpBadRequest;
  if (dynamic_cast<const UnavailableError*>(&error) != nullptr) return kHttpUnavailable;
  return kHttpInternalError;
}

// Runs before the body is read. Returns the error response if the request is refused.
std::optional<ApiResponse> find_refusal(const ApiRoute& route, Permission permission,
                                        const HttpExchange& exchange) {
  if (!route.is_public && permission == Permission::kNone) {
    return make_error_response(kHttpUnauthorized, "the API token is missing or wrong");
  }
  if (route.method == "GET") return std::nullopt;
  if (!route.is_read_only && permission != Permission::kAdminister) {
    return make_error_response(kHttpForbidden, "the API token is read-only");
  }
  if (!exchange.get_content_length() || !exchange.get_header("Content-Encoding").empty()) {
    return make_error_response(kHttpLengthRequired,
                               "the body needs a Content-Length and no encoding");
  }
  if (*exchange.get_content_length() > route.max_body_bytes) {
    return make_error_response(kHttpContentTooLarge,
                               fmt::format("the body exceeds {} bytes", route.max_body_bytes));
  }
  return std::nullopt;
}

ApiRequest read_request(const ApiRoute& route, HttpExchange& exchange) {
  ApiRequest request{.method = route.method,
                     .path = route.path,
                     .max_body_bytes = route.max_body_bytes,
                     .cancellation = exchange.get_cancellation()};
  if (route.is_public) return request;
  request.confirm_connection = std::bind_front(&HttpExchange::confirm_connection, &exchange);
  request.request_id = exchange.get_header(kRequestIdHeader);
  if (route.method != "GET") request.body = exchange.read_body();
  for (auto& [name, value] : parse_target_parameters(exchange.get_target())) {
    if (std::ranges::count(route.parameters, name, &ApiParameter::name) == 0) {
      throw InputError("{} has no parameter '{}'", route.path, name);
    }
    request.parameters.emplace(std::move(name), std::move(value));
  }
  return request;
}

}  // namespace

class ApiServer::Implementation {
 public:
  Implementation(const Address& address, const TlsFiles& tls, const std::string& token,
                 ApiRoutes routes)
      : operator_token_digest_(compute_digest(token)),
        access_(get_access_list_path(tls.authority_path)),
        routes_(std::move(routes)),
        server_({"API", address, kMaxApiConnectionCount, tls},
                std::bind_front(&Implementation::serve_request, this)) {}

  uint16_t get_port() const { return server_.get_port(); }

  void collect_metrics(Metrics& metrics) const {
    const std::lock_guard lock(mutex_);
    for (const auto& [status, count] : response_counts_) {
      metrics.push_back({"api_responses_total",
                         "HTTP API responses by status code",
                         static_cast<double>(count),
                         {{"status", std::to_string(status)}}});
    }
  }

 private:
  // Comparing digests reveals nothing about a token through timing.
  Permission find_permission(std::string_view authorization) {
    constexpr std::string_view kScheme = "Bearer ";
    if (!authorization.starts_with(kScheme)) return Permission::kNone;
    const std::string digest = compute_digest(authorization.substr(kScheme.size()));
    if (digest == operator_token_digest_) return Permission::kAdminister;
    const std::shared_ptr<const AccessList> list = access_.get_list();
    for (const auto& [name, token] : list->tokens) {
      if (token.digest != digest) continue;
      return token.is_administrative ? Permission::kAdminister : Permission::kRead;
    }
    return Permission::kNone;
  }

  // The slot is free again when the last copy of the result is destroyed.
  std::shared_ptr<void> acquire_bulk_slot() {
    const int request_count = ++bulk_request_count_;
    std::shared_ptr<void> slot(nullptr, [this](void*) { --bulk_request_count_; });
    if (request_count > kMaxBulkRequestCount) {
      throw UnavailableError("{} bulk requests are running already", kMaxBulkRequestCount);
    }
    return slot;
  }

  // `bulk_slot` must be held until the response has been sent.
  ApiResponse dispatch_request(HttpExchange& exchange, std::shared_ptr<void>& bulk_slot) {
    const Permission permission = find_permission(exchange.get_header("Authorization"));
    if (permission != Permission::kNone) exchange.mark_authenticated();
    const std::string_view method = exchange.get_method() == "HEAD" ? "GET" : exchange.get_method();
    const std::string_view path = get_target_path(exchange.get_target());
    const auto route = std::ranges::find_if(routes_, [&](const ApiRoute& candidate) {
      return candidate.method == method && candidate.path == path;
    });
    if (route == routes_.end()) {
      return make_error_response(kHttpNotFound,
                                 fmt::format("no route {} {}; see /v1/openapi.json", method, path));
    }
    if (auto refusal = find_refusal(*route, permission, exchange)) return *std::move(refusal);
    const ApiRequest request = read_request(*route, exchange);
    // Public routes do not wait, so that a busy collector still answers its clients' probes.
    if (route->is_public) return route->handle(request);
    if (route->is_bulk) bulk_slot = acquire_bulk_slot();
    const std::lock_guard handler_slot(handler_limiter_);
    return route->handle(request);
  }

  void count_response(int status) {
    const std::lock_guard lock(mutex_);
    ++response_counts_[status];
  }

  void send_result(HttpExchange& exchange, ApiResponse result) {
    HttpResponse response{result.status, kDefaultHeaders, std::move(result.body)};
    response.headers.emplace_back("Content-Type", result.content_type);
    response.headers.insert(response.headers.end(), result.headers.begin(), result.headers.end());
    if (result.write_body) {
      exchange.stream_response(response, result.write_body);
      return count_response(result.status);
    }
    count_response(result.status);
    exchange.send_response(response);
  }

  void serve_request(HttpExchange& exchange) {
    std::shared_ptr<void> bulk_slot;
    try {
      send_result(exchange, dispatch_request(exchange, bulk_slot));
    } catch (const std::exception& error) {
      if (exchange.has_started_response()) throw;
      const int status = get_error_status(error);
      if (status == kHttpInternalError) {
        if (exchange.get_cancellation().stop_requested()) throw;
        log_error("{} {} failed: {}", exchange.get_method(), get_target_path(exchange.get_target()),
                  error.what());
      }
      send_result(exchange, make_error_response(status, error.what()));
    }
  }

  const std::string operator_token_digest_;
  AccessListWatcher access_;
  const ApiRoutes routes_;
  std::atomic<int> bulk_request_count_ = 0;
  ConcurrencyLimiter handler_limiter_{kMaxRunningHandlerCount};
  mutable std::mutex mutex_;
  std::map<int, uint64_t> response_counts_;  // By status.
  HttpServer server_;                        // Last, because its threads use the other members.
};

ApiServer::ApiServer(const Address& address, const TlsFiles& tls, const std::string& token,
                     ApiRoutes routes)
    : implementation_(std::make_unique<Implementation>(address, tls, token, std::move(routes))) {}

ApiServer::~ApiServer() = default;

uint16_t ApiServer::get_port() const { return implementation_->get_port(); }

void ApiServer::collect_metrics(Metrics& metrics) const {
  implementation_->collect_metrics(metrics);
}

}  // namespace flowstitch
