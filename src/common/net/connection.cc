#include "common/net/connection.h"

#include <boost/asio/dispatch.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include <bit>
#include <functional>

#include "common/config/certificate.h"
#include "common/net/release_negotiation.h"
#include "common/net/socket_options.h"
#include "common/protocol/state_machine.h"

namespace flowstitch {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint16_t kWireVersion = 1;
constexpr int64_t kConnectTimeoutUs = 2 * kSecondUs;
constexpr int64_t kHandshakeTimeoutUs = 20 * kSecondUs;
// The observer's backlog of one connection is at most this and one further message.
constexpr size_t kMaxReadAheadBytes = size_t{32} << 10;
constexpr size_t kMessageOverheadBytes = 256;
// Asio writes each TLS record on its own, which would send short segments.
constexpr size_t kMinCorkedBytes = size_t{32} << 10;
// A client's first frame has this channel, and its own TCP endpoint as the header.
constexpr uint16_t kEndpointChannel = UINT8_MAX;

// A listener on an IPv6 socket sees an IPv4 address in its mapped form.
std::string encode_endpoint(const asio::ip::tcp::endpoint& endpoint) {
  const asio::ip::address address = endpoint.address();
  const auto mapped = address.is_v6()
                          ? address.to_v6()
                          : asio::ip::make_address_v6(asio::ip::v4_mapped, address.to_v4());
  return fmt::format("{} {}", asio::ip::address_v6(mapped.to_bytes()).to_string(), endpoint.port());
}

}  // namespace

Connection::Connection(asio::ip::tcp::socket socket, asio::ssl::context& tls_context,
                       std::shared_ptr<const Deployment> deployment, ConnectionObserver& observer)
    : stream_(std::move(socket), tls_context),
      timer_(stream_.get_executor()),
      deployment_(std::move(deployment)),
      observer_(observer) {}

template <typename Continuation>
auto Connection::make_handler(Continuation continuation) {
  return [self = shared_from_this(), continuation](ErrorCode error, const auto&... result) -> void {
    if (error) self->close_after_error(error);
    if (!self->is_closed_) continuation(result...);
  };
}

void Connection::start_client(NodeId peer, const Address& address, int64_t delay_us) {
  peer_ = peer;
  remote_address_ = address;
  timer_.expires_after(std::chrono::microseconds(delay_us));
  timer_.async_wait(make_handler([this] { resolve_address(); }));
}

void Connection::start_server() {
  ErrorCode error;
  const auto endpoint = stream_.next_layer().remote_endpoint(error);
  remote_address_ = {endpoint.address().to_string(), endpoint.port()};
  asio::dispatch(stream_.get_executor(), [self = shared_from_this()] {
    self->start_handshake(asio::ssl::stream_base::server);
  });
}

void Connection::send_message(Message message) {
  queued_bytes_ += sizeof(FramePrefix) + message.header.size() + message.payload.size();
  asio::dispatch(stream_.get_executor(),
                 [self = shared_from_this(), message = std::move(message)]() mutable {
                   self->queue_.push_back(std::move(message));
                   if (self->is_established_ && self->queue_.size() == 1)
                     self->write_next_message();
                 });
}

void Connection::close(const std::string& reason) {
  asio::dispatch(stream_.get_executor(),
                 [self = shared_from_this(), reason] { self->close_socket(reason); });
}

void Connection::close_if_revoked() {
  asio::post(stream_.get_executor(), [self = shared_from_this()] {
    if (self->is_established_) self->check_peer_key();
  });
}

// After a long partition, a new connection delivers at once, whereas the old one waits for its
// exponentially delayed retransmission. TCP_USER_TIMEOUT would also drop a peer that reads slowly.
// The handler reads the time itself, because it can wait for seconds on a busy host.
void Connection::close_if_silent() {
  asio::post(stream_.get_executor(), [this, self = shared_from_this()] {
    if (!is_established_) return;
    const int64_t check_start_us = read_clock_us(CLOCK_MONOTONIC);
    const uint32_t segment_count = count_received_segments(stream_.next_layer().native_handle());
    if (std::exchange(received_segment_count_, segment_count) != segment_count) {
      last_segment_us_ = read_clock_us(CLOCK_MONOTONIC);
    } else if (check_start_us - last_segment_us_ >= kSilenceTimeoutUs) {
      close_socket("Connection timed out");
    }
  });
}

