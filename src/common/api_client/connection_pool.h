#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "common/http/client.h"

namespace flowstitch {

inline constexpr const char* kProbePath = "/healthz";

// Connections to equivalent collectors. It prefers the one that responds first, which is a near one
// and never a paused one. Thread-safe.
class ConnectionPool {
 public:
  struct Connection {
    size_t collector_index = 0;
    std::shared_ptr<HttpClient> client;
    int64_t handshake_us = 0;  // The duration of the last new connection to this collector.
  };
  using Failures = std::map<size_t, std::string>;  // Error messages by collector index.

  explicit ConnectionPool(std::vector<HttpClientOptions> collectors)
      : collectors_(std::move(collectors)) {}

  size_t get_collector_count() const { return collectors_.size(); }
  const HttpClientOptions& get_options(size_t collector_index) const {
    return collectors_[collector_index];
  }

  // A connection to a collector that is not in `failures` and responds within `timeout_us`. Adds
  // those that fail to `failures`. Empty if none is left. Throws InputError for invalid TLS files.
  std::optional<Connection> take_connection(Failures& failures, int64_t timeout_us,
                                            const std::stop_token& cancellation);
  // For a connection whose response has ended. With `is_preferred`, its collector is tried first.
  void keep_connection(Connection connection, bool is_preferred);

 private:
  std::shared_ptr<HttpClient> take_idle_client(size_t collector_index);
  std::optional<Connection> race_probes(const std::vector<size_t>& collector_indexes,
                                        int64_t head_start_us, int64_t timeout_us,
                                        const std::stop_token& cancellation, Failures& failures);

  const std::vector<HttpClientOptions> collectors_;
  std::mutex mutex_;
  size_t preferred_index_ = 0;
  std::map<size_t, int64_t> handshake_durations_us_;  // By collector index.
  int64_t comparison_us_ = 0;  // When a race last had the minimum head start; monotonic.
  std::map<size_t, std::vector<std::shared_ptr<HttpClient>>> idle_clients_;  // By collector index.
};

}  // namespace flowstitch
