#pragma once

#include <functional>
#include <optional>

#include "common/base/metrics.h"
#include "common/http/server.h"

namespace flowstitch {

// Serves GET /metrics and /healthz over plain HTTP, on its own threads, until it is destroyed.
class MetricsServer {
 public:
  // Returns nothing if the node does not respond; both endpoints then answer 503.
  using Source = std::function<std::optional<Metrics>()>;

  // Port 0 selects a free port.
  MetricsServer(const Address& address, const Source& source);

  uint16_t get_port() const { return server_.get_port(); }

 private:
  HttpServer server_;
};

}  // namespace flowstitch
