#include "common/api/server.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <condition_variable>

#include "common/api/json_text.h"
#include "common/base/error.h"
#include "common/base/log.h"
#include "common/http/server.h"

namespace flowstitch {
namespace {

constexpr size_t kMaxApiConnectionCount = 512;
constexpr int kMaxRunningHandlerCount = 64;
constexpr int kMaxBulkRequestCount = 24;

const httplib::Headers kDefaultHeaders = {
    {"Cache-Control", "no-store"},
    {"Content-Security-Policy",
     "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"},
    {"Referrer-Policy", "no-referrer"},
    {"X-Content-Type-Options", "nosniff"}};

void set_error(httplib::Response& response, int status, std::string_view message) {
  response.status = status;
  response.set_content(format_error_body(message), "application/json");
}

}  // namespace

class ApiServer::Implementation {
 public:
  Implementation(const Address& address, const TlsFiles& tls, const std::string& token,
                 ApiRoutes routes)
      : authorization_("Bearer " + token),
        routes_(std::move(routes)),
        server_({"API", kMaxApiConnectionCount, tls,
                 std::bind_front(&Implementation::is_authorized, this)}) {
    server_.set_default_headers(kDefaultHeaders);
    register_handlers();
    port_ = server_.start_listening(address);
  }

  uint16_t get_port() const { return port_; }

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
  void register_handlers() {
    using HandlerResponse = HttpServer::HandlerResponse;
    server_.set_pre_routing_handler([this](const auto& request, httplib::Response& response) {
      if (admit_request(request, response)) return HandlerResponse::Unhandled;
      response.set_header("Connection", "close");  // The request's body has not been read.
      return HandlerResponse::Handled;
    });
    for (const ApiRoute& route : routes_) {
      const HttpServer::Handler handler = [this, &route](const auto& request, auto& response) {
        serve_request(route, request, response);
      };
      if (route.method == "GET") server_.Get(route.path, handler);
      if (route.method == "POST") server_.Post(route.path, handler);
      if (route.method == "PUT") server_.Put(route.path, handler);
      if (route.method == "DELETE") server_.Delete(route.path, handler);
    }
    server_.set_logger([this](const httplib::Request&, const httplib::Response& response) {
      const std::lock_guard lock(mutex_);
      ++response_counts_[response.status];
    });
  }

  // Runs before the body is read. Sets an error response unless it returns true.
  bool admit_request(const httplib::Request& request, httplib::Response& response) const {
    const std::string method = request.method == "HEAD" ? "GET" : request.method;
    const auto route = std::ranges::find_if(routes_, [&](const ApiRoute& candidate) {
      return candidate.method == method && candidate.path == request.path;
    });
    if (route == routes_.end()) {
      set_error(response, kHttpNotFound,
                fmt::format("no route {} {}; see /v1/openapi.json", method, request.path));
    } else if (!route->is_public && !is_authorized(request)) {
      response.set_header("WWW-Authenticate", "Bearer");
      set_error(response, kHttpUnauthorized, "the API token is missing or wrong");
    } else if (request.has_header("Transfer-Encoding") || request.has_header("Content-Encoding") ||
               (method.starts_with('P') && !request.has_header("Content-Length"))) {
      set_error(response, kHttpLengthRequired, "the body needs a Content-Length and no encoding");
    } else if (request.get_header_value<uint64_t>("Content-Length") > kMaxRequestBodyBytes) {
      set_error(response, kHttpContentTooLarge,
                fmt::format("the body exceeds {} bytes", kMaxRequestBodyBytes));
    } else {
      return true;
    }
    return false;
  }

  bool is_authorized(const httplib::Request& request) const {
    const std::string header = request.get_header_value("Authorization");
    return header.size() == authorization_.size() &&
           CRYPTO_memcmp(header.data(), authorization_.data(), header.size()) == 0;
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

  // Public routes do not wait, so that a busy collector still answers its clients' probes.
  ApiResponse run_handler(const ApiRoute& route, const ApiRequest& request) {
    std::unique_lock lock(mutex_);
    handler_ended_.wait(
        lock, [&] { return route.is_public || running_handler_count_ < kMaxRunningHandlerCount; });
    ++running_handler_count_;
    lock.unlock();
    const absl::Cleanup release_slot = [&] {
      lock.lock();
      --running_handler_count_;
      handler_ended_.notify_one();
    };
    return route.handle(request);
  }

  void serve_request(const ApiRoute& route, const httplib::Request& request,
                     httplib::Response& response) {
    try {
      for (const auto& [name, value] : request.params) {
        if (std::ranges::count(route.parameters, name, &ApiParameter::name) == 0) {
          throw InputError("{} has no parameter '{}'", route.path, name);
        }
      }
      const auto slot = route.is_bulk ? acquire_bulk_slot() : nullptr;
      set_response(run_handler(route, {route.method, route.path, request.params, request.body}),
                   slot, response);
    } catch (const InputError& error) {
      set_error(response, kHttpBadRequest, error.what());
    } catch (const UnavailableError& error) {
      set_error(response, kHttpUnavailable, error.what());
    } catch (const std::exception& error) {
      log_error("{} {} failed: {}", route.method, route.path, error.what());
      set_error(response, kHttpInternalError, error.what());
    }
  }

  static void set_response(ApiResponse result, const std::shared_ptr<void>& slot,
                           httplib::Response& response) {
    response.status = result.status;
    for (const auto& [name, value] : result.headers) response.set_header(name, value);
    if (!result.write_body) {
      response.set_header("Content-Type", result.content_type);
      response.body = std::move(result.body);
      return;
    }
    response.set_chunked_content_provider(
        result.content_type,
        [slot, write_body = std::move(result.write_body)](size_t, httplib::DataSink& sink) {
          try {
            write_body([&](std::string_view bytes) {
              // An empty chunk would end the body.
              if (!bytes.empty() && !sink.write(bytes.data(), bytes.size())) {
                throw Error("the client has disconnected");
              }
            });
          } catch (const std::exception& error) {
            log_warning("aborted a streamed response: {}", error.what());
            return false;
          }
          sink.done();
          return true;
        });
  }

  const std::string authorization_;
  const ApiRoutes routes_;
  uint16_t port_ = 0;
  std::atomic<int> bulk_request_count_ = 0;
  mutable std::mutex mutex_;
  std::map<int, uint64_t> response_counts_;  // By status.
  int running_handler_count_ = 0;
  std::condition_variable handler_ended_;
  HttpServer server_;  // Last, because its threads use the other members.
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
