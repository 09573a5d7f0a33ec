#include "common/http/client.h"

#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include <optional>

#include "common/base/error.h"
#include "common/base/time.h"
#include "common/config/access_list.h"
#include "common/config/certificate.h"
#include "common/http/host_lookup.h"
#include "common/http/tls_context.h"

namespace flowstitch {

namespace http = boost::beast::http;

class HttpClient::Implementation {
 public:
  explicit Implementation(const HttpClientOptions& options)
      : options_(options), tls_context_(load_tls_context(options.tls)) {
    tls_context_.set_verify_mode(asio::ssl::verify_peer);
    X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(tls_context_.native_handle());
    const std::string& host = options.address.host;
    if (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) != 1 &&
        X509_VERIFY_PARAM_set1_host(parameters, host.c_str(), host.size()) != 1) {
      throw InputError("{} is not a valid host name", host);
    }
  }

  HttpResponse send_request(const HttpRequest& request, const HttpBodySink& sink) {
    return exchange_messages(request, sink, options_.read_timeout_us);
  }

  HttpResponse send_timed_request(const HttpRequest& request, int64_t timeout_us) {
    return exchange_messages(request, {}, timeout_us);
  }

  bool has_open_connection() { return is_reusable_ && !is_aborted_ && !has_server_closed(); }

  std::string probe_connection(const std::string& path, int64_t timeout_us) {
    describe_request({.path = path});
    if (has_open_connection()) {
      check_key_not_revoked();
      if (read_clock_us(CLOCK_MONOTONIC) - response_us_ < kResponseValidityUs) return "";
      return exchange_messages({.path = path}, {}, timeout_us).body;
    }
    is_reusable_ = false;
    open_connection(timeout_us);
    is_reusable_ = is_unused_ = true;
    return "";
  }

  void check_key_not_revoked() {
    AccessListWatcher access(get_access_list_path(options_.tls.authority_path));
    if (access.get_list(/*max_age_us=*/0)
            ->revoked_keys.contains(
                compute_key_digest(SSL_get0_peer_certificate(stream_->native_handle())))) {
      throw UnavailableError("{} failed: the server's key is revoked", description_);
    }
  }

  void abort_requests() {
    is_aborted_ = true;
    asio::post(io_context_, [this] {
      if (stream_) stream_->next_layer().close();
    });
  }

 private:
  static constexpr size_t kReadBytes = size_t{64} << 10;
  static constexpr int64_t kAbortCheckIntervalUs = 10 * kMillisecondUs;
  // For this long, a response replaces a probe, which would cost the next request a round trip.
  static constexpr int64_t kResponseValidityUs = 100 * kMillisecondUs;

  void describe_request(const HttpRequest& request) {
    description_ = fmt::format("{} https://{}{}", request.method, format_address(options_.address),
                               request.path);
  }

  HttpResponse exchange_messages(const HttpRequest& request, const HttpBodySink& sink,
                                 int64_t timeout_us) {
    describe_request(request);
    if (!std::exchange(is_reusable_, false) || has_server_closed()) {
      open_connection(options_.connect_timeout_us);
    }
    is_unused_ = false;
    write_request(request, timeout_us);
    return read_response(sink, timeout_us);
  }

  // Calls start_operation(handler) and waits for the asynchronous operation that it starts.
  template <typename Start>
  void run_operation(int64_t timeout_us, Start start_operation) {
    if (is_aborted_) check_success(asio::error::operation_aborted);
    ErrorCode result;
    stream_->next_layer().expires_after(std::chrono::microseconds(timeout_us));
    start_operation([&](ErrorCode error, const auto&...) { result = error; });
    io_context_.restart();
    io_context_.run();
    check_success(result);
  }

  void check_success(ErrorCode error) {
    if (!error) return;
    if (error == asio::ssl::error::stream_truncated) {
      throw UnavailableError("{} failed: the server has closed the connection", description_);
    }
    const long verify_result = SSL_get_verify_result(stream_->native_handle());
    throw UnavailableError("{} failed: {}", description_,
                           verify_result == X509_V_OK
                               ? error.message()
                               : X509_verify_cert_error_string(verify_result));
  }

  bool has_server_closed() {
    // An unused connection is readable because of the server's session tickets.
    const short events = is_unused_ ? POLLRDHUP : POLLIN;
    pollfd entry{stream_->next_layer().socket().native_handle(), events};
    return poll(&entry, 1, 0) != 0;
  }

