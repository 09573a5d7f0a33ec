#pragma once

#include <memory>
#include <string>

#include "common/api/route.h"
#include "common/base/metrics.h"
#include "common/config/deployment.h"

namespace flowstitch {

// Serves `routes` over HTTPS on its own threads, from construction to destruction.
class ApiServer {
 public:
  // Accepts the administrative `token`, and those in the access.toml beside tls.authority_path.
  // Port 0 selects a free port. Throws Error if the TLS files or the address are unusable.
  ApiServer(const Address& address, const TlsFiles& tls, const std::string& token,
            ApiRoutes routes);
  ~ApiServer();

  uint16_t get_port() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowstitch
