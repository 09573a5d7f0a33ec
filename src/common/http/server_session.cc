#include "common/http/server_session.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>
#include <string_view>
#include <type_traits>

#include <utility>

#include "common/base/error.h"
#include "common/base/log.h"

namespace flowstitch {

namespace http = boost::beast::http;

namespace {

constexpr uint32_t kMaxHeaderBytes = 64 << 10;
constexpr unsigned kHttp10Version = 10;
constexpr std::string_view kStatusLinePrefix = "HTTP/1.1 ";  // Of every response.
constexpr std::string_view kContinueResponse = "HTTP/1.1 100 Continue\r\n\r\n";
constexpr size_t kMaxBufferedBodyBytes = size_t{4} << 20;
constexpr int64_t kRequestReadTimeoutUs = 10 * kSecondUs;
// After an authenticated request. Collectors call each other more often, and so keep a connection.
constexpr int64_t kKeepAliveTimeoutUs = 90 * kSecondUs;
constexpr int64_t kResponseWriteTimeoutUs = 300 * kSecondUs;  // A client may feed a slow program.

class DisconnectionError : public Error {
 public:
  using Error::Error;
};

// Returns whether the peer acknowledges all sent bytes in time, without closing or resetting
// `socket`.
bool wait_for_acknowledgement(int socket) {
  constexpr int kPollIntervalMs = 2;
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + kRequestReadTimeoutUs;
  while (true) {
    int unacknowledged_bytes = 0;
    if (ioctl(socket, SIOCOUTQ, &unacknowledged_bytes) != 0) return false;
    pollfd events{socket, POLLRDHUP, 0};
    if (poll(&events, 1, unacknowledged_bytes == 0 ? 0 : kPollIntervalMs) > 0) return false;
    if (unacknowledged_bytes == 0) return true;
    if (read_clock_us(CLOCK_MONOTONIC) >= deadline_us) return false;
  }
}

template <typename Stream>
class StreamExchange final : public HttpExchange {
 public:
  StreamExchange(ServerSession& session, Stream& stream, boost::beast::flat_buffer& buffer)
      : session_(session), stream_(stream), buffer_(buffer) {
    parser_.header_limit(kMaxHeaderBytes);
    parser_.body_limit(UINT64_MAX);
    // In Boost 1.81, header_limit does not count the fields that earlier reads have parsed.
    for (size_t header_bytes = 0; !parser_.is_header_done();) {
      header_bytes += read_next_bytes();
      if (header_bytes > kMaxHeaderBytes) throw DisconnectionError("the header is too large");
    }
  }

  std::string_view get_method() const override { return parser_.get().method_string(); }
  std::string_view get_target() const override { return parser_.get().target(); }
  std::string_view get_header(std::string_view name) const override { return parser_.get()[name]; }
  std::stop_token get_cancellation() const override { return session_.disconnection.get_token(); }

  std::optional<uint64_t> get_content_length() const override {
    if (const auto length = parser_.content_length()) return *length;
    return std::nullopt;
  }

  bool confirm_connection() override {
    return (try_send_key_update() || try_send_status_line_byte()) &&
           wait_for_acknowledgement(session_.socket.native_handle());
  }

  void mark_authenticated() override {
    is_authenticated_ = true;
    session_.idle_since_us = session_.deadline_us = ServerSession::kNever;
  }

  std::string read_body() override {
    if (boost::beast::iequals(get_header("Expect"), "100-continue")) {
      write_buffers(asio::buffer(kContinueResponse));
    }
    buffer_.reserve(parser_.is_done() ? 0 : kMaxHeaderBytes);  // Sets the size of each read.
    while (!parser_.is_done()) read_next_bytes();
    return std::move(parser_.get().body());
  }

  void send_response(const HttpResponse& response) override {
    has_started_response_ = true;
    Message message = make_message(response);
    message.content_length(response.body.size());
    if (get_method() != "HEAD") message.body() = {response.body.data(), response.body.size()};
    Serializer serializer(message);
    skip_sent_prefix(serializer);
    transfer_bytes(kResponseWriteTimeoutUs,
                   [&](ErrorCode& error) { http::write(stream_, serializer, error); });
  }

  void stream_response(const HttpResponse& response,
                       const std::function<void(const HttpBodySink&)>& write_body) override {
    if (get_method() == "HEAD") return start_chunked_response(response);
    if (parser_.get().version() == kHttp10Version) return send_buffered(response, write_body);
    try {
      write_body([&](std::string_view bytes) {
        if (bytes.empty()) return;  // An empty chunk would end the body.
        start_chunked_response(response);
        write_buffers(http::make_chunk(asio::buffer(bytes)));
      });
    } catch (const std::exception& error) {
      if (has_started_response_) try_send_error_chunk(error.what());
      throw;
    }
    start_chunked_response(response);
    write_buffers(http::make_chunk_last());
  }

  bool has_started_response() const override { return has_started_response_; }

  // An unread body would be parsed as the next request.
  bool is_connection_reusable() const {
    return is_authenticated_ && parser_.is_done() && parser_.keep_alive();
  }

 private:
  using Message = http::response<http::span_body<const char>>;
  using Serializer = http::response_serializer<typename Message::body_type>;

