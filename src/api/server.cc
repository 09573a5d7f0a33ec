#include "api/server.h"

#include <httplib.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "api/json_text.h"
#include "base/error.h"
#include "base/log.h"

namespace flowstitch {
namespace {

constexpr size_t kThreadCount = 64;  // Each open connection occupies one.
constexpr int kMaxBulkRequestCount = 24;
constexpr size_t kMaxRequestsPerConnection = 10'000;
constexpr time_t kKeepAliveSeconds = 2;
constexpr time_t kWriteTimeoutSeconds = 300;  // A client may pipe its output into a slow program.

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

// The library would compress responses with Brotli at its slowest level, which takes a core for
// about 1 MB/s, and would apply byte ranges to streams. It has no option against either.
void remove_negotiation_headers(const httplib::Request& request) {
  auto& mutable_request = const_cast<httplib::Request&>(request);
  mutable_request.headers.erase("Accept-Encoding");
  mutable_request.headers.erase("Content-Type");  // A form's body would become parameters.
  mutable_request.ranges.clear();
}

// The library buffers a request's line and headers without a limit, before any token check. One
// thread serves a connection from start to end, so the connection's allowance is thread-local.
constexpr int64_t kMaxHeaderBytes = 64 << 10;
thread_local int64_t allowed_input_bytes = 0;

void reset_input_allowance(const SSL* /*connection*/, int event, int /*value*/) {
  if ((event & SSL_CB_HANDSHAKE_START) != 0) allowed_input_bytes = kMaxHeaderBytes;
}

void count_input_record(int is_output, int /*version*/, int content_type, const void* bytes,
                        size_t size, SSL* connection, void* /*argument*/) {
  if (is_output != 0 || content_type != SSL3_RT_HEADER || size != SSL3_RT_HEADER_LENGTH) return;
  const auto* header = static_cast<const uint8_t*>(bytes);  // Ends with the record's length.
  allowed_input_bytes -= header[size - 2] << 8 | header[size - 1];
  if (allowed_input_bytes < 0) shutdown(SSL_get_fd(connection), SHUT_RDWR);
}

}  // namespace

class ApiServer::Implementation : public httplib::SSLServer {
 public:
  Implementation(const Address& address, const TlsFiles& tls, const std::string& token,
                 ApiRoutes routes)
      : SSLServer(tls.certificate_path.c_str(), tls.key_path.c_str()),
        authorization_("Bearer " + token),
        routes_(std::move(routes)) {
    if (!SSLServer::is_valid()) {
      throw InputError("cannot load certificate {} with key {}", tls.certificate_path,
                       tls.key_path);
    }
    configure_connections();
    register_handlers();
    bind_address(address);
    thread_ = std::thread([this] { listen_after_bind(); });
    // stop() has no effect before this point.
    while (!is_running()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  ~Implementation() override {
    stop();
    thread_.join();
  }

  uint16_t get_port() const { return static_cast<uint16_t>(port_); }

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
  void configure_connections() {
    SSL_CTX_set_min_proto_version(ssl_context(), TLS1_2_VERSION);
    SSL_CTX_set_info_callback(ssl_context(), reset_input_allowance);
    SSL_CTX_set_msg_callback(ssl_context(), count_input_record);
    new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
    set_tcp_nodelay(true);
    set_keep_alive_max_count(kMaxRequestsPerConnection);
    set_keep_alive_timeout(kKeepAliveSeconds);
    set_write_timeout(kWriteTimeoutSeconds);
    set_payload_max_length(kMaxRequestBodyBytes);
    set_default_headers(kDefaultHeaders);
    // The default, SO_REUSEPORT, would let two collectors share one port without an error.
    set_socket_options([](socket_t socket) {
      const int is_enabled = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    });
  }

  void register_handlers() {
    set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      remove_negotiation_headers(request);
      allowed_input_bytes = kMaxHeaderBytes;  // For the next request.
      if (admit_request(request, response)) return HandlerResponse::Unhandled;
      response.set_header("Connection", "close");  // The request's body has not been read.
      return HandlerResponse::Handled;
    });
    for (const ApiRoute& route : routes_) {
      const Handler handler = [this, &route](const auto& request, auto& response) {
        serve_request(route, request, response);
      };
      if (route.method == "GET") Get(route.path, handler);
      if (route.method == "POST") Post(route.path, handler);
      if (route.method == "PUT") Put(route.path, handler);
      if (route.method == "DELETE") Delete(route.path, handler);
    }
    set_logger([this](const httplib::Request&, const httplib::Response& response) {
      const std::lock_guard lock(mutex_);
      ++response_counts_[response.status];
    });
  }

  void bind_address(const Address& address) {
    port_ = address.port == 0 ? bind_to_any_port(address.host) : address.port;
    if (port_ < 0 || (address.port != 0 && !bind_to_port(address.host, address.port))) {
      throw Error("cannot listen on API address {}: {}", format_address(address), strerror(errno));
    }
    ::listen(svr_sock_, SOMAXCONN);  // The library's backlog is 5.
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
      // The factor allows for the overhead of TLS records.
      const auto body_bytes = request.get_header_value<uint64_t>("Content-Length");
      if (!route->is_public) allowed_input_bytes += 2 * static_cast<int64_t>(body_bytes);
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

  void serve_request(const ApiRoute& route, const httplib::Request& request,
                     httplib::Response& response) {
    try {
      for (const auto& [name, value] : request.params) {
        if (std::ranges::count(route.parameters, name, &ApiParameter::name) == 0) {
          throw InputError("{} has no parameter '{}'", route.path, name);
        }
      }
      const auto slot = route.is_bulk ? acquire_bulk_slot() : nullptr;
      set_response(route.handle({route.method, route.path, request.params, request.body}), slot,
                   response);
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
  int port_ = 0;
  std::atomic<int> bulk_request_count_ = 0;
  mutable std::mutex mutex_;
  std::map<int, uint64_t> response_counts_;  // By status.
  std::thread thread_;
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
