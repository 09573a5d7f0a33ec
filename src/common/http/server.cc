#include "common/http/server.h"

#include <poll.h>

#include <algorithm>
#include <future>

#include "common/base/error.h"
#include "common/base/file_descriptor.h"
#include "common/base/log.h"
#include "common/base/sleep.h"
#include "common/http/server_stream.h"

namespace flowstitch {
namespace {

constexpr uint64_t kMaxHeaderBytes = 64 << 10;
// Both limit the time without an authenticated request, the second while a client waits for a slot.
constexpr int64_t kSessionTimeoutUs = 10 * kSecondUs;
constexpr int64_t kEvictionTimeoutUs = kSecondUs;
constexpr timeval kSocketReadTimeout{.tv_sec = 10};
constexpr timeval kSocketWriteTimeout{.tv_sec = 300};  // A client may feed a slow program.
constexpr size_t kMaxRequestsPerSession = 10'000;
constexpr std::chrono::milliseconds kSessionCheckInterval{20};
constexpr std::chrono::seconds kAcceptRetryInterval{1};

template <typename Value>
void set_socket_option(int descriptor, int level, int option, const Value& value) {
  setsockopt(descriptor, level, option, &value, sizeof(value));
}

// The library would compress responses with Brotli at its slowest level, which takes a core for
// about 1 MB/s, and would apply byte ranges to streams. It has no option against either.
void remove_negotiation_headers(httplib::Request& request) {
  request.headers.erase("Accept-Encoding");
  request.headers.erase("Content-Type");  // A form's body would become parameters.
  request.ranges.clear();
}

// Closing a socket with unread input resets the connection, which can discard the response.
void discard_remaining_input(int descriptor) {
  shutdown(descriptor, SHUT_WR);
  std::array<char, 4096> buffer{};
  while (recv(descriptor, buffer.data(), buffer.size(), 0) > 0) {
  }
}

}  // namespace

struct HttpServer::Session {
  void restart_timeout() { timeout_start_us = read_clock_us(CLOCK_MONOTONIC); }
  void suspend_timeout() { timeout_start_us = INT64_MAX; }
  bool has_ended() const {
    return task.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  FileDescriptor socket;
  std::atomic<int64_t> timeout_start_us = read_clock_us(CLOCK_MONOTONIC);
  std::future<void> task;
};

HttpServer::HttpServer(HttpServerOptions options) : options_(std::move(options)) {
  // The default, SO_REUSEPORT, would let two nodes share a port without an error.
  set_socket_options([](int socket) { set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1); });
  set_keep_alive_max_count(kMaxRequestsPerSession);
  set_post_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
    if (!response.has_header("Connection") && !options_.is_authenticated(request)) {
      response.set_header("Connection", "close");
    }
    if (response.has_header("Connection")) response.headers.erase("Keep-Alive");
  });
  if (!options_.tls) return;
  const TlsFiles& files = *options_.tls;
  tls_context_.reset(SSL_CTX_new(TLS_server_method()));
  SSL_CTX* context = tls_context_.get();
  if (context == nullptr ||
      SSL_CTX_use_certificate_chain_file(context, files.certificate_path.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, files.key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    throw InputError("cannot load certificate {} with key {}", files.certificate_path,
                     files.key_path);
  }
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_num_tickets(context, 0);  // The library's client sleeps 1 ms after each ticket.
}

HttpServer::~HttpServer() {
  if (!listener_.joinable()) return;
  listener_.request_stop();
  shutdown(svr_sock_, SHUT_RDWR);
  listener_.join();
  close(svr_sock_);
}

uint16_t HttpServer::start_listening(const Address& address) {
  const int port = address.port == 0 ? bind_to_any_port(address.host) : address.port;
  if (port < 0 || (address.port != 0 && !bind_to_port(address.host, port))) {
    throw Error("cannot listen on {} address {}: {}", options_.name, format_address(address),
                strerror(errno));
  }
  ::listen(svr_sock_, SOMAXCONN);  // The library's backlog is 5.
  listener_ = std::jthread(std::bind_front(&HttpServer::run_listener, this));
  return static_cast<uint16_t>(port);
}

void HttpServer::run_listener(const std::stop_token& stop) {
  std::list<Session> sessions;
  const auto expire_sessions = [&](int64_t timeout_us) {
    const int64_t last_start_us = read_clock_us(CLOCK_MONOTONIC) - timeout_us;
    for (const Session& session : sessions) {
      if (session.timeout_start_us <= last_start_us) shutdown(session.socket.get(), SHUT_RDWR);
    }
    sessions.remove_if(std::mem_fn(&Session::has_ended));
  };
  while (!stop.stop_requested() || !sessions.empty()) {
    pollfd listener{svr_sock_, POLLIN};
    const bool has_client =
        poll(&listener, 1, sessions.empty() ? -1 : int{kSessionCheckInterval.count()}) > 0;
    expire_sessions(kSessionTimeoutUs);
    if (!has_client) continue;
    if (stop.stop_requested() || sessions.size() >= options_.max_connection_count) {
      expire_sessions(stop.stop_requested() ? 0 : kEvictionTimeoutUs);
      std::this_thread::sleep_for(kSessionCheckInterval);
      continue;
    }
    try {
      accept_session(stop, sessions);
    } catch (const std::system_error& error) {
      log_error("cannot accept a connection on the {} address: {}", options_.name, error.what());
      sleep_unless_stopped(stop, kAcceptRetryInterval);
    }
  }
}

void HttpServer::accept_session(const std::stop_token& stop, std::list<Session>& sessions) {
  std::list<Session> new_sessions(1);  // Joins `sessions` once its thread has started.
  Session& session = new_sessions.front();
  const int descriptor = accept4(svr_sock_, nullptr, nullptr, SOCK_CLOEXEC);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category());
  session.socket = FileDescriptor(descriptor);
  set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(descriptor, SOL_SOCKET, SO_RCVTIMEO, kSocketReadTimeout);
  set_socket_option(descriptor, SOL_SOCKET, SO_SNDTIMEO, kSocketWriteTimeout);
  session.task = std::async(std::launch::async, [this, stop, &session] {
    serve_session(stop, session);
    discard_remaining_input(session.socket.get());
  });
  sessions.splice(sessions.end(), new_sessions);
}

void HttpServer::serve_session(const std::stop_token& stop, Session& session) {
  ServerStream stream(session.socket.get(), tls_context_.get());
  for (size_t request_count = 1; request_count <= kMaxRequestsPerSession; ++request_count) {
    bool is_reusable = false;
    bool is_close_requested = false;
    const auto handle_headers = [&](httplib::Request& request) {
      remove_negotiation_headers(request);
      is_reusable = options_.is_authenticated(request) && !request.has_header("Transfer-Encoding");
      stream.set_allowed_bytes(is_reusable ? request.get_header_value<uint64_t>("Content-Length")
                                           : 0);
      if (is_reusable) session.suspend_timeout();
    };
    stream.set_allowed_bytes(kMaxHeaderBytes);
    const bool is_answered = process_request(stream, request_count == kMaxRequestsPerSession,
                                             is_close_requested, handle_headers);
    if (is_reusable) session.restart_timeout();
    // An unread body would be parsed as the next request.
    const bool has_unread_body = stream.get_allowed_bytes() > 0;
    if (!is_answered || !is_reusable || is_close_requested || has_unread_body) return;
    if (stop.stop_requested()) return;
  }
}

}  // namespace flowstitch
