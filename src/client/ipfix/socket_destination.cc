#include "client/ipfix/socket_destination.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <thread>
#include <vector>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "client/follow/stop_signal.h"
#include "common/base/error.h"
#include "common/config/deployment.h"

namespace flowstitch::client {
namespace {

namespace asio = boost::asio;

using Clock = std::chrono::steady_clock;

// Datagrams go out in bursts of this duration, which a default receive buffer holds.
constexpr std::chrono::microseconds kBurstDuration(500);
constexpr std::chrono::milliseconds kQueuePollInterval(1);
// Sends to a stopped collector succeed until its ICMP error or TCP reset arrives. After an idle
// period, the records wait this long for the probe's error.
constexpr std::chrono::milliseconds kRefusalTimeout(300);
constexpr std::chrono::seconds kMinIdleDuration(1);
// A router reports a host as unreachable after three neighbor solicitations in 3 s.
constexpr std::chrono::milliseconds kUnreachableHostTimeout(3500);
constexpr std::chrono::seconds kMinLongIdleDuration(5);
constexpr std::chrono::seconds kStopTimeout(3);
// IPv6 routers do not fragment, but every path has an MTU of at least 1,280 bytes.
constexpr size_t kMaxIpv6PayloadBytes = 1232;

template <typename Protocol>
class SocketDestination : public Destination {
 public:
  void confirm_delivery() override {
    wait_for_errors(kRefusalTimeout);
    check_pending_error();
  }

 protected:
  explicit SocketDestination(const std::string& target) : target_(target) {
    const Address address = parse_address(target.substr(target.find("//") + 2));
    boost::system::error_code error;
    const auto endpoints = typename Protocol::resolver(io_context_)
                               .resolve(address.host, std::to_string(address.port), error);
    check_error(error);
    next_endpoints_.assign(endpoints.begin(), endpoints.end());
    connect_next_endpoint();
  }

  bool has_next_loopback_endpoint() const {
    return !next_endpoints_.empty() && next_endpoints_.front().address().is_loopback();
  }

  void connect_next_endpoint() {
    boost::system::error_code error;
    const auto endpoint =
        asio::connect(socket_, next_endpoints_.begin(), next_endpoints_.end(), error);
    check_error(error);
    endpoint_ = *endpoint;
    next_endpoints_.erase(next_endpoints_.begin(), endpoint + 1);
    last_send_time_ = {};
  }

  Clock::duration get_idle_duration() const { return Clock::now() - last_send_time_; }

  void send_bytes(std::string_view bytes) {
    while (!bytes.empty()) {
      boost::system::error_code error;
      bytes.remove_prefix(socket_.send(asio::buffer(bytes), 0, error));
      if (error == asio::error::no_buffer_space) {
        check_stop_signal();
        std::this_thread::sleep_for(kQueuePollInterval);  // The interface's queue dropped them.
      } else {
        check_error(error);
      }
    }
    last_send_time_ = Clock::now();
  }

  // Waits until TCP has an acknowledgement for every byte, or UDP has resolved its next hop.
  // Returns false if the socket fails first, or kStopTimeout after a stop signal.
  bool wait_for_empty_queue() {
    for (int queued_bytes = 0;
         ioctl(socket_.native_handle(), SIOCOUTQ, &queued_bytes) == 0 && queued_bytes > 0;) {
      if (is_stopping()) stop_deadline_ = std::min(stop_deadline_, Clock::now() + kStopTimeout);
      if (Clock::now() > stop_deadline_) return false;
      pollfd events{socket_.native_handle(), 0, 0};
      if (poll(&events, 1, kQueuePollInterval.count()) > 0) return false;
    }
    return true;
  }

  // The next send reports an error that arrives within `error_timeout` after the queue is empty.
  void wait_for_errors(Clock::duration error_timeout) {
    if (!wait_for_empty_queue()) {
      check_pending_error();
      check_stop_signal();
    }
    std::this_thread::sleep_for(error_timeout);
    last_send_time_ = Clock::now();
  }

  void check_pending_error() {
    int error_number = 0;
    socklen_t size = sizeof(error_number);
    getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    check_error({error_number, boost::system::system_category()});
  }

  void set_option(int level, int option, int value) {
    if (setsockopt(socket_.native_handle(), level, option, &value, sizeof(value)) != 0) {
      check_error({errno, boost::system::system_category()});
    }
  }

