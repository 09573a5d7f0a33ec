#include "common/net/node_runtime.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>

#include <fstream>
#include <future>
#include <thread>

#include "admin/authority/secrets.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/clock/clock_record.h"
#include "common/config/pem.h"
#include "common/http/tls_context.h"
#include "common/net/node_clock.h"
#include "common/net/worker_executor.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/tick_handler.h"

namespace flowstitch {
namespace {

constexpr NodeId kRouter{Role::kRouter, 1};
constexpr NodeId kCollector{Role::kCollector, 0};

Address find_free_address() {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  EXPECT_EQ(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size), 0);
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
  close(descriptor);
  return {"127.0.0.1", ntohs(address.sin_port)};
}

// Only collector 0 runs, so the other addresses are never used.
Deployment create_deployment(const std::string& directory, const Address& collector_address) {
  Deployment deployment{.directory = directory, .routers = {{"a"}, {"b"}}};
  deployment.collectors = {{collector_address, {"127.0.0.1", 1}},
                           {{"127.0.0.1", 2}, {"127.0.0.1", 3}},
                           {{"127.0.0.1", 4}, {"127.0.0.1", 5}}};
  initialize_deployment(deployment, {deployment.get_router_names(), {}});
  return deployment;
}

// Returns each message with its sender's identity as the header.
class EchoServer : public StateMachine {
 public:
  explicit EchoServer(const Deployment& deployment, NodeId self = kCollector)
      : runtime_(deployment, self, {.connection_thread_count = 2}),
        thread_([this] { runtime_.run({this}, kSecondUs); }) {}
  ~EchoServer() override { runtime_.stop(); }

  void handle_message(int64_t, NodeId source, const Message& message) override {
    runtime_.get_transport().send_message(
        source, {message.channel, SharedBytes(format_node_id(source)), message.payload});
  }
  void handle_tick(int64_t) override {}

  std::optional<Release> get_router_release() {
    std::promise<std::optional<Release>> release;
    runtime_.post_task(
        [&] { release.set_value(runtime_.get_transport().get_peer_release(kRouter)); });
    return release.get_future().get();
  }

  bool has_router_closed() {
    std::promise<bool> has_closed;
    runtime_.post_task(
        [&] { has_closed.set_value(runtime_.get_transport().has_peer_closed(kRouter)); });
    return has_closed.get_future().get();
  }

 private:
  NodeRuntime runtime_;
  std::jthread thread_;
};

// Sends `payload` at every tick until a reply arrives or `timeout_us` passes.
class EchoClient : public StateMachine {
 public:
  explicit EchoClient(const Deployment& deployment, const RuntimeOptions& options = {})
      : runtime_(deployment, kRouter, options) {}

  std::optional<Message> request_echo(std::string payload, int64_t timeout_us) {
    payload_ = SharedBytes(std::move(payload));
    deadline_us_ = runtime_.get_time_us() + timeout_us;
    runtime_.run({this}, 50 * kMillisecondUs);
    return reply_;
  }
  std::optional<Release> get_collector_release() {
    return runtime_.get_transport().get_peer_release(kCollector);
  }
  void handle_message(int64_t, NodeId source, const Message& message) override {
    EXPECT_EQ(source, kCollector);
    reply_ = message;
    runtime_.stop();
  }
  void handle_tick(int64_t now_us) override {
    if (now_us > deadline_us_) runtime_.stop();
    runtime_.get_transport().send_message(kCollector, {Channel::kUpload, {}, payload_});
  }

 private:
  NodeRuntime runtime_;
  SharedBytes payload_;
  int64_t deadline_us_ = 0;
  std::optional<Message> reply_;
};

class NodeRuntimeTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  Address address_ = find_free_address();
  Deployment deployment_ = create_deployment(directory_.get_path(), address_);
};

