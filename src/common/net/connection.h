// Internal to net/.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/config/deployment.h"
#include "common/http/host_lookup.h"
#include "common/http/tls_context.h"
#include "common/protocol/message.h"
#include "common/protocol/release.h"

namespace flowstitch {

class Connection;

class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;
  // The first two are thread-safe. The other methods are called on this executor.
  virtual asio::any_io_executor get_executor() const = 0;
  virtual bool is_key_revoked(const std::string& key_digest) = 0;
  virtual void handle_open(const std::shared_ptr<Connection>& connection) = 0;
  virtual void handle_receive(NodeId source, const Message& message) = 0;
  virtual void handle_close(const Connection& connection, const std::string& reason) = 0;
};

// One mutual TLS connection that carries framed messages. Pending operations keep it alive.
// Its public methods are for the observer's thread; `socket` may belong to another single thread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::ip::tcp::socket socket, asio::ssl::context& tls_context,
             std::shared_ptr<const Deployment> deployment, ConnectionObserver& observer);

  // Connects after `delay_us`, and accepts only the certificate of `peer`.
  void start_client(NodeId peer, const Address& address, int64_t delay_us);
  void start_server();

  // Messages queue until the handshake ends, and are lost if the connection closes.
  void send_message(Message message);
  void close(const std::string& reason);
  void close_if_revoked();
  // Call it once per second.
  void close_if_silent();

  size_t get_queued_bytes() const { return queued_bytes_; }
  // Empty on the server side until the handshake ends.
  std::optional<NodeId> get_peer() const { return peer_; }
  // Only within ConnectionObserver::handle_open.
  void set_peer_index(uint16_t index) { peer_->index = index; }
  // Valid once the handshake has ended.
  Release get_release() const { return release_; }
  // Valid once it has closed: the kernel of a directly connected client ended the stream in order.
  bool has_peer_closed() const { return has_peer_closed_; }
  const Address& get_remote_address() const { return remote_address_; }

 private:
  // Little-endian. The payload follows, then the message header.
  struct FramePrefix {
    uint16_t wire_version = 0;
    uint16_t channel = 0;
    uint32_t payload_size = 0;
    uint32_t header_size = 0;
  };

  // Returns a completion handler that closes on an error and otherwise calls `continuation`.
  template <typename Continuation>
  auto make_handler(Continuation continuation);

  void close_socket(const std::string& reason);
  void close_after_error(ErrorCode error);
  void resolve_address();
  void connect_socket();
  void finish_connect(ErrorCode error);
  void start_handshake(asio::ssl::stream_base::handshake_type type);
  void finish_handshake();
  void check_peer_key();
  void queue_local_endpoint();
  void check_peer_endpoint();
  void read_prefix();
  void read_body();
  void continue_body(asio::mutable_buffer remainder);
  void deliver_message();
  void resume_reading();
  void write_next_message();

  asio::ssl::stream<asio::ip::tcp::socket> stream_;
  std::optional<HostLookup> lookup_;
  asio::steady_timer timer_;
  std::shared_ptr<const Deployment> deployment_;  // Empty after the handshake.
  ConnectionObserver& observer_;
  std::optional<NodeId> peer_;
  Release release_ = kCurrentRelease;
  Address remote_address_;
  std::vector<asio::ip::tcp::endpoint> endpoints_;  // The one being connected, then untried ones.
  bool is_established_ = false;
  bool is_closed_ = false;
  bool is_direct_ = false;  // The client has stated the endpoint that this server sees.
  bool has_peer_closed_ = false;
  uint32_t received_segment_count_ = 0;
  int64_t last_segment_us_ = 0;  // When close_if_silent last saw that count change.
  FramePrefix incoming_prefix_;
  Message incoming_message_;
  size_t undelivered_bytes_ = 0;
  bool is_read_paused_ = false;
  FramePrefix outgoing_prefix_;
  std::deque<Message> queue_;  // The front message is being written once established.
  std::atomic<size_t> queued_bytes_ = 0;
};

}  // namespace flowstitch
