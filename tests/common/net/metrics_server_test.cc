#include "common/net/metrics_server.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "common/base/file_descriptor.h"

namespace flowstitch {
namespace {

class MetricsServerTest : public testing::Test {
 protected:
  FileDescriptor send_bytes(std::string_view bytes) const {
    FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{AF_INET, htons(server_.get_port()), {htonl(INADDR_LOOPBACK)}};
    EXPECT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              0);
    EXPECT_EQ(send(client.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    return client;
  }

  // Reads until the server closes the connection.
  std::string fetch_response(std::string_view request) const {
    const FileDescriptor client = send_bytes(request);
    std::string response(4096, '\0');
    response.resize(recv(client.get(), response.data(), response.size(), MSG_WAITALL));
    return response;
  }

  MetricsServer server_{{"127.0.0.1", 0}, [] { return Metrics{{"test_total", "Help", 7}}; }};
};

TEST_F(MetricsServerTest, ClosesAConnectionWithOversizedHeaders) {
  std::string request = "GET /metrics HTTP/1.1\r\n";
  while (request.size() <= 64 << 10) request += "Name: value\r\n";
  EXPECT_EQ(fetch_response(request + "\r\n"), "");
}

TEST_F(MetricsServerTest, AnswersWhileIncompleteRequestsOccupyEverySlot) {
  std::vector<FileDescriptor> clients(40);
  for (FileDescriptor& client : clients) client = send_bytes("GET /met");
  EXPECT_TRUE(
      fetch_response("GET /metrics HTTP/1.1\r\n\r\n").ends_with("flowstitch_test_total 7\n"));
}

TEST_F(MetricsServerTest, DoesNotParseAnUnreadBodyAsARequest) {
  EXPECT_TRUE(fetch_response("GET /healthz HTTP/1.1\r\nContent-Length: 25\r\n\r\n"
                             "GET /metrics HTTP/1.1\r\n\r\n")
                  .ends_with("\r\n\r\nok\n"));
}

}  // namespace
}  // namespace flowstitch
