#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/base/metrics.h"
#include "common/config/deployment.h"

namespace flowstitch {

class HttpServer;

// Serves GET /metrics and /healthz over plain HTTP, on its own threads, until it is destroyed.
class MetricsServer {
 public:
  // Returns nothing if the node does not respond; both endpoints then answer 503.
  using Source = std::function<std::optional<Metrics>()>;

  // Port 0 selects a free port.
  MetricsServer(const Address& address, const Source& source);
  ~MetricsServer();

  uint16_t get_port() const { return port_; }

 private:
  std::unique_ptr<HttpServer> server_;
  uint16_t port_ = 0;
};

}  // namespace flowstitch
