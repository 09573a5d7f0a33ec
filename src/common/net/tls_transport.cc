#include "common/net/tls_transport.h"

#include <algorithm>

#include "common/base/log.h"
#include "common/net/release_negotiation.h"

namespace flowstitch {
namespace {

constexpr int64_t kMinBackoffUs = 50 * kMillisecondUs;
constexpr int64_t kMaxBackoffUs = kSecondUs;
constexpr size_t kMaxRouterQueueBytes = size_t{4} << 20;
constexpr size_t kMaxServerQueueBytes = 2 * kMaxMessageBytes;
// Linux limits a connection's send buffer to 4 MiB, which allows about 25 MB/s at 80 ms.
constexpr size_t kMaxCopyConnectionCount = 7;
constexpr size_t kCongestedQueueBytes = size_t{1} << 20;
constexpr int kMaxAcceptsPerTurn = 256;
constexpr uint16_t kMaxFeedCount = 1024;  // A further feed replaces the last one.

asio::ssl::context create_tls_context(const TlsFiles& files) {
  asio::ssl::context context = load_tls_context(files);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.native_handle(), "TLS_AES_128_GCM_SHA256");
  enable_release_negotiation(context.native_handle());
  return context;
}

}  // namespace

TlsTransport::TlsTransport(asio::io_context& io_context, ConnectionThreads& threads,
                           const Deployment& deployment, NodeId self, Receiver receiver)
    : io_context_(io_context),
      threads_(threads),
      deployment_(std::make_shared<Deployment>(deployment)),
      self_(self),
      receiver_(std::move(receiver)),
      tls_context_(create_tls_context(deployment.get_tls_files(self))),
      access_(get_access_list_path(deployment.get_authority_path())) {
  if (const auto address = deployment.get_listen_address(self)) start_listening(*address);
}

void TlsTransport::start_listening(const Address& address) {
  Acceptors acceptors;
  try {
    acceptors = open_acceptors(io_context_, address, /*is_authenticated=*/true, acceptors_);
  } catch (const Error& error) {
    throw Error("cannot listen on {}: {}", format_address(address), error.what());
  }
  for (const auto& acceptor : acceptors) {
    if (std::ranges::count(acceptors_, acceptor) == 0) accept_connection(acceptor);
  }
  acceptors_ = std::move(acceptors);
}

void TlsTransport::apply_deployment(const Deployment& deployment) {
  const auto has_moved = [&, former = deployment_](NodeId node) {
    return deployment.get_listen_address(node) != former->get_listen_address(node);
  };
  asio::ssl::context tls_context = create_tls_context(deployment.get_tls_files(self_));
  if (has_moved(self_)) start_listening(*deployment.get_listen_address(self_));
  tls_context_ = std::move(tls_context);  // Each connection holds a reference to its own SSL_CTX.
  deployment_ = std::make_shared<Deployment>(deployment);
  for (const auto& [node, peer] : peers_) {
    if (peer.connection && has_moved(node)) peer.connection->close("its address has changed");
  }
}

void TlsTransport::send_message(NodeId destination, Message message) {
  if (const size_t size = message.header.size() + message.payload.size(); size > kMaxMessageBytes) {
    throw Error("a message of {} bytes exceeds the limit of {}", size, kMaxMessageBytes);
  }
  Peer& peer = peers_[destination];
  if (!peer.connection) {
    if (const auto address = deployment_->get_listen_address(destination)) {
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
  const bool is_copy = message.channel == Channel::kReplication && !message.payload.empty();
  Connection& connection = is_copy ? select_copy_connection(destination, peer) : *peer.connection;
  connection.send_message(std::move(message));
}

// Returns the connection with the shortest queue, or a new one if all are congested.
Connection& TlsTransport::select_copy_connection(NodeId destination, Peer& peer) {
  Connection* selected = peer.connection.get();
  for (const auto& connection : peer.copy_connections) {
    if (connection->get_queued_bytes() <= selected->get_queued_bytes()) selected = connection.get();
  }
  const std::optional<Address> address = deployment_->get_listen_address(destination);
  if (address && selected->get_queued_bytes() > kCongestedQueueBytes &&
      peer.copy_connections.size() < kMaxCopyConnectionCount) {
    peer.copy_connections.push_back(create_connection(asio::ip::tcp::socket(io_context_)));
    selected = peer.copy_connections.back().get();
    selected->start_client(destination, *address, 0);
  }
  return *selected;
}

size_t TlsTransport::get_queued_bytes(NodeId destination) const {
  const auto entry = peers_.find(destination);
  if (entry == peers_.end() || !entry->second.connection) return 0;
  size_t queued_bytes = entry->second.connection->get_queued_bytes();
  for (const auto& connection : entry->second.copy_connections) {
    queued_bytes += connection->get_queued_bytes();
  }
  return queued_bytes;
}

std::optional<Release> TlsTransport::get_peer_release(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry == peers_.end() ? std::nullopt : entry->second.release;
}

bool TlsTransport::has_peer_closed(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && !entry->second.connection && entry->second.has_closed;
}

void TlsTransport::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"revoked_keys", "Node keys that this node refuses",
                     static_cast<double>(revoked_key_count_)});
  metrics.push_back({"rejected_connections_total", "Incoming connections that did not authenticate",
                     static_cast<double>(rejected_connection_count_)});
  metrics.push_back({"discarded_messages_total",
                     "Messages not sent because the peer was not connected or its queue was full",
                     static_cast<double>(discarded_message_count_)});
}