  void check_error(boost::system::error_code error) const {
    if (!error) return;
    const std::string suffix = next_endpoints_.empty() || endpoint_.port() == 0
                                   ? ""
                                   : " at its address " + get_address().to_string();
    throw UnavailableError("cannot send to {}{}: {}", target_, suffix, error.message());
  }

  int get_descriptor() { return socket_.native_handle(); }
  asio::ip::address get_address() const { return endpoint_.address(); }
  Address get_endpoint() const { return {get_address().to_string(), endpoint_.port()}; }

 private:
  std::string target_;
  asio::io_context io_context_;
  typename Protocol::socket socket_{io_context_};
  typename Protocol::endpoint endpoint_;
  std::vector<typename Protocol::endpoint> next_endpoints_;
  Clock::time_point last_send_time_;
  Clock::time_point stop_deadline_ = Clock::time_point::max();
};

class UdpDestination final : public SocketDestination<asio::ip::udp> {
 public:
  UdpDestination(const std::string& target, double datagrams_per_second)
      : SocketDestination(target), interval_(std::llround(1e9 / datagrams_per_second)) {
    set_options();
  }

  size_t get_max_message_bytes() const override {
    return get_address().is_v4() ? kMaxIpfixMessageBytes : kMaxIpv6PayloadBytes;
  }

  // Connecting succeeds for any address, so only the first probe shows which one has the receiver.
  // The silence of another host proves nothing, because a firewall may drop the datagram.
  void send_message(std::string_view message) override {
    while (!has_receiver_ && has_next_loopback_endpoint()) {
      try {
        return send_probe(message);
      } catch (const UnavailableError&) {
        connect_next_endpoint();
        set_options();
      }
    }
    has_receiver_ ? send_datagram(message) : send_probe(message);
  }

  std::optional<std::string> get_confirmed_target() const override {
    if (!has_receiver_ || !get_address().is_loopback()) return std::nullopt;
    return "udp://" + format_address(get_endpoint());
  }

 private:
  void set_options() {
    // Without RECVERR, Linux reports an unreachable port, but no unreachable host or network.
    if (get_address().is_v4()) {
      set_option(IPPROTO_IP, IP_RECVERR, 1);
      // Discovering a smaller path MTU would cost the datagrams in transit, so routers may
      // fragment.
      set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
    } else {
      set_option(IPPROTO_IPV6, IPV6_RECVERR, 1);
    }
  }

  void send_probe(std::string_view message) {
    send_datagram(message);
    check_pending_error();
    has_receiver_ = true;
  }

  void send_datagram(std::string_view message) {
    const Clock::time_point now = Clock::now();
    if (next_send_time_ > now + kBurstDuration) std::this_thread::sleep_until(next_send_time_);
    const Clock::duration idle_duration = get_idle_duration();
    send_bytes(message);
    if (idle_duration >= kMinLongIdleDuration && !get_address().is_loopback()) {
      wait_for_errors(kUnreachableHostTimeout);
    } else if (idle_duration >= kMinIdleDuration) {
      wait_for_errors(kRefusalTimeout);
    }
    next_send_time_ = std::max(next_send_time_, now - kBurstDuration) + interval_;
  }

  std::chrono::nanoseconds interval_;
  bool has_receiver_ = false;
  Clock::time_point next_send_time_;
};

class TcpDestination final : public SocketDestination<asio::ip::tcp> {
 public:
  explicit TcpDestination(const std::string& target) : SocketDestination(target) {}

  // A FIN comes from a receiver that has closed, or that only sends nothing. The first resets the
  // connection for the next message, and the second acknowledges it.
  void send_message(std::string_view message) override {
    const bool was_idle = get_idle_duration() >= kMinIdleDuration;
    pollfd events{get_descriptor(), POLLRDHUP, 0};
    const bool has_new_fin = !has_fin_ && poll(&events, 1, 0) > 0;
    has_fin_ |= has_new_fin;
    send_bytes(message);
    if (was_idle || has_new_fin) wait_for_errors(kRefusalTimeout);
  }

  // A power loss would discard the bytes in the send buffer. The next send reports a failure.
  std::optional<FilePosition> sync_messages() override {
    wait_for_empty_queue();
    return std::nullopt;
  }

 private:
  bool has_fin_ = false;
};

}  // namespace

std::unique_ptr<Destination> open_udp_destination(const std::string& target,
                                                  double datagrams_per_second) {
  return std::make_unique<UdpDestination>(target, datagrams_per_second);
}

std::unique_ptr<Destination> open_tcp_destination(const std::string& target) {
  return std::make_unique<TcpDestination>(target);
}

}  // namespace flowstitch::client
