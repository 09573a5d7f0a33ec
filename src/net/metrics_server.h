#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>

#include "base/metrics.h"
#include "config/deployment.h"

namespace httplib {
class Server;
}

namespace flowstitch {

// Serves GET /metrics and /healthz over plain HTTP, on its own threads, until it is destroyed.
class MetricsServer {
 public:
  // Returns nothing if the node does not respond; both endpoints then answer 503.
  using Source = std::function<std::optional<Metrics>()>;

  MetricsServer(const Address& address, const Source& source);
  ~MetricsServer();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::future<void> listener_;
};

}  // namespace flowstitch