void Connection::check_peer_key() {
  const X509* certificate = SSL_get0_peer_certificate(stream_.native_handle());
  if (observer_.is_key_revoked(compute_key_digest(certificate))) close_socket("its key is revoked");
}

void Connection::close_socket(const std::string& reason) {
  if (std::exchange(is_closed_, true)) return;
  ErrorCode error;
  // A reset, so that the peer does not take this for the end of the process.
  if (std::exchange(is_established_, false) && !has_peer_closed_)
    stream_.next_layer().set_option(asio::socket_base::linger(true, 0), error);
  stream_.next_layer().close(error);
  timer_.cancel();
  asio::dispatch(observer_.get_executor(), [self = shared_from_this(), reason] {
    self->observer_.handle_close(*self, reason);
  });
}

void Connection::close_after_error(ErrorCode error) {
  if (is_established_) has_peer_closed_ = is_direct_ && error == asio::ssl::error::stream_truncated;
  close_socket(error.message());
}

void Connection::resolve_address() {
  constexpr std::chrono::milliseconds kLookupPollInterval(5);
  try {
    if (!lookup_) lookup_.emplace(remote_address_);
    endpoints_ = lookup_->wait_for_endpoints(/*timeout_us=*/0).value_or(Endpoints());
  } catch (const std::runtime_error& error) {
    return close_socket(error.what());
  }
  if (!endpoints_.empty()) return connect_socket();
  timer_.expires_after(kLookupPollInterval);
  timer_.async_wait(make_handler([this] { resolve_address(); }));
}

// Each endpoint has its own timeout, so that one that discards packets does not hide the others.
void Connection::connect_socket() {
  timer_.expires_after(std::chrono::microseconds(kConnectTimeoutUs));
  timer_.async_wait([self = shared_from_this(), count = endpoints_.size()](ErrorCode error) {
    if (!error && self->endpoints_.size() == count) self->stream_.next_layer().cancel(error);
  });
  stream_.next_layer().async_connect(
      endpoints_.front(), std::bind_front(&Connection::finish_connect, shared_from_this()));
}

void Connection::finish_connect(ErrorCode error) {
  if (is_closed_) return;
  if (!error) {
    lookup_->prefer_endpoint(endpoints_.front());
    endpoints_.clear();
    start_handshake(asio::ssl::stream_base::client);
  } else if (endpoints_.size() > 1) {
    endpoints_.erase(endpoints_.begin());
    stream_.next_layer().close(error);
    connect_socket();
  } else {
    close_socket(error == asio::error::operation_aborted ? "TCP connect timed out"
                                                         : error.message());
  }
}

void Connection::start_handshake(asio::ssl::stream_base::handshake_type type) {
  configure_socket(stream_.next_layer().native_handle());
  timer_.expires_after(std::chrono::microseconds(kHandshakeTimeoutUs));
  timer_.async_wait([self = shared_from_this()](ErrorCode error) {
    if (!error && !self->is_established_) self->close_socket("TLS handshake timed out");
  });
  stream_.async_handshake(type, make_handler([this] { finish_handshake(); }));
}

void Connection::finish_handshake() {
  timer_.cancel();
  std::array<char, 65> common_name{};
  X509_NAME_get_text_by_NID(
      X509_get_subject_name(SSL_get0_peer_certificate(stream_.native_handle())), NID_commonName,
      common_name.data(), common_name.size());
  const std::optional<NodeId> identity =
      std::exchange(deployment_, nullptr)->parse_node_id(common_name.data());
  if (!identity || (peer_ && peer_ != identity)) {
    close_socket(fmt::format("its certificate names {}, which {}", common_name.data(),
                             identity ? "is another node" : "is not in deployment.toml"));
    return;
  }
  check_peer_key();
  if (is_closed_) return;
  release_ = get_negotiated_release(stream_.native_handle());
  if (peer_ && release_ != Release::kVersion6) queue_local_endpoint();
  peer_ = identity;
  is_established_ = true;
  stream_.next_layer().non_blocking(true);
  if (!queue_.empty()) write_next_message();
  asio::dispatch(observer_.get_executor(),
                 [self = shared_from_this()] { self->observer_.handle_open(self); });
  read_prefix();
}

