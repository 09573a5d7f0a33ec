// Resolves host names without blocking on a name server, and listens on their addresses.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/config/deployment.h"

namespace flowstitch {

using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

// Each name has at most one running lookup per process, on a thread that nobody joins. While its
// name server is slow or unreachable, a name keeps the addresses of its last successful lookup.
class HostLookup {
 public:
  explicit HostLookup(Address address);

  // Returns at least one endpoint, or nothing if the result is still unknown after `timeout_us`.
  // Throws UnavailableError if the lookup has failed, or has reached its own deadline.
  std::optional<Endpoints> wait_for_endpoints(int64_t timeout_us) const;

  // Later lookups of the name return `endpoint` first.
  void prefer_endpoint(const Endpoints::value_type& endpoint) const;

 private:
  struct HostState;

  Address address_;
  std::shared_ptr<HostState> state_;  // Null for a numeric address.
  int64_t start_us_ = 0;              // By the monotonic clock.
};

using Acceptors = std::vector<std::shared_ptr<boost::asio::ip::tcp::acceptor>>;

// Listens on each address of `address.host` that this host has. If the host's own name is mapped to
// a loopback address, a server that `is_authenticated` listens on all interfaces. Reuses the
// matching ones of `current`. Throws Error.
Acceptors open_acceptors(boost::asio::io_context& io_context, const Address& address,
                         bool is_authenticated, const Acceptors& current = {});

}  // namespace flowstitch