TEST_F(NodeRuntimeTest, DeliversLargePayloadWithSenderIdentity) {
  std::string payload;
  for (int index = 0; index < 300'000; ++index) payload += std::to_string(index);
  EchoServer server(deployment_);
  const auto reply = EchoClient(deployment_).request_echo(payload, 30 * kSecondUs);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->channel, Channel::kUpload);
  EXPECT_EQ(reply->header.view(), "router:1");
  EXPECT_TRUE(reply->payload.view() == payload);
}

// As on a router whose packets take all of its time.
TEST_F(NodeRuntimeTest, OverdueTicksDoNotLimitAConnectionToOneTlsRecordEach) {
  constexpr size_t kRecordCount = 128;
  EchoServer server(deployment_);
  NodeRuntime runtime(deployment_, kRouter, {});
  Transport& transport = runtime.get_transport();
  transport.send_message(kCollector,
                         {Channel::kUpload, {}, SharedBytes(std::string(kRecordCount << 14, 'x'))});
  size_t connected_tick_count = 0;
  TickHandler slow_handler([&](int64_t /*now_us*/) {
    if (transport.get_queued_bytes(kCollector) == 0) return runtime.stop();
    if (transport.get_peer_release(kCollector)) ++connected_tick_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  });
  runtime.run({&slow_handler}, kMillisecondUs);
  EXPECT_GT(transport.get_peer_release(kCollector), std::nullopt);
  EXPECT_LT(connected_tick_count, kRecordCount / 2);
}

TEST_F(NodeRuntimeTest, ConnectsToServerThatStartsLater) {
  std::optional<EchoServer> server;
  std::jthread starter([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    server.emplace(deployment_);
  });
  EXPECT_TRUE(EchoClient(deployment_).request_echo("", 30 * kSecondUs));
}

TEST_F(NodeRuntimeTest, BothEndsLearnTheRelease) {
  EchoServer server(deployment_);
  EchoClient client(deployment_);
  EXPECT_EQ(client.get_collector_release(), std::nullopt);
  EXPECT_EQ(server.get_router_release(), std::nullopt);
  ASSERT_TRUE(client.request_echo("x", 30 * kSecondUs));
  EXPECT_EQ(client.get_collector_release(), kCurrentRelease);
  EXPECT_EQ(server.get_router_release(), kCurrentRelease);
}

class ReleaseTest : public NodeRuntimeTest {
 protected:
  // Exchanges one empty frame as a router that offers the ALPN list `protocols`.
  ErrorCode exchange_frame(std::string_view protocols, uint16_t wire_version = 1,
                           bool awaits_close = false) {
    asio::io_context io_context;
    asio::ssl::context context = load_tls_context(deployment_.get_tls_files(kRouter));
    SSL_CTX_set_alpn_protos(context.native_handle(),
                            reinterpret_cast<const unsigned char*>(protocols.data()),
                            protocols.size());
    asio::ssl::stream<asio::ip::tcp::socket> stream(io_context, context);
    stream.next_layer().connect({asio::ip::address_v4::loopback(), address_.port});
    std::array<uint16_t, 6> frame{wire_version, static_cast<uint16_t>(Channel::kUpload)};
    ErrorCode error;
    stream.handshake(asio::ssl::stream_base::client, error);
    if (!error) stream.write_some(asio::buffer(frame), error);
    if (!error) stream.read_some(asio::buffer(frame), error);
    if (error || !awaits_close) return error;
    stream.next_layer().shutdown(asio::socket_base::shutdown_send);
    while (!error) stream.read_some(asio::buffer(frame), error);
    return error;
  }

  EchoServer server_{deployment_};
};

TEST_F(ReleaseTest, APeerWithoutAReleaseIsVersion6) {
  ASSERT_FALSE(exchange_frame(""));
  EXPECT_EQ(server_.get_router_release(), Release::kVersion6);
}

TEST_F(ReleaseTest, ALaterPeerSpeaksTheCommonRelease) {
  ASSERT_FALSE(exchange_frame("\016flowstitch/0.8\016flowstitch/0.7"));
  EXPECT_EQ(server_.get_router_release(), Release::kVersion7);
}