void Connection::queue_local_endpoint() {
  ErrorCode error;
  const SharedBytes endpoint(encode_endpoint(stream_.next_layer().local_endpoint(error)));
  queued_bytes_ += sizeof(FramePrefix) + endpoint.size();
  queue_.push_front({static_cast<Channel>(kEndpointChannel), endpoint});
}

// A proxy connects from another endpoint, and can send a FIN while the peer's process runs.
void Connection::check_peer_endpoint() {
  ErrorCode error;
  is_direct_ = std::exchange(incoming_message_, {}).header.view() ==
               encode_endpoint(stream_.next_layer().remote_endpoint(error));
  read_prefix();
}

void Connection::read_prefix() {
  asio::async_read(stream_, asio::buffer(&incoming_prefix_, sizeof(FramePrefix)),
                   make_handler([this](size_t) { read_body(); }));
}

void Connection::read_body() {
  const FramePrefix prefix = incoming_prefix_;
  const size_t size = size_t{prefix.payload_size} + prefix.header_size;
  if (prefix.wire_version != kWireVersion || size > kMaxMessageBytes) {
    close_socket(fmt::format("a frame has wire version {} and {} bytes; expected {} and at most {}",
                             prefix.wire_version, size, kWireVersion, kMaxMessageBytes));
    return;
  }
  const std::shared_ptr<char[]> storage = std::make_unique_for_overwrite<char[]>(size);
  const SharedBytes body(storage, {storage.get(), size});
  incoming_message_ = {static_cast<Channel>(prefix.channel), body.substr(prefix.payload_size),
                       body.substr(0, prefix.payload_size)};
  continue_body(asio::buffer(storage.get(), size));
}

// Reads all that has arrived. An asynchronous read yields after each TLS record, so the bodies of
// all connections would be in memory at once.
void Connection::continue_body(asio::mutable_buffer remainder) {
  ErrorCode error;
  while (remainder.size() > 0 && !error) remainder += stream_.read_some(remainder, error);
  if (!error) return deliver_message();
  if (error != asio::error::would_block) return close_after_error(error);
  stream_.async_read_some(remainder, make_handler([this, remainder](size_t read_bytes) {
                            continue_body(remainder + read_bytes);
                          }));
}

// Small messages are read ahead. Otherwise each would wait for a turn of both threads, and on a
// busy host a router's newest offer would wait for seconds behind its older ones.
void Connection::deliver_message() {
  if (incoming_prefix_.channel == kEndpointChannel) return check_peer_endpoint();
  const size_t size =
      kMessageOverheadBytes + incoming_message_.header.size() + incoming_message_.payload.size();
  undelivered_bytes_ += size;
  is_read_paused_ = true;
  asio::dispatch(observer_.get_executor(),
                 [self = shared_from_this(), size, message = std::exchange(incoming_message_, {})] {
                   self->observer_.handle_receive(*self->peer_, message);
                   asio::dispatch(self->stream_.get_executor(), [self, size] {
                     self->undelivered_bytes_ -= size;
                     self->resume_reading();
                   });
                 });
  resume_reading();
}

void Connection::resume_reading() {
  if (undelivered_bytes_ < kMaxReadAheadBytes && std::exchange(is_read_paused_, false))
    read_prefix();
}

void Connection::write_next_message() {
  const Message& message = queue_.front();
  outgoing_prefix_ = {kWireVersion, static_cast<uint16_t>(message.channel),
                      static_cast<uint32_t>(message.payload.size()),
                      static_cast<uint32_t>(message.header.size())};
  const std::array<asio::const_buffer, 3> buffers{
      asio::buffer(&outgoing_prefix_, sizeof(FramePrefix)), asio::buffer(message.payload.view()),
      asio::buffer(message.header.view())};
  const bool is_corked = asio::buffer_size(buffers) >= kMinCorkedBytes;
  if (is_corked) set_socket_cork(stream_.next_layer().native_handle(), true);
  asio::async_write(stream_, buffers, make_handler([this, is_corked](size_t written_bytes) {
                      if (is_corked) set_socket_cork(stream_.next_layer().native_handle(), false);
                      queued_bytes_ -= written_bytes;
                      queue_.pop_front();
                      if (!queue_.empty()) write_next_message();
                    }));
}

}  // namespace flowstitch