  // The KeyUpdate message of TLS 1.3 is invisible to the client's application.
  bool try_send_key_update() {
    if constexpr (!std::is_same_v<Stream, asio::ip::tcp::socket>) {
      if (SSL_version(stream_.native_handle()) >= TLS1_3_VERSION &&
          SSL_key_update(stream_.native_handle(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
        transfer_bytes(kRequestReadTimeoutUs, [&](ErrorCode& error) {
          stream_.handshake(asio::ssl::stream_base::server, error);
        });
        return true;
      }
    }
    return false;
  }

  // Sends the next byte of kStatusLinePrefix. Once all are sent, it completes them to an interim
  // response, which HTTP/1.0 lacks, and begins again.
  bool try_send_status_line_byte() {
    if (sent_prefix_bytes_ == kStatusLinePrefix.size()) {
      if (parser_.get().version() == kHttp10Version) return false;
      write_buffers(asio::buffer(kContinueResponse.substr(std::exchange(sent_prefix_bytes_, 0))));
    }
    write_buffers(asio::buffer(kStatusLinePrefix.substr(sent_prefix_bytes_++, 1)));
    return true;
  }

  void skip_sent_prefix(Serializer& serializer) const {
    if (sent_prefix_bytes_ == 0) return;
    ErrorCode error;
    serializer.next(error, [](ErrorCode& /*error*/, const auto& /*buffers*/) {});
    serializer.consume(sent_prefix_bytes_);
  }

  Message make_message(const HttpResponse& response) const {
    Message message;
    message.result(response.status);
    for (const auto& [name, value] : response.headers) message.set(name, value);
    message.keep_alive(is_connection_reusable());
    return message;
  }

  // Does nothing at a second call.
  void start_chunked_response(const HttpResponse& response) {
    if (std::exchange(has_started_response_, true)) return;
    Message message = make_message(response);
    message.chunked(parser_.get().version() != kHttp10Version);  // Only a HEAD has that version.
    Serializer serializer(message);
    serializer.split(true);
    skip_sent_prefix(serializer);
    transfer_bytes(kResponseWriteTimeoutUs,
                   [&](ErrorCode& error) { http::write_header(stream_, serializer, error); });
  }

  void try_send_error_chunk(std::string_view message) {
    if (has_failed_) return;  // A chunk may be unfinished.
    try {
      write_buffers(http::chunk_header(1, format_error_extension(message)));
    } catch (const DisconnectionError&) {
      // The caller's error is the one to log.
    }
  }

  // HTTP/1.0 has no chunks, and without a Content-Length a truncated body would look complete.
  void send_buffered(HttpResponse response,
                     const std::function<void(const HttpBodySink&)>& write_body) {
    write_body([&](std::string_view bytes) {
      if (response.body.size() + bytes.size() > kMaxBufferedBodyBytes) {
        throw InputError("a response of more than {} bytes needs HTTP/1.1", kMaxBufferedBodyBytes);
      }
      response.body += bytes;
    });
    send_response(response);
  }

  // An unauthenticated request keeps the deadline that its start has set.
  template <typename Operation>
  void transfer_bytes(int64_t timeout_us, Operation operation) {
    if (is_authenticated_) session_.deadline_us = read_clock_us(CLOCK_MONOTONIC) + timeout_us;
    ErrorCode error;
    operation(error);
    has_failed_ |= error.failed();
    if (error) throw DisconnectionError("the client has disconnected: {}", error.message());
    if (is_authenticated_) session_.deadline_us = ServerSession::kNever;
  }

  size_t read_next_bytes() {
    size_t parsed_bytes = 0;
    transfer_bytes(kRequestReadTimeoutUs, [&](ErrorCode& error) {
      parsed_bytes = http::read_some(stream_, buffer_, parser_, error);
    });
    return parsed_bytes;
  }

  template <typename Buffers>
  void write_buffers(const Buffers& buffers) {
    transfer_bytes(kResponseWriteTimeoutUs,
                   [&](ErrorCode& error) { asio::write(stream_, buffers, error); });
  }

  ServerSession& session_;
  Stream& stream_;
  boost::beast::flat_buffer& buffer_;
  http::request_parser<http::string_body> parser_;
  bool is_authenticated_ = false;
  bool has_started_response_ = false;
  bool has_failed_ = false;       // A read or a write.
  size_t sent_prefix_bytes_ = 0;  // Of kStatusLinePrefix, before the response.
};

void start_idle_timeout(ServerSession& session, int64_t timeout_us = kRequestReadTimeoutUs) {
  session.idle_since_us = read_clock_us(CLOCK_MONOTONIC);
  session.deadline_us = session.idle_since_us + timeout_us;
}

template <typename Stream>
void serve_stream(ServerSession& session, Stream& stream, const HttpHandler& handler) {
  boost::beast::flat_buffer buffer;
  while (true) {
    StreamExchange<Stream> exchange(session, stream, buffer);
    handler(exchange);
    if (!exchange.is_connection_reusable()) return;
    start_idle_timeout(session, kKeepAliveTimeoutUs);
  }
}

}  // namespace

void ServerSession::serve_requests(asio::ssl::context* tls_context, const HttpHandler& handler) {
  start_idle_timeout(*this);
  ErrorCode error;
  socket.set_option(asio::ip::tcp::no_delay(true), error);
  try {
    if (tls_context == nullptr) {
      serve_stream(*this, socket, handler);
    } else {
      boost::beast::ssl_stream<asio::ip::tcp::socket&> stream(socket, *tls_context);
      stream.handshake(asio::ssl::stream_base::server, error);
      if (!error) serve_stream(*this, stream, handler);
    }
  } catch (const DisconnectionError&) {
    // The usual end of a connection.
  } catch (const std::exception& exception) {
    if (!disconnection.stop_requested()) log_warning("aborted a response: {}", exception.what());
  }
  // Closing a socket with unread input resets the connection, which can discard the response.
  if (idle_since_us == kNever) start_idle_timeout(*this);
  socket.shutdown(asio::socket_base::shutdown_send, error);
  for (std::array<char, 4096> input{}; !error;) socket.read_some(asio::buffer(input), error);
}

}  // namespace flowstitch