TEST_F(ReleaseTest, OnlyTheEndOfAProcessClosesAConnectionInOrder) {
  EXPECT_EQ(exchange_frame("", /*wire_version=*/2), asio::error::connection_reset);
  EXPECT_FALSE(server_.has_router_closed());
  // A client that ends with an unread reply sends a reset, so this may take several clients.
  const int64_t deadline_us = read_clock_us(CLOCK_MONOTONIC) + 30 * kSecondUs;
  while (!server_.has_router_closed()) {
    ASSERT_LT(read_clock_us(CLOCK_MONOTONIC), deadline_us);
    ASSERT_TRUE(EchoClient(deployment_).request_echo("x", 30 * kSecondUs));
  }
}

// Release 0.6.0 also sends a FIN for a connection that its running process closes.
TEST_F(ReleaseTest, AFinOfVersion6IsNotTheEndOfAProcess) {
  EXPECT_EQ(exchange_frame("", /*wire_version=*/1, /*awaits_close=*/true),
            asio::error::connection_reset);
  EXPECT_FALSE(server_.has_router_closed());
}

TEST_F(ReleaseTest, AFinOfAProxyIsNotTheEndOfAProcess) {
  using asio::ip::tcp;
  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  deployment_.collectors[0].address.port = acceptor.local_endpoint().port();
  std::jthread client(
      [this] { EXPECT_TRUE(EchoClient(deployment_).request_echo("x", 30 * kSecondUs)); });
  tcp::socket client_socket = acceptor.accept();
  tcp::socket server_socket(io_context);
  server_socket.connect({asio::ip::address_v4::loopback(), address_.port});
  // Returns the error that ends the stream of `source`.
  const auto forward_stream = [](tcp::socket& source, tcp::socket& destination) {
    std::array<char, 4096> bytes{};
    ErrorCode error;
    while (const size_t size = source.read_some(asio::buffer(bytes), error))
      send(destination.native_handle(), bytes.data(), size, MSG_NOSIGNAL);
    return error;
  };
  auto server_error = std::async(std::launch::async, forward_stream, std::ref(server_socket),
                                 std::ref(client_socket));
  forward_stream(client_socket, server_socket);
  server_socket.shutdown(asio::socket_base::shutdown_send);
  EXPECT_EQ(server_error.get(), asio::error::connection_reset);
  EXPECT_FALSE(server_.has_router_closed());
}

TEST_F(ReleaseTest, RefusesAPeerWithoutACommonRelease) {
  EXPECT_TRUE(exchange_frame("\016flowstitch/0.9\016flowstitch/0.8"));
  EXPECT_EQ(server_.get_router_release(), std::nullopt);
}

TEST_F(NodeRuntimeTest, ConnectsToAHostName) {
  EchoServer server(deployment_);
  deployment_.collectors[0].address.host = "localhost";
  EXPECT_TRUE(EchoClient(deployment_).request_echo("", 30 * kSecondUs));
}

TEST_F(NodeRuntimeTest, RejectsClientOfAnotherAuthority) {
  const TemporaryDirectory other_directory;
  const Deployment other = create_deployment(other_directory.get_path(), address_);
  write_file(other.get_authority_path(), read_file(deployment_.get_authority_path()));
  EchoServer server(deployment_);
  EXPECT_FALSE(EchoClient(other).request_echo("x", kSecondUs / 2));
}

TEST_F(NodeRuntimeTest, RejectsServerWithCertificateOfAnotherNode) {
  Deployment swapped = deployment_;
  std::swap(swapped.collectors[0], swapped.collectors[1]);
  EchoServer server(swapped, {Role::kCollector, 1});
  EXPECT_FALSE(EchoClient(deployment_).request_echo("x", kSecondUs / 2));
}

// The collector's certificate is valid from day 10 to day 20 after the system time.
class CertificateClockTest : public NodeRuntimeTest {
 protected:
  static constexpr int64_t kDayUs = 86'400 * kSecondUs;

  void SetUp() override { write_certificate(deployment_, 10, 20); }
  void TearDown() override { set_certificate_clock({}); }

