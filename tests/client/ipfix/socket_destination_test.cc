#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sched.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <future>
#include <string>
#include <thread>
#include <vector>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/read.hpp>

#include "client/follow/stop_signal.h"
#include "client/ipfix/destination.h"
#include "common/base/error.h"
#include "common/base/file.h"
#include "common/base/file_descriptor.h"
#include "common/config/deployment.h"
#include "tests/support/temporary_directory.h"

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

TEST_F(TcpDestinationTest, ReportsAFailureAfterTheLastMessage) {
  destination_->send_message("records");
  destination_->confirm_delivery();
  receiver_.close();  // With unread bytes, that resets the connection.
  EXPECT_THROW(destination_->confirm_delivery(), UnavailableError);
}

TEST_F(TcpDestinationTest, SyncWaitsUntilTheReceiversHostHasEveryByte) {
  receiver_.set_option(tcp::socket::receive_buffer_size(4096));
  const std::string bytes(200'000, 'x');
  destination_->send_message("templates");
  destination_->send_message(bytes);
  const auto sync = std::async(std::launch::async, [&] { destination_->sync_messages(); });
  EXPECT_EQ(sync.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  receiver_.close();
  sync.wait();
  EXPECT_THROW(destination_->confirm_delivery(), UnavailableError);
}

// A process cannot forget a stop signal, so a child receives it.
TEST_F(TcpDestinationTest, AStopEndsASyncWithoutAnError) {
  receiver_.set_option(tcp::socket::receive_buffer_size(4096));
  destination_->send_message("templates");
  destination_->send_message(std::string(200'000, 'x'));
  const auto stop_during_sync = [&] {
    raise(SIGTERM);
    destination_->sync_messages();
    try {
      destination_->confirm_delivery();
    } catch (const InterruptedError&) {
      _exit(0);
    }
  };
  EXPECT_EXIT(run_sessions(false, stop_during_sync), testing::ExitedWithCode(0), "");
}

// Moves this thread to a new network namespace, and returns a path that names it.
std::string enter_new_namespace(std::vector<FileDescriptor>& namespaces) {
  EXPECT_EQ(unshare(CLONE_NEWNET), 0);
  namespaces.emplace_back(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  return fmt::format("/proc/{}/fd/{}", getpid(), namespaces.back().get());
}

void run_script(const std::string& script) { ASSERT_EQ(std::system(script.c_str()), 0) << script; }

void check_path_with_small_mtu() {
  std::vector<FileDescriptor> namespaces;
  const std::string sender_path = enter_new_namespace(namespaces);
  const std::string router_path = enter_new_namespace(namespaces);
  enter_new_namespace(namespaces);
  const auto configure = [](const std::string& name, int network, int host) {
    run_script(
        fmt::format("ip link set lo up && echo 0 > /proc/sys/net/ipv6/conf/{0}/accept_dad && "
                    "ip link set {0} up && ip address add 10.0.{1}.{2}/24 dev {0} && "
                    "ip address add fd00:{1}::{2}/64 dev {0}",
                    name, network, host));
  };
  run_script("ip link add receiver mtu 1300 type veth peer name far mtu 1300 netns " + router_path);
  configure("receiver", 2, 2);
  run_script("ip route add default via 10.0.2.1 && ip route add default via fd00:2::1");
  boost::asio::io_context io_context;
  boost::asio::ip::udp::socket receiver(io_context, {boost::asio::ip::udp::v6(), 4739});
  ASSERT_EQ(setns(namespaces[1].get(), CLONE_NEWNET), 0);
  run_script(
      "echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding "
      ">/dev/null && "
      "ip link add near type veth peer name sender netns " +
      sender_path);
  configure("far", 2, 1);
  configure("near", 1, 1);
  ASSERT_EQ(setns(namespaces[0].get(), CLONE_NEWNET), 0);
  configure("sender", 1, 2);
  run_script("ip route add default via 10.0.1.1 && ip route add default via fd00:1::1");
  for (const char* target : {"udp://10.0.2.2:4739", "udp://[fd00:2::2]:4739"}) {
    const auto destination = open_destination(target, 1000);
    std::string message(destination->get_max_message_bytes(), 'x');
    destination->send_message(message);
    pollfd request{receiver.native_handle(), POLLIN, 0};
    ASSERT_EQ(poll(&request, 1, 10'000), 1) << target;
    EXPECT_EQ(receiver.receive(boost::asio::buffer(message)), message.size());
  }
}

// Runs `check` in new namespaces whose /etc/hosts has `hosts`.
void run_with_hosts(const std::string& hosts, const std::function<void()>& check) {
  const TemporaryDirectory directory;
  const std::string hosts_path = directory.get_path() + "/hosts";
  write_file(hosts_path, hosts);
  bool has_namespace = false;
  std::thread([&] {
    has_namespace = unshare(CLONE_NEWNET | CLONE_NEWNS) == 0;
    if (!has_namespace) return;
    run_script(fmt::format(
        "ip link set lo up && mount --make-rprivate / && mount --bind {} /etc/hosts", hosts_path));
    EXPECT_NO_THROW(check());
  }).join();
  if (!has_namespace) GTEST_SKIP() << "a network namespace needs root";
}

TEST(UdpDestinationTest, FindsTheReceiverAtEitherAddressOfAName) {
  run_with_hosts("::1 receiver.test\n127.0.0.1 receiver.test\n", [] {
    boost::asio::io_context io_context;
    for (const char* address : {"::1", "127.0.0.1"}) {
      boost::asio::ip::udp::socket receiver(io_context,
                                            {boost::asio::ip::make_address(address), 4739});
      const auto destination = open_destination("udp://receiver.test:4739", 1000);
      destination->send_message("templates");
      EXPECT_EQ(receiver.available(), 9) << address;
      EXPECT_EQ(destination->get_confirmed_target(), "udp://" + format_address({address, 4739}));
    }
  });
}

TEST(UdpDestinationTest, DoesNotLeaveARefusingAddressForASilentOne) {
  run_with_hosts("::1 receiver.test\n192.0.2.1 receiver.test\n", [] {
    run_script(
        "ip address add 192.0.2.1/32 dev lo && nft 'table ip filter { chain input { "
        "type filter hook input priority 0; udp dport 4739 drop; }; }'");
    const auto destination = open_destination("udp://receiver.test:4739", 1000);
    EXPECT_THROW(destination->send_message("templates"), UnavailableError);
    EXPECT_EQ(destination->get_confirmed_target(), std::nullopt);
  });
}

TEST(UdpDestinationTest, LosesNothingOnAPathWithASmallMtu) {
  bool has_namespace = false;
  std::thread([&] {
    has_namespace = unshare(CLONE_NEWNET) == 0;
    if (!has_namespace) return;
    EXPECT_NO_THROW(check_path_with_small_mtu());
  }).join();
  if (!has_namespace) GTEST_SKIP() << "a network namespace needs root";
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