  // Each endpoint has its own timeout, so that one that discards packets does not hide the others.
  void connect_socket(int64_t timeout_us) {
    const HostLookup lookup(options_.address);
    std::optional<Endpoints> endpoints;
    while (!(endpoints = lookup.wait_for_endpoints(kAbortCheckIntervalUs))) {
      if (is_aborted_) throw UnavailableError("{} was aborted during the lookup", description_);
    }
    for (const auto& endpoint : *endpoints) {
      stream_.emplace(io_context_, tls_context_);
      try {
        run_operation(timeout_us, [&](auto handler) {
          stream_->next_layer().async_connect(endpoint, handler);
        });
        return lookup.prefer_endpoint(endpoint);
      } catch (const UnavailableError&) {
        if (&endpoint == &endpoints->back()) throw;
      }
    }
  }

  void open_connection(int64_t timeout_us) {
    buffer_.clear();
    buffer_.reserve(kReadBytes);
    connect_socket(timeout_us);
    ErrorCode error;
    stream_->next_layer().socket().set_option(asio::ip::tcp::no_delay(true), error);
    run_operation(timeout_us, [&](auto handler) {
      stream_->async_handshake(asio::ssl::stream_base::client, handler);
    });
    check_key_not_revoked();
  }

  // An Accept header would make etcd log a warning for each request.
  void write_request(const HttpRequest& request, int64_t timeout_us) {
    http::request<http::span_body<const char>> message;
    message.method_string(request.method);
    message.target(format_target(request.path, request.parameters));
    message.set(http::field::host, format_address(options_.address));
    for (const auto& [name, value] : request.headers) message.set(name, value);
    if (!options_.bearer_token.empty()) {
      message.set(http::field::authorization, "Bearer " + options_.bearer_token);
    }
    if (!request.body.empty()) message.set(http::field::content_type, request.content_type);
    message.body() = {request.body.data(), request.body.size()};
    message.prepare_payload();
    run_operation(timeout_us, [&](auto handler) { http::async_write(*stream_, message, handler); });
  }

  HttpResponse read_response(const HttpBodySink& sink, int64_t timeout_us) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(UINT64_MAX);
    std::optional<std::string> server_error;
    auto read_extensions = [&](uint64_t /*size*/, std::string_view extensions,
                               ErrorCode& /*error*/) {
      if (!server_error) server_error = parse_error_extension(extensions);
    };
    parser.on_chunk_header(read_extensions);
    auto& message = parser.get();
    while (!parser.is_done()) {
      run_operation(timeout_us, [&](auto handler) {
        http::async_read_some(*stream_, buffer_, parser, handler);
      });
      if (sink && message.result() == http::status::ok && !message.body().empty()) {
        sink(message.body());
        message.body().clear();
      }
      if (server_error) throw UnavailableError("{} failed: {}", description_, *server_error);
    }
    is_reusable_ = parser.keep_alive();
    response_us_ = read_clock_us(CLOCK_MONOTONIC);
    HttpResponse response{static_cast<int>(message.result_int()), {}, std::move(message.body())};
    for (const auto& field : message) {
      response.headers.emplace_back(field.name_string(), field.value());
    }
    return response;
  }

  const HttpClientOptions options_;
  asio::ssl::context tls_context_;
  asio::io_context io_context_{1};
  std::optional<asio::ssl::stream<boost::beast::tcp_stream>> stream_;
  boost::beast::flat_buffer buffer_;
  std::string description_;  // Of the current request, for error messages.
  int64_t response_us_ = 0;  // When the last response ended; monotonic.
  bool is_reusable_ = false;
  bool is_unused_ = false;  // No request has followed the handshake.
  std::atomic<bool> is_aborted_ = false;
};

HttpClient::HttpClient(const HttpClientOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}

HttpClient::~HttpClient() = default;

HttpResponse HttpClient::send_request(const HttpRequest& request, const HttpBodySink& sink) {
  return implementation_->send_request(request, sink);
}

HttpResponse HttpClient::send_timed_request(const HttpRequest& request, int64_t timeout_us) {
  return implementation_->send_timed_request(request, timeout_us);
}

bool HttpClient::has_open_connection() { return implementation_->has_open_connection(); }

std::string HttpClient::probe_connection(const std::string& path, int64_t timeout_us) {
  return implementation_->probe_connection(path, timeout_us);
}

void HttpClient::abort_requests() { implementation_->abort_requests(); }

}  // namespace flowstitch