  // Replaces the collector's certificate with one that the authority of `issuer` signs.
  void write_certificate(const Deployment& issuer, int first_day, int last_day) {
    const std::string path = deployment_.get_tls_files(kCollector).certificate_path;
    const Handle<X509> certificate = parse_certificate(read_file(path), path);
    X509_time_adj_ex(X509_getm_notBefore(certificate.get()), first_day, 0, nullptr);
    X509_time_adj_ex(X509_getm_notAfter(certificate.get()), last_day, 0, nullptr);
    const Handle<EVP_PKEY> key = read_private_key(issuer.directory + "/authority/ca.key");
    ASSERT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
    write_file(path, serialize_to_string("encode " + path, [&](BIO* stream) {
                 return PEM_write_bio_X509(stream, certificate.get());
               }));
  }

  // The router has booted, and its data directory has reached `floor_day`.
  bool can_connect(int floor_day, int64_t timeout_us) {
    const TemporaryDirectory data_directory;
    pb::ClockRecord record;
    record.set_format_version(kClockRecordFormatVersion);
    record.set_time_us(read_clock_us() + floor_day * kDayUs);
    write_clock_record(data_directory.get_path(), record);
    NodeRuntime runtime(deployment_, kRouter, {});
    const NodeClock clock(runtime, deployment_, kRouter,
                          {.data_directory = data_directory.get_path()});
    const EchoServer server(deployment_);
    return EchoClient(deployment_).request_echo("x", timeout_us).has_value();
  }
};

TEST_F(CertificateClockTest, ASystemClockBehindTheFloorIsolatesNoNode) {
  EXPECT_TRUE(can_connect(15, 30 * kSecondUs));
  EXPECT_FALSE(can_connect(5, kSecondUs / 2));
  EXPECT_FALSE(can_connect(25, kSecondUs / 2));
}

TEST_F(CertificateClockTest, AnOldFloorDoesNotExtendACertificate) {
  write_certificate(deployment_, -20, -10);
  EXPECT_FALSE(can_connect(-15, kSecondUs / 2));
}

TEST_F(CertificateClockTest, ASystemClockAheadOfTheAdmittedTimeIsolatesNoNode) {
  write_certificate(deployment_, -20, -10);
  set_certificate_clock([] { return read_clock_us() - 15 * kDayUs; });
  const EchoServer server(deployment_);
  EXPECT_TRUE(EchoClient(deployment_).request_echo("x", 30 * kSecondUs));
}

TEST_F(CertificateClockTest, TheSignatureIsStillVerified) {
  const TemporaryDirectory other_directory;
  write_certificate(create_deployment(other_directory.get_path(), address_), 10, 20);
  EXPECT_FALSE(can_connect(15, kSecondUs / 2));
}

TEST_F(NodeRuntimeTest, ATasksInputErrorEndsTheNodeAsARestartableFailure) {
  NodeRuntime runtime(deployment_, kRouter, {});
  WorkerExecutor executor(runtime);
  executor.submit_task([] { throw InputError("flow_count is nan"); }, [](int64_t) {});
  try {
    runtime.run({}, kSecondUs);
    ADD_FAILURE() << "the node ignored the task's exception";
  } catch (const Error& error) {
    EXPECT_STREQ(error.what(), "flow_count is nan");
    EXPECT_EQ(dynamic_cast<const InputError*>(&error), nullptr);
  }
}

struct PartitionedHost : Host {
  bool is_partitioned() const override { return !is_healed; }
  std::atomic<bool> is_healed = false;
};

TEST_F(NodeRuntimeTest, LosesMessagesOnlyWhileHostIsPartitioned) {
  const auto host = std::make_shared<PartitionedHost>();
  const RuntimeOptions options{.host = host};
  EchoServer server(deployment_);
  EXPECT_FALSE(EchoClient(deployment_, options).request_echo("x", kSecondUs / 2));
  EchoClient client(deployment_, options);
  host->is_healed = true;
  EXPECT_TRUE(client.request_echo("x", 30 * kSecondUs));
}

}  // namespace
}  // namespace flowstitch
