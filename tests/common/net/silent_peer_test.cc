#include <gtest/gtest.h>
#include <linux/filter.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include <future>
#include <thread>

#include "admin/authority/secrets.h"
#include "common/http/tls_context.h"
#include "common/net/node_runtime.h"
#include "common/net/socket_options.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/tick_handler.h"

namespace flowstitch {
namespace {

// Completes one handshake, and then neither reads nor writes.
class UnreadServer {
 public:
  Address get_address() const { return {"127.0.0.1", acceptor_.local_endpoint().port()}; }

  void accept_connection(const Deployment& deployment, uint16_t index) {
    context_.emplace(load_tls_context(deployment.get_tls_files({Role::kCollector, index})));
    stream_.emplace(acceptor_.accept(), *context_);
    configure_socket(stream_->next_layer().native_handle());
    stream_->handshake(asio::ssl::stream_base::server);
  }

  // The kernel then acknowledges nothing, as in a partition.
  void drop_all_segments() {
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop};
    auto& socket = stream_->next_layer();
    socket.set_option(asio::socket_base::keep_alive(false));
    ASSERT_EQ(
        setsockopt(socket.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)),
        0);
  }

 private:
  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  std::optional<asio::ssl::context> context_;
  std::optional<asio::ssl::stream<asio::ip::tcp::socket>> stream_;
};

// Neither message fits into the sockets' buffers, so its bytes stay queued until the close.
TEST(SilentPeerTest, ClosesTheConnectionToASilentPeerButNotToOneThatDoesNotRead) {
  const TemporaryDirectory directory;
  UnreadServer paused_server;
  UnreadServer silent_server;
  Deployment deployment{.directory = directory.get_path(), .routers = {{"a"}, {"b"}}};
  deployment.collectors = {{paused_server.get_address(), {"127.0.0.1", 1}},
                           {silent_server.get_address(), {"127.0.0.1", 3}},
                           {{"127.0.0.1", 4}, {"127.0.0.1", 5}}};
  initialize_deployment(deployment, {deployment.get_router_names(), {}});
  NodeRuntime runtime(deployment, {Role::kRouter, 0}, {});
  Transport& transport = runtime.get_transport();
  const Message message{Channel::kUpload, {}, SharedBytes(std::string(kMaxMessageBytes, 'x'))};
  for (const uint16_t index : {0, 1}) transport.send_message({Role::kCollector, index}, message);
  const std::future<void> servers = std::async(std::launch::async, [&] {
    paused_server.accept_connection(deployment, 0);
    silent_server.accept_connection(deployment, 1);
    silent_server.drop_all_segments();
  });

  // Continues for half the timeout after the silent peer's connection has closed.
  int64_t end_us = runtime.get_time_us() + 10 * kSilenceTimeoutUs;
  TickHandler waiter([&](int64_t now_us) {
    if (transport.get_queued_bytes({Role::kCollector, 1}) == 0) {
      end_us = std::min(end_us, now_us + kSilenceTimeoutUs / 2);
    }
    if (now_us >= end_us) runtime.stop();
  });
  runtime.run({&waiter}, 100 * kMillisecondUs);
  EXPECT_GT(transport.get_queued_bytes({Role::kCollector, 0}), 0);
  EXPECT_EQ(transport.get_queued_bytes({Role::kCollector, 1}), 0);
}

// The check that is queued before the stall runs after it, just before the next check.
TEST(SilentPeerTest, AStalledEventLoopDoesNotCountAsThePeersSilence) {
  const TemporaryDirectory directory;
  UnreadServer paused_server;
  Deployment deployment{.directory = directory.get_path(), .routers = {{"a"}, {"b"}}};
  deployment.collectors = {{paused_server.get_address(), {"127.0.0.1", 1}},
                           {{"127.0.0.1", 2}, {"127.0.0.1", 3}},
                           {{"127.0.0.1", 4}, {"127.0.0.1", 5}}};
  initialize_deployment(deployment, {deployment.get_router_names(), {}});
  NodeRuntime runtime(deployment, {Role::kRouter, 0}, {});
  Transport& transport = runtime.get_transport();
  const NodeId collector{Role::kCollector, 0};
  transport.send_message(collector,
                         {Channel::kUpload, {}, SharedBytes(std::string(kMaxMessageBytes, 'x'))});
  const std::future<void> server =
      std::async(std::launch::async, [&] { paused_server.accept_connection(deployment, 0); });

  int connected_tick_count = 0;
  TickHandler staller([&](int64_t /*now_us*/) {
    if (transport.get_peer_release(collector)) ++connected_tick_count;
    if (connected_tick_count == 2) {
      runtime.post_task(
          [] { std::this_thread::sleep_for(std::chrono::microseconds(kSilenceTimeoutUs)); });
    }
    if (connected_tick_count == 4) runtime.stop();
  });
  runtime.run({&staller}, 1100 * kMillisecondUs);
  EXPECT_GT(transport.get_queued_bytes(collector), 0);
}

}  // namespace
}  // namespace flowstitch
