// HttpExchange::confirm_connection without TLS 1.3. Plain HTTP takes the same path as TLS 1.2.
#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <array>
#include <future>
#include <string>
#include <string_view>

#include "common/base/file_descriptor.h"
#include "common/http/server.h"

namespace flowstitch {
namespace {

const HttpServerOptions kPlainServerOptions{"test", {"127.0.0.1", 0}, 4};

FileDescriptor send_plain_request(const HttpServer& server, std::string_view version) {
  FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address{AF_INET, htons(server.get_port()), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  const std::string request = "GET / HTTP/" + std::string(version) + "\r\n\r\n";
  EXPECT_EQ(send(client.get(), request.data(), request.size(), 0), std::ssize(request));
  return client;
}

// The bytes that a server sends if its handler first confirms the connection `call_count` times.
std::string fetch_after_confirmations(int call_count, bool is_streamed,
                                      std::string_view version = "1.1") {
  const HttpServer server(kPlainServerOptions, [&](HttpExchange& exchange) {
    bool is_confirmed = true;
    for (int call = 0; call < call_count; ++call) is_confirmed &= exchange.confirm_connection();
    const std::string body = is_confirmed ? "confirmed" : "unconfirmed";
    if (!is_streamed) return exchange.send_response({.status = 200, .body = body});
    exchange.stream_response({.status = 200}, [&](const HttpBodySink& sink) { sink(body); });
  });
  const FileDescriptor client = send_plain_request(server, version);
  std::string response;
  std::array<char, 256> buffer{};
  for (ssize_t size = 0; (size = recv(client.get(), buffer.data(), buffer.size(), 0)) > 0;) {
    response.append(buffer.data(), size);
  }
  return response;
}

TEST(ConnectionCheckTest, ConfirmationsDoNotChangeTheResponse) {
  for (const bool is_streamed : {false, true}) {
    const std::string expected = fetch_after_confirmations(0, is_streamed);
    ASSERT_TRUE(expected.starts_with("HTTP/1.1 200 OK\r\n")) << expected;
    for (const int call_count : {1, 9}) {
      EXPECT_EQ(fetch_after_confirmations(call_count, is_streamed), expected);
    }
    EXPECT_EQ(fetch_after_confirmations(12, is_streamed),
              "HTTP/1.1 100 Continue\r\n\r\n" + expected);
  }
}

TEST(ConnectionCheckTest, AnHttp10ClientGetsNoInterimResponse) {
  const std::string response = fetch_after_confirmations(10, /*is_streamed=*/false, "1.0");
  EXPECT_TRUE(response.starts_with("HTTP/1.1 200 OK\r\n")) << response;
  EXPECT_TRUE(response.ends_with("\nunconfirmed")) << response;
}

TEST(ConnectionCheckTest, DetectsAClientBehindAPartition) {
  std::promise<void> partition;
  std::promise<bool> is_confirmed;
  const std::future<void> partition_begun = partition.get_future();
  std::future<bool> result = is_confirmed.get_future();
  const HttpServer server(kPlainServerOptions, [&](HttpExchange& exchange) {
    exchange.mark_authenticated();
    partition_begun.wait();
    is_confirmed.set_value(exchange.confirm_connection());
  });
  const FileDescriptor client = send_plain_request(server, "1.1");
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_packet};
  EXPECT_EQ(setsockopt(client.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
  partition.set_value();
  EXPECT_FALSE(result.get());
}

}  // namespace
}  // namespace flowstitch
