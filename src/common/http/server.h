#pragma once

#include <httplib.h>

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <thread>

#include "common/config/deployment.h"

namespace flowstitch {

struct HttpServerOptions {
  std::string name;  // For messages, such as "API".
  size_t max_connection_count = 0;
  std::optional<TlsFiles> tls;  // Empty for plain HTTP.
  // Called before the body is read.
  std::function<bool(const httplib::Request&)> is_authenticated = [](const httplib::Request&) {
    return false;
  };
};

// Uses the library's parser and routing, but not its connection handling, which limits neither the
// size nor the duration of a request's headers and stops listening after most errors of accept.
//
// Each connection has a thread. Only an authenticated request may have a body, take unlimited time
// and leave its connection open. A connection without one is closed if a new client needs its slot.
class HttpServer final : public httplib::Server {
 public:
  // Throws InputError if the TLS files cannot be loaded.
  explicit HttpServer(HttpServerOptions options);
  // Stops listening, and then waits for the running handlers.
  ~HttpServer() override;

  // Call once, after the handlers are set. Port 0 selects a free port. Returns the port, or throws
  // Error.
  uint16_t start_listening(const Address& address);

 private:
  struct Session;

  void run_listener(const std::stop_token& stop);
  void accept_session(const std::stop_token& stop, std::list<Session>& sessions);
  void serve_session(const std::stop_token& stop, Session& session);

  const HttpServerOptions options_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> tls_context_{nullptr, SSL_CTX_free};
  std::jthread listener_;
};

}  // namespace flowstitch