void TlsTransport::close_revoked_connections() {
  const size_t key_count = access_.get_list()->revoked_keys.size();
  if (std::exchange(revoked_key_count_, key_count) == key_count) return;
  for (const auto& [address, connection] : open_connections_) connection->close_if_revoked();
}

void TlsTransport::close_silent_connections() {
  const int64_t now_us = read_clock_us(CLOCK_MONOTONIC);
  if (now_us - last_silence_check_us_ < kSecondUs) return;
  last_silence_check_us_ = now_us;
  for (const auto& [address, connection] : open_connections_) connection->close_if_silent();
}

bool TlsTransport::is_key_revoked(const std::string& key_digest) {
  return access_.get_list()->revoked_keys.contains(key_digest);
}

void TlsTransport::handle_open(const std::shared_ptr<Connection>& connection) {
  NodeId node = *connection->get_peer();
  if (node.role == Role::kFeed) {
    // All feeds have one certificate, so only their connections tell them apart.
    while (peers_[node].connection && node.index < kMaxFeedCount - 1) ++node.index;
    connection->set_peer_index(node.index);
  }
  peers_[node].release = connection->get_release();
  if (std::ranges::count(peers_[node].copy_connections, connection) > 0) return;
  const auto previous = std::exchange(peers_[node].connection, connection);
  // Two servers may connect to each other at once, so their earlier connection stays readable.
  if (previous && previous != connection && !deployment_->get_listen_address(node)) {
    previous->close("replaced by a new connection");
  }
}

void TlsTransport::handle_receive(NodeId source, const Message& message) {
  // In TLS 1.3 a client's handshake ends before the server has checked its certificate, so only a
  // received message shows that the connection works.
  Peer& peer = peers_[source];
  peer.backoff_us = 0;
  if (!std::exchange(peer.last_error, {}).empty()) {
    log_info("connected to {}", deployment_->get_node_name(source));
  }
  receiver_(source, message);
}

void TlsTransport::handle_close(const Connection& connection, const std::string& reason) {
  open_connections_.erase(&connection);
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
  std::erase_if(peer.copy_connections, [&](const auto& copy) { return copy.get() == &connection; });
  if (peer.connection.get() != &connection) return;
  for (const auto& copy : std::exchange(peer.copy_connections, {})) copy->close(reason);
  if (std::exchange(peer.last_error, reason) != reason) {
    log_warning("no connection to {} at {}: {}", deployment_->get_node_name(*node), address,
                reason);
  }
  const int64_t max_backoff_us =
      std::clamp(deployment_->timing.epoch_us / 20, kMinBackoffUs, kMaxBackoffUs);
  peer.backoff_us = std::clamp(2 * peer.backoff_us, kMinBackoffUs, max_backoff_us);
  peer.next_connect_us = read_clock_us(CLOCK_MONOTONIC) + peer.backoff_us;
  peer.has_closed = connection.has_peer_closed();
  peer.connection.reset();
}

std::shared_ptr<Connection> TlsTransport::create_connection(asio::ip::tcp::socket socket) {
  ConnectionObserver& observer = *this;
  auto connection =
      std::make_shared<Connection>(std::move(socket), tls_context_, deployment_, observer);
  open_connections_[connection.get()] = connection;
  return connection;
}

void TlsTransport::accept_connection(const std::weak_ptr<asio::ip::tcp::acceptor>& weak_acceptor) {
  const auto acceptor = weak_acceptor.lock();
  if (!acceptor) return;  // It has been replaced.
  const asio::any_io_executor executor = threads_.select_executor().value_or(get_executor());
  acceptor->async_accept(
      executor, [this, weak_acceptor](ErrorCode error, asio::ip::tcp::socket socket) {
        if (error == asio::error::operation_aborted) return;
        if (error) {
          log_error("cannot accept a connection: {}", error.message());
          const auto timer = std::make_shared<asio::steady_timer>(
              io_context_, std::chrono::microseconds(kMaxBackoffUs));
          timer->async_wait(
              [this, timer, weak_acceptor](ErrorCode) { accept_connection(weak_acceptor); });
          return;
        }
        create_connection(std::move(socket))->start_server();
        if (const auto listener = weak_acceptor.lock()) accept_queued_connections(*listener);
        accept_connection(weak_acceptor);
      });
}

// After a restart, all routers connect at once. One connection per turn of the event loop would
// make the last ones wait for all messages of the first ones.
void TlsTransport::accept_queued_connections(asio::ip::tcp::acceptor& acceptor) {
  ErrorCode error;
  acceptor.non_blocking(true, error);
  for (int count = 0; !error && count < kMaxAcceptsPerTurn; ++count) {
    asio::ip::tcp::socket socket =
        acceptor.accept(threads_.select_executor().value_or(get_executor()), error);
    if (!error) create_connection(std::move(socket))->start_server();
  }
}

}  // namespace flowstitch
