#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "common/config/deployment.h"
#include "common/http/message.h"

namespace flowstitch {

// One request, whose header has been read, and the means to answer it once. Methods that read or
// write throw Error if the connection fails.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  virtual std::string_view get_method() const = 0;
  virtual std::string_view get_target() const = 0;
  // Empty if the request has no such header.
  virtual std::string_view get_header(std::string_view name) const = 0;
  virtual std::optional<uint64_t> get_content_length() const = 0;
  // A stop is requested when the client disconnects.
  virtual std::stop_token get_cancellation() const = 0;
  // Returns false unless the client's host acknowledges new data for a connection that the client
  // has not closed. That reveals a client which gave up behind a partition. Call it only after
  // read_body and before the response, whose first bytes it may send.
  virtual bool confirm_connection() = 0;

  // Only an authenticated request may take unlimited time and leave its connection open.
  virtual void mark_authenticated() = 0;
  // The caller must have limited get_content_length().
  virtual std::string read_body() = 0;

  virtual void send_response(const HttpResponse& response) = 0;
  // Sends the status and headers of `response` with the first bytes of a chunked body. If
  // `write_body` throws before those, another response may be sent. Afterwards the connection must
  // close without the final chunk. For HTTP/1.0, it buffers the body, or throws InputError.
  virtual void stream_response(const HttpResponse& response,
                               const std::function<void(const HttpBodySink&)>& write_body) = 0;
  virtual bool has_started_response() const = 0;
};

// Runs on the connection's own thread and may block. An exception closes the connection.
using HttpHandler = std::function<void(HttpExchange&)>;

struct HttpServerOptions {
  std::string name;  // For messages, such as "API".
  Address address;   // Port 0 selects a free port.
  // Beyond this, connections without an authenticated request are closed for new clients.
  size_t max_connection_count = 0;
  std::optional<TlsFiles> tls;  // Empty for plain HTTP.
};

class HttpServer {
 public:
  // Throws InputError if the TLS files cannot be loaded, and Error if the address is unusable.
  HttpServer(const HttpServerOptions& options, HttpHandler handler);
  // Stops listening, cancels the requests that still run after 3 s, and waits for their handlers.
  ~HttpServer();

  uint16_t get_port() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowstitch
