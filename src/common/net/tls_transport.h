// Internal to net/.
#pragma once

#include <functional>
#include <map>

#include "common/config/access_list.h"
#include "common/net/connection.h"
#include "common/net/connection_threads.h"
#include "common/protocol/state_machine.h"

namespace flowstitch {

// Keeps one connection per peer for sending, and more for a replica's copies. Connects on demand,
// with exponential backoff.
class TlsTransport final : public Transport, private ConnectionObserver {
 public:
  using Receiver = std::function<void(NodeId source, const Message& message)>;

  // Listens if `self` has an address. `threads` must outlive `io_context`.
  TlsTransport(asio::io_context& io_context, ConnectionThreads& threads,
               const Deployment& deployment, NodeId self, Receiver receiver);
  ~TlsTransport() override { threads_.stop(); }

  void send_message(NodeId destination, Message message) override;
  size_t get_queued_bytes(NodeId destination) const override;
  std::optional<Release> get_peer_release(NodeId peer) const override;
  bool has_peer_closed(NodeId peer) const override;
  void collect_metrics(Metrics& metrics) const;
  // Applies changes of access.toml. Call it at least once per second.
  void close_revoked_connections();
  // Call it at least once per second.
  void close_silent_connections();
  // Later handshakes use the present certificate and nodes. Closes the connections to peers whose
  // address has changed. Throws Error, and changes nothing, if it cannot listen or load a file.
  void apply_deployment(const Deployment& deployment);

  const Deployment& get_deployment() const { return *deployment_; }

 private:
  struct Peer {
    std::shared_ptr<Connection> connection;
    std::vector<std::shared_ptr<Connection>> copy_connections;
    bool has_closed = false;
    std::optional<Release> release;
    int64_t backoff_us = 0;
    int64_t next_connect_us = 0;  // By the monotonic clock.
    std::string last_error;       // A repeated error is logged once.
  };

  asio::any_io_executor get_executor() const override { return io_context_.get_executor(); }
  bool is_key_revoked(const std::string& key_digest) override;
  void handle_open(const std::shared_ptr<Connection>& connection) override;
  void handle_receive(NodeId source, const Message& message) override;
  void handle_close(const Connection& connection, const std::string& reason) override;
  std::shared_ptr<Connection> create_connection(asio::ip::tcp::socket socket);
  void start_listening(const Address& address);
  Connection& select_copy_connection(NodeId destination, Peer& peer);
  void accept_connection(const std::weak_ptr<asio::ip::tcp::acceptor>& weak_acceptor);
  void accept_queued_connections(asio::ip::tcp::acceptor& acceptor);

  asio::io_context& io_context_;
  ConnectionThreads& threads_;
  std::shared_ptr<const Deployment> deployment_;
  NodeId self_;
  Receiver receiver_;
  asio::ssl::context tls_context_;
  AccessListWatcher access_;
  size_t revoked_key_count_ = 0;
  Acceptors acceptors_;
  std::map<NodeId, Peer> peers_;
  std::map<const Connection*, std::shared_ptr<Connection>> open_connections_;
  int64_t last_silence_check_us_ = 0;
  int64_t last_rejection_log_us_ = 0;
  uint64_t rejected_connection_count_ = 0;
  uint64_t discarded_message_count_ = 0;
};

}  // namespace flowstitch
