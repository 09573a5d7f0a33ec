// Internal to http/.
#pragma once

#include <boost/asio/ip/tcp.hpp>

#include <atomic>

#include "common/http/server.h"
#include "common/http/tls_context.h"

namespace flowstitch {

// An accepted connection. Its own thread blocks on the socket, and the listener's thread enforces
// the deadline by shutting the socket down. Times are by the monotonic clock.
struct ServerSession {
  static constexpr int64_t kNever = INT64_MAX;

  // Answers requests until the connection ends. `tls_context` is null for plain HTTP.
  void serve_requests(asio::ssl::context* tls_context, const HttpHandler& handler);

  asio::ip::tcp::socket socket;
  std::atomic<int64_t> deadline_us = kNever;
  std::atomic<int64_t> idle_since_us = kNever;  // kNever during an authenticated request.
  std::stop_source disconnection;
};

}  // namespace flowstitch
