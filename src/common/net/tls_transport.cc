#include "common/net/tls_transport.h"

#include <algorithm>

#include "common/base/file.h"
#include "common/base/log.h"

namespace flowstitch {
namespace {

constexpr int64_t kMinBackoffUs = 50 * kMillisecondUs;
constexpr int64_t kMaxBackoffUs = kSecondUs;
constexpr size_t kMaxRouterQueueBytes = size_t{4} << 20;
constexpr size_t kMaxServerQueueBytes = 2 * kMaxMessageBytes;

asio::ssl::context create_tls_context(const TlsFiles& files) {
  asio::ssl::context context(asio::ssl::context::tlsv13);
  try {
    context.add_certificate_authority(asio::buffer(read_file(files.authority_path)));
    context.use_certificate_chain(asio::buffer(read_file(files.certificate_path)));
    context.use_private_key(asio::buffer(read_file(files.key_path)), asio::ssl::context::pem);
  } catch (const std::system_error& error) {
    throw InputError("cannot load {}, {} and {}: {}", files.authority_path, files.certificate_path,
                     files.key_path, error.what());
  }
  // Loading compares the key only with a certificate of the same algorithm.
  if (SSL_CTX_check_private_key(context.native_handle()) != 1) {
    throw InputError("{} is not the key of {}", files.key_path, files.certificate_path);
  }
  context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_ciphersuites(context.native_handle(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
  SSL_CTX_set_mode(context.native_handle(), SSL_MODE_NO_AUTO_CHAIN);  // Peers have the authority.
  return context;
}

}  // namespace

TlsTransport::TlsTransport(asio::io_context& io_context, ConnectionThreads& threads,
                           const Deployment& deployment, NodeId self, Receiver receiver)
    : io_context_(io_context),
      threads_(threads),
      deployment_(deployment),
      self_(self),
      receiver_(std::move(receiver)),
      tls_context_(create_tls_context(deployment.get_tls_files(self))),
      acceptor_(io_context),
      accept_retry_timer_(io_context) {
  const std::optional<Address> address = deployment.get_listen_address(self);
  if (!address) return;
  try {
    asio::ip::tcp::resolver resolver(io_context);
    const auto endpoints = resolver.resolve(address->host, std::to_string(address->port));
    acceptor_ = asio::ip::tcp::acceptor(io_context, endpoints.begin()->endpoint());
  } catch (const std::system_error& error) {
    throw Error("cannot listen on {}: {}", format_address(*address), error.what());
  }
  accept_connection();
}

void TlsTransport::send_message(NodeId destination, Message message) {
  if (const size_t size = message.header.size() + message.payload.size(); size > kMaxMessageBytes) {
    throw Error("a message of {} bytes exceeds the limit of {}", size, kMaxMessageBytes);
  }
  Peer& peer = peers_[destination];
  if (!peer.connection) {
    if (const auto address = deployment_.get_listen_address(destination)) {
      peer.connection = create_connection(asio::ip::tcp::socket(io_context_));
      peer.connection->start_client(destination, *address,
                                    peer.next_connect_us - read_clock_us(CLOCK_MONOTONIC));
    }
  }
  const bool has_router = self_.role == Role::kRouter || destination.role == Role::kRouter;
  const size_t queue_limit = has_router ? kMaxRouterQueueBytes : kMaxServerQueueBytes;
  if (!peer.connection || peer.connection->get_queued_bytes() > queue_limit) {
    ++discarded_message_count_;
    return;
  }
  peer.connection->send_message(std::move(message));
}

size_t TlsTransport::get_queued_bytes(NodeId destination) const {
  const auto entry = peers_.find(destination);
  const bool is_connected = entry != peers_.end() && entry->second.connection;
  return is_connected ? entry->second.connection->get_queued_bytes() : 0;
}

void TlsTransport::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"rejected_connections_total", "Incoming connections that did not authenticate",
                     static_cast<double>(rejected_connection_count_)});
  metrics.push_back({"discarded_messages_total",
                     "Messages not sent because the peer was not connected or its queue was full",
                     static_cast<double>(discarded_message_count_)});
}

void TlsTransport::handle_open(const std::shared_ptr<Connection>& connection) {
  const NodeId node = *connection->get_peer();
  const auto previous = std::exchange(peers_[node].connection, connection);
  // Two servers may connect to each other at once, so their earlier connection stays readable.
  if (previous && previous != connection && !deployment_.get_listen_address(node)) {
    previous->close("replaced by a new connection");
  }
}

void TlsTransport::handle_receive(NodeId source, const Message& message) {
  // In TLS 1.3 a client's handshake ends before the server has checked its certificate, so only a
  // received message shows that the connection works.
  Peer& peer = peers_[source];
  peer.backoff_us = 0;
  if (!std::exchange(peer.last_error, {}).empty()) {
    log_info("connected to {}", deployment_.get_node_name(source));
  }
  receiver_(source, message);
}

void TlsTransport::handle_close(const Connection& connection, const std::string& reason) {
  const std::string address = format_address(connection.get_remote_address());
  const std::optional<NodeId> node = connection.get_peer();
  if (!node) {
    ++rejected_connection_count_;
    const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
    if (now_us - last_rejection_log_us_ >= kSecondUs) {
      last_rejection_log_us_ = now_us;
      log_warning("rejected a connection from {}: {}", address, reason);
    }
    return;
  }
  Peer& peer = peers_[*node];
  if (peer.connection.get() != &connection) return;
  if (std::exchange(peer.last_error, reason) != reason) {
    log_warning("no connection to {} at {}: {}", deployment_.get_node_name(*node), address, reason);
  }
  const int64_t max_backoff_us =
      std::clamp(deployment_.timing.epoch_us / 20, kMinBackoffUs, kMaxBackoffUs);
  peer.backoff_us = std::clamp(2 * peer.backoff_us, kMinBackoffUs, max_backoff_us);
  peer.next_connect_us = read_clock_us(CLOCK_MONOTONIC) + peer.backoff_us;
  peer.connection.reset();
}

std::shared_ptr<Connection> TlsTransport::create_connection(asio::ip::tcp::socket socket) {
  ConnectionObserver& observer = *this;
  return std::make_shared<Connection>(std::move(socket), tls_context_, deployment_, observer);
}

void TlsTransport::accept_connection() {
  const asio::any_io_executor executor = threads_.select_executor().value_or(get_executor());
  acceptor_.async_accept(executor, [this](std::error_code error, asio::ip::tcp::socket socket) {
    if (error) {
      log_error("cannot accept a connection: {}", error.message());
      accept_retry_timer_.expires_after(std::chrono::microseconds(kMaxBackoffUs));
      accept_retry_timer_.async_wait([this](std::error_code) { accept_connection(); });
      return;
    }
    create_connection(std::move(socket))->start_server();
    accept_connection();
  });
}

}  // namespace flowstitch
