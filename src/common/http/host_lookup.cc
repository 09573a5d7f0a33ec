#include "common/http/host_lookup.h"

#include <netdb.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/v6_only.hpp>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <cstring>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

#include "common/base/error.h"
#include "common/base/time.h"
#include "common/http/tls_context.h"

namespace flowstitch {
namespace {

using TcpAcceptor = asio::ip::tcp::acceptor;

// By resolv.conf(5), the third name server is asked after 10 s.
constexpr int64_t kLookupTimeoutUs = 15 * kSecondUs;
constexpr int64_t kRefreshTimeoutUs = 100 * kMillisecondUs;  // If former addresses are known.

// Returns the status of getaddrinfo. Asio's resolver uses static objects, which a detached thread
// must not.
int look_up_host(const std::string& host, Endpoints& endpoints) {
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* results = nullptr;
  const int status = getaddrinfo(host.c_str(), nullptr, &hints, &results);
  if (status != 0) return status;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    Endpoints::value_type endpoint;
    std::memcpy(endpoint.data(), result->ai_addr,
                std::min<size_t>(result->ai_addrlen, endpoint.capacity()));
    if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(endpoint);
  }
  freeaddrinfo(results);
  return 0;
}

// Debian's installer maps the host's name to 127.0.1.1, and other systems to 127.0.0.1.
bool is_own_name_on_loopback(const std::string& host, const Endpoints& endpoints) {
  const auto get_first_label = [](const std::string& name) {
    return name.substr(0, name.find('.'));
  };
  ErrorCode error;
  asio::ip::make_address(host, error);
  if (!error || get_first_label(host) == "localhost") return false;
  const bool is_own_name = get_first_label(host) == get_first_label(asio::ip::host_name(error));
  return std::ranges::any_of(endpoints, [&](const auto& endpoint) {
    return endpoint.address() == asio::ip::make_address("127.0.1.1") ||
           (is_own_name && endpoint.address().is_loopback());
  });
}

// Throws boost::system::system_error.
std::shared_ptr<TcpAcceptor> open_acceptor(asio::io_context& io_context,
                                           const Endpoints::value_type& endpoint,
                                           const Acceptors& current) {
  for (const auto& acceptor : current) {
    if (acceptor->local_endpoint() == endpoint) return acceptor;
  }
  auto acceptor = std::make_shared<TcpAcceptor>(io_context, endpoint.protocol());
  acceptor->set_option(TcpAcceptor::reuse_address(true));
  if (endpoint.address().is_v6()) acceptor->set_option(asio::ip::v6_only(false));
  acceptor->bind(endpoint);
  acceptor->listen();
  return acceptor;
}

}  // namespace

struct HostLookup::HostState {
  void run_lookup(const std::string& host) {
    Endpoints result;
    const int result_status = look_up_host(host, result);
    const std::lock_guard lock(mutex);
    status = result_status;
    if (status == 0 || status == EAI_NONAME) endpoints = std::move(result);
    is_running = false;
    completion.notify_all();
  }

  std::mutex mutex;
  std::condition_variable completion;
  bool is_running = false;
  int64_t start_us = 0;  // Of the last lookup.
  int status = 0;
  Endpoints endpoints;
  asio::ip::address preferred_address;
};

HostLookup::HostLookup(Address address)
    : address_(std::move(address)), start_us_(read_clock_us(CLOCK_MONOTONIC)) {
  ErrorCode error;
  asio::ip::make_address(address_.host, error);
  if (!error) return;
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<HostState>> states_by_host;
  const std::lock_guard map_lock(mutex);
  state_ = states_by_host.try_emplace(address_.host, std::make_shared<HostState>()).first->second;
  const std::lock_guard lock(state_->mutex);
  if (state_->is_running) return;
  std::thread(&HostState::run_lookup, state_, address_.host).detach();
  state_->is_running = true;
  state_->start_us = start_us_;
}

std::optional<Endpoints> HostLookup::wait_for_endpoints(int64_t timeout_us) const {
  if (!state_) return Endpoints{{asio::ip::make_address(address_.host), address_.port}};
  std::unique_lock lock(state_->mutex);
  const int64_t deadline_us = state_->endpoints.empty()
                                  ? start_us_ + kLookupTimeoutUs
                                  : std::min(start_us_, state_->start_us) + kRefreshTimeoutUs;
  const int64_t remaining_us = deadline_us - read_clock_us(CLOCK_MONOTONIC);
  const bool has_ended = state_->completion.wait_for(
      lock, std::chrono::microseconds(std::min(timeout_us, remaining_us)),
      [&] { return !state_->is_running; });
  if (!has_ended && timeout_us < remaining_us) return std::nullopt;
  Endpoints endpoints = state_->endpoints;
  if (endpoints.empty()) {
    throw UnavailableError("cannot resolve {}: {}", address_.host,
                           has_ended ? gai_strerror(state_->status) : "the lookup timed out");
  }
  std::ranges::stable_partition(
      endpoints, [&](const auto& entry) { return entry.address() == state_->preferred_address; });
  for (auto& endpoint : endpoints) endpoint.port(address_.port);
  return endpoints;
}

void HostLookup::prefer_endpoint(const Endpoints::value_type& endpoint) const {
  if (!state_) return;
  const std::lock_guard lock(state_->mutex);
  state_->preferred_address = endpoint.address();
}

Acceptors open_acceptors(asio::io_context& io_context, const Address& address,
                         bool is_authenticated, const Acceptors& current) {
  Endpoints endpoints = HostLookup(address).wait_for_endpoints(INT64_MAX).value();
  const bool is_wildcard = is_authenticated && is_own_name_on_loopback(address.host, endpoints);
  if (is_wildcard) {
    endpoints = {{asio::ip::tcp::v6(), address.port}, {asio::ip::tcp::v4(), address.port}};
  }
  Acceptors acceptors;
  std::string failure;
  for (auto& endpoint : endpoints) {
    if (!acceptors.empty()) endpoint.port(acceptors.front()->local_endpoint().port());
    try {
      acceptors.push_back(open_acceptor(io_context, endpoint, current));
      if (is_wildcard) break;  // The IPv6 socket also accepts IPv4.
    } catch (const boost::system::system_error& error) {
      failure = error.code().message();
      const int code = error.code().value();
      if (code != EADDRNOTAVAIL && code != EAFNOSUPPORT) throw Error("{}", failure);
    }
  }
  if (acceptors.empty()) throw Error("{}", failure);
  return acceptors;
}

}  // namespace flowstitch
