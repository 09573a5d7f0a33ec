#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>
#include <string>
#include <thread>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>

#include "client/ipfix/destination.h"
#include "common/base/error.h"

namespace flowstitch::client {
namespace {

using boost::asio::ip::tcp;

class TcpDestinationTest : public testing::Test {
 protected:
  std::string read_bytes(size_t size) {
    std::string bytes(size, '\0');
    boost::asio::read(receiver_, boost::asio::buffer(bytes));
    return bytes;
  }

  boost::asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::unique_ptr<Destination> destination_ =
      open_destination("tcp://127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port()), 1);
  tcp::socket receiver_ = acceptor_.accept();
};

TEST_F(TcpDestinationTest, FailsTheFirstMessageAfterTheReceiverHasClosed) {
  destination_->send_message("templates");
  EXPECT_EQ(read_bytes(9), "templates");
  receiver_.close();
  EXPECT_THROW(destination_->send_message("records"), UnavailableError);
}

TEST_F(TcpDestinationTest, SendsToAReceiverThatHasClosedOnlyItsOwnDirection) {
  receiver_.shutdown(tcp::socket::shutdown_send);
  destination_->send_message("templates");
  destination_->send_message("records");
  EXPECT_EQ(read_bytes(16), "templatesrecords");
}

TEST(UdpDestinationTest, FailsBeforeTheRecordsIfTheHostIsUnreachable) {
  bool has_namespace = false;
  // A network namespace belongs to one thread.
  std::thread([&] {
    has_namespace = unshare(CLONE_NEWNET) == 0;
    if (!has_namespace) return;
    ASSERT_EQ(std::system("ip link set lo up && ip link add near up type veth peer far && "
                          "ip link set far up && ip address add 192.0.2.1/24 dev near"),
              0);
    const auto destination = open_destination("udp://192.0.2.2:4739", 1000);
    EXPECT_THROW((destination->send_message("templates"), destination->send_message("records")),
                 UnavailableError);
  }).join();
  if (!has_namespace) GTEST_SKIP() << "a network namespace needs root";
}

}  // namespace
}  // namespace flowstitch::client
